#include "vmm/qemu/machine.h"

#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <thread>

#include "base/units.h"

namespace pageferry::qemu {
namespace {

using Error::Kind::kRefused;

constexpr std::string_view kStreamName = "pageferry";
constexpr std::string_view kStreamUri = "fd:pageferry";

// Our state is this, and then QEMU's stream.
struct Preamble {
  std::array<char, 8> format = {'P', 'F', 'Q', 'E', 'M', 'U', '0', '1'};
  Hints hints;
};

}  // namespace

Result<Machine> Machine::open(Fd socket, Gate& gate, bool incoming) {
  Monitor monitor = PF_TRY(Monitor::open(std::move(socket)));
  std::vector<Backend> backends = PF_TRY(inspect(monitor));
  Ram ram = PF_TRY(Ram::find(monitor, backends));
  Machine machine(std::move(monitor), gate, std::move(backends), std::move(ram));
  if (incoming) PF_TRY(machine.prepare_stream());
  return machine;
}

Result<> Machine::prepare_stream() {
  // Whatever another monitor has set could keep the stream from ever ending.
  Json capabilities = PF_TRY(monitor_.execute("query-migrate-capabilities"));
  for (Json& entry : capabilities) {
    std::string name = entry.value("capability", "");
    entry["state"] = name == "events" || name == "x-ignore-shared" || name == "late-block-activate";
  }
  PF_TRY(monitor_.execute("migrate-set-capabilities", {{"capabilities", capabilities}}));
  Json parameters = {{"max-bandwidth", 1024 * kGiB}, {"tls-creds", ""}};
  PF_TRY(monitor_.execute("migrate-set-parameters", parameters));
  stream_ = Fd(::memfd_create("pageferry-devices", MFD_CLOEXEC));
  if (!stream_) return fail_errno("making a file for QEMU's device state");
  PF_TRY(monitor_.execute("getfd", {{"fdname", kStreamName}}, stream_.get()));
  return {};
}

Result<std::string> Machine::run_state() {
  // For a moment after it has written the stream, QEMU would refuse to go on.
  for (;; std::this_thread::sleep_for(100us)) {
    std::string state = PF_TRY(monitor_.execute("query-status")).value("status", "");
    if (state != "finish-migrate") return state;
  }
}

Result<> Machine::pause() {
  // QEMU gives a stopped VM's disks back only by running it, so its move could not be undone.
  std::string state = PF_TRY(run_state());
  ours_to_run_ = state == "running";
  if (!ours_to_run_) return fail(kRefused, "the VM is {}; only a running VM can move", state);
  // Anything may have been plugged in since the start.
  if (PF_TRY(inspect(monitor_)) != backends_) {
    return fail(kRefused, "the VM's memory backends have changed since it started");
  }
  hints_ = Hints::gather(monitor_, ram_);
  PF_TRY(prepare_stream());
  gate_.expect_save();
  has_saved_ = true;
  // The guest runs on until QEMU has set up and written its firmware, and then QEMU stops it.
  PF_TRY(monitor_.migrate("migrate", kStreamUri));
  return gate_.shut();
}

Result<> Machine::save(pageferry_state* state) {
  Fd stream = std::move(stream_);
  Preamble preamble{.hints = hints_};
  struct stat file{};
  if (::fstat(stream.get(), &file) != 0) return fail_errno("measuring QEMU's device state");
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
    return fail("the VM's state is not from `pageferry run`, or is from a newer version");
  }
  std::memcpy(&preamble, state.data(), sizeof preamble);
  preamble.hints.fetch(ram_);

  Fd stream = std::move(stream_);
  state = state.subspan(sizeof preamble);
  if (::pwrite(stream.get(), state.data(), state.size(), 0) != std::ssize(state)) {
    return fail_errno("writing QEMU's device state");
  }
  // QEMU remembers a `cont` that it got while it waited, and would run the VM before the handover.
  PF_TRY(monitor_.execute("stop"));
  gate_.expect_load();
  PF_TRY(monitor_.migrate("migrate-incoming", kStreamUri));
  return gate_.shut();
}

Result<> Machine::resume() {
  gate_.open();
  if (!ours_to_run_) return {};
  if (std::exchange(has_saved_, false)) PF_TRY(run_state());
  PF_TRY(monitor_.execute("cont"));
  return {};
}

Result<> Machine::quit() {
  gate_.close_for_good();
  PF_TRY(monitor_.execute("quit"));
  return {};
}

}  // namespace pageferry::qemu
