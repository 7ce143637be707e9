#include "vmm/qemu/machine.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <thread>

#include "base/units.h"
#include "vmm/qemu/safety.h"

namespace pageferry::qemu {
namespace {

using Error::Kind::kRefused;

constexpr std::string_view kStreamName = "pageferry";
constexpr std::string_view kStreamUri = "fd:pageferry";

}  // namespace

Result<> Machine::open() {
  backends_ = PF_TRY(inspect(monitor_, managed_));
  PF_TRY(qemu_.link.check());
  ram_ = PF_TRY(Ram::find(qemu_, monitor_, backends_));
  PF_TRY(run_state_.install());
  PF_TRY(settings_.install());
  BigLock lock(qemu_);
  return blocker_.install();
}

Result<> Machine::check_movable() {
  if (PF_TRY(inspect(monitor_, managed_)) == backends_ && ram_.is_plugged_in(qemu_)) return {};
  return fail(kRefused, "the VM's memory backends have changed since it started");
}

Result<> Machine::expect_vm() {
  if (!expects_vm_) PF_TRY(prepare_stream(Settings::Side::kDestination));
  expects_vm_ = true;
  return {};
}

Result<> Machine::hold_discards(bool held) {
  auto* disable_discards = exported<int(bool)>("ram_block_discard_disable");
  BigLock lock(qemu_);
  if (disable_discards != nullptr && disable_discards(held) == 0) return {};
  return fail(kRefused, "QEMU cannot be kept from discarding guest memory");
}

Result<> Machine::hold_copies(bool held) {
  BigLock lock(qemu_);
  if (held) return blocker_.raise(Blocker::kManager);
  blocker_.lower(Blocker::kManager);
  return {};
}

Result<> Machine::prepare_stream(Settings::Side side) {
  PF_TRY(settings_.apply(side, managed_));
  stream_ = Fd(::memfd_create("pageferry-devices", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!stream_) return fail_errno("making a file for QEMU's device state");
  PF_TRY(monitor_.execute("getfd", {{"fdname", kStreamName}}, stream_.get()));
  return {};
}

Result<std::string> Machine::status() {
  return PF_TRY(monitor_.execute("query-status")).value("status", "");
}

Result<> Machine::pause() {
  on_resume_ = OnResume::kNothing;
  PF_TRY(check_movable());
  hints_ = Hints::gather(qemu_, monitor_, ram_);
  PF_TRY(prepare_stream(Settings::Side::kSource));
  // Until now a `loadvm` could fail, and leave a status from which QEMU aborts when it migrates.
  std::string state = PF_TRY(status());
  if (state == "paused" || state == "prelaunch") {
    // It may have arrived without its disks, and QEMU aborts if it lets go of them twice.
    PF_TRY(run_state_.settle_paused());
  } else if (state != "running") {
    return fail(kRefused, "the VM's status is {}; only a running or paused VM can move", state);
  }
  PF_TRY(write_stream());
  PF_TRY(gate_.shut());
  dirty_log_.after_save();
  return {};
}

Result<> Machine::write_stream() {
  gate_.expect_save();
  dirty_log_.before_save();
  has_saved_ = true;
  std::ignore = run_state_.stopped_by_migration();
  // The guest runs on until QEMU has set up and written its firmware, and then QEMU stops it. Until
  // that moment its user may stop it too.
  Result<> written = settings_.freeze(managed_);
  if (written) {
    written = monitor_.migrate(Blocker::kMigrate, {{"uri", kStreamUri}, {"key", blocker_.key()}});
  }
  settings_.thaw();
  on_resume_ = run_state_.stopped_by_migration() ? OnResume::kRun : OnResume::kStayPaused;
  return written;
}

Result<> Machine::save(pageferry_state* state) {
  Fd stream = std::move(stream_);
  Preamble preamble{.on_resume = on_resume_, .hints = hints_};
  struct stat file{};
  if (::fstat(stream.get(), &file) != 0) return fail_errno("measuring QEMU's device state");
  MemoryPatience patience(false);  // This may be much, and the VM stands still meanwhile.
  std::vector<char> bytes(file.st_size);
  if (::pread(stream.get(), bytes.data(), bytes.size(), 0) != std::ssize(bytes)) {
    return fail_errno("reading QEMU's device state");
  }
  if (pageferry_state_append(state, &preamble, sizeof preamble) != 0 ||
      pageferry_state_append(state, bytes.data(), bytes.size()) != 0) {
    return fail("{}; give the VM less video memory", pageferry_last_error());
  }
  return {};
}

Result<> Machine::load(std::span<const char> state) {
  Preamble preamble;
  if (state.size() < sizeof preamble ||
      !std::ranges::equal(state.first(preamble.format.size()), preamble.format)) {
    return fail("the VM's state is not from `pageferry run`, or is from another version");
  }
  std::memcpy(&preamble, state.data(), sizeof preamble);
  preamble.hints.fetch(ram_);
  on_resume_ = managed_ ? OnResume::kNothing : preamble.on_resume;
  PF_TRY(expect_vm());

  Fd stream = std::move(stream_);
  state = state.subspan(sizeof preamble);
  if (::pwrite(stream.get(), state.data(), state.size(), 0) != std::ssize(state)) {
    return fail_errno("writing QEMU's device state");
  }
  // After a migration of its own has failed, the source's QEMU 7.2 asks for a ping to be answered.
  // The answer would be written over the state.
  if (::fcntl(stream.get(), F_ADD_SEALS, F_SEAL_WRITE) != 0) {
    return fail_errno("sealing QEMU's device state");
  }
  // QEMU remembers a `cont` that it got while it waited, and would run the VM before the handover.
  PF_TRY(monitor_.execute("stop"));
  gate_.expect_load();
  PF_TRY(monitor_.migrate("migrate-incoming", {{"uri", kStreamUri}}));
  return gate_.shut();
}

Result<> Machine::resume() {
  gate_.open();
  // For a moment after it has written the stream, QEMU would refuse to go on.
  while (has_saved_ && PF_TRY(status()) == "finish-migrate") std::this_thread::sleep_for(100us);
  has_saved_ = false;
  if (on_resume_ == OnResume::kStayPaused) return run_state_.settle_paused();
  if (on_resume_ == OnResume::kRun) PF_TRY(monitor_.execute("cont"));
  return {};
}

Result<> Machine::restore() {
  dirty_log_.after_resume();
  return settings_.restore();
}

Result<> Machine::quit() {
  gate_.close_for_good();
  if (!managed_) std::ignore = monitor_.execute("quit");  // QEMU may exit before it answers.
  return {};
}

}  // namespace pageferry::qemu
