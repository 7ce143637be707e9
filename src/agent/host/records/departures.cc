#include "agent/host/records/departures.h"

#include <unistd.h>

#include <functional>

#include "agent/host/records/state_file.h"
#include "base/vm_spec.h"
#include "daemon/log.h"
#include "vmm/move_notice.h"

namespace pageferry {
namespace {

namespace fs = std::filesystem;
using enum vmm::Departure::Refuses;
using Slot = std::optional<vmm::Departure>;

constexpr Duration kRetryPause = 1s;
// No VM's name begins with a dot.
constexpr const char* kDraft = ".draft";
constexpr const char* kRestoredIn = ".boot";

Result<std::set<std::string>> vms_in(const fs::path& folder) {
  std::set<std::string> vms;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; entry != end; entry.increment(error)) {
    if (std::string name = entry->path().filename(); validate_vm_name(name)) vms.insert(name);
  }
  if (error && error != std::errc::no_such_file_or_directory && error != std::errc::not_a_directory)
    return fail("reading {}: {}", folder.native(), error.message());
  return vms;
}

}  // namespace

Departures::Departures(const fs::path& socket, const fs::path& state_dir,
                       const std::string& boot_id)
    : folder_(Departure::folder_beside(socket)),
      on_disk_(state_dir / "left"),
      boot_("boot " + boot_id) {
  {
    ScopedLock disk_lock(disk_mutex_);
    std::ignore = restore();  // The thread tries again, and says why.
  }
  saving_ = std::jthread(std::bind_front(&Departures::keep_saving, this));
}

Result<> Departures::change(const std::string& vm, const Step& step) {
  ScopedLock lock(mutex_);
  const Slot before = PF_TRY(find(vm));
  Slot after = before;
  step(after);
  if (after == before) return {};
  if (after) {
    PF_TRY(write(vm, after->text()));
  } else if (::unlink((folder_ / vm).c_str()) != 0) {
    return fail_errno("removing {}", (folder_ / vm).native());
  }
  unsaved_.insert(vm);
  bell_.ring();
  return {};
}

Result<> Departures::write(const std::string& name, const std::string& text) {
  return vmm::move_notice::publish(folder_ / name, folder_ / kDraft, text);
}

Result<> Departures::note(const std::string& vm, Departure departure, bool is_picked_up) {
  return change(vm, [&](Slot& record) {
    // A VM with a manager leaves the record of a namesake without one alone.
    if (record && record->needs_denial() && record->ticket == Ticket{} &&
        departure.ticket != Ticket{})
      return;
    bool is_its_own = record && record->move == departure.move;
    const bool outranks_it =
        record && record->refuses == kIfItRuns && departure.refuses != kIfItRuns;
    if (is_picked_up && record && !record->move.empty() && !is_its_own && !outranks_it) return;
    if (is_its_own && (is_picked_up || record->is_firm())) departure.refuses = record->refuses;
    record = departure;
  });
}

void Departures::note_no_fence(const std::string& vm, const std::optional<std::string>& move) {
  std::ignore = change(vm, [&](Slot& record) {
    if (record && (move ? record->move == move : record->ticket == Ticket{}))
      record->note_no_fence();
  });
}

void Departures::note_lead(const std::string& vm, const Departure& lead) {
  std::ignore = change(vm, [&](Slot& record) {
    if (!record) record = lead;
  });
}

void Departures::redirect(const std::string& vm, const std::string& move, const std::string& peer,
                          const std::string& address) {
  std::ignore = change(vm, [&](Slot& record) {
    if (!record || record->move != move) return;
    record->peer = peer;
    record->address = address;
  });
}

void Departures::make_firm(const std::string& vm) {
  std::ignore = change(vm, [](Slot& record) {
    if (record && record->refuses == kUnlessDenied) record->refuses = kAlways;
  });
}

Result<> Departures::note_arrival(const std::string& vm, const std::string& move,
                                  std::string_view from) {
  return change(vm, [&](Slot& record) {
    if (record && (record->peer == from || record->address.empty())) record.reset();
    if (record) record->refuses = kIfItRuns;
    if (record && record->move.empty()) record->move = move;
  });
}

void Departures::note_unseen_return(const std::string& vm, Ticket ticket) {
  std::ignore = change(vm, [&](Slot& record) {
    if (record && record->ticket == ticket) record->refuses = kIfItRuns;
  });
}

void Departures::forget_move(const std::string& vm, const std::string& move) {
  std::ignore = change(vm, [&](Slot& record) {
    if (record && record->move == move) record.reset();
  });
}

Result<> Departures::forget_unless_changed(const std::string& vm, const Slot& seen) {
  bool has_changed = false;
  PF_TRY(change(vm, [&](Slot& record) {
    has_changed = record && record != seen;
    if (!has_changed) record.reset();
  }));
  if (!has_changed) return {};
  return fail(Error::Kind::kRefused,
              "{} has just been moved or refused here, so it would run twice", vm);
}

// Once that has been done in this boot, a record that only the disk has is one that was removed.
Result<> Departures::restore() {
  if (is_restored_) return {};
  std::set<std::string> saved = PF_TRY(vms_in(on_disk_));
  std::error_code missing;
  const bool is_first = fs::read_symlink(folder_ / kRestoredIn, missing) != boot_;
  for (const std::string& vm : is_first ? saved : std::set<std::string>()) {
    const Slot copy = PF_TRY(Departure::read(on_disk_, vm));
    PF_TRY(change(vm, [&](Slot& record) {
      if (!record) record = copy;
    }));
  }
  ScopedLock lock(mutex_);
  if (is_first) PF_TRY(write(kRestoredIn, boot_));
  unsaved_.merge(saved);
  unsaved_.merge(PF_TRY(vms_in(folder_)));
  is_restored_ = true;
  return {};
}

Result<> Departures::copy_to_disk(const std::string& vm) {
  const Slot record = PF_TRY(find(vm));
  if (!record) return state_file::remove(on_disk_ / vm);
  if (Departure::read(on_disk_, vm).value_or(std::nullopt) == record) return {};
  return state_file::replace(on_disk_ / vm, on_disk_ / kDraft, record->text(), 0644);
}

bool Departures::save() {
  ScopedLock disk_lock(disk_mutex_);
  Result<> saved = restore();
  ScopedLock lock(mutex_);
  std::set<std::string> vms = std::exchange(unsaved_, {});
  lock.unlock();
  std::erase_if(vms, [&](const std::string& vm) PF_REQUIRES(disk_mutex_) {
    Result<> copied = copy_to_disk(vm);
    if (!copied) saved = copied;
    return copied.has_value();
  });
  if (!std::exchange(has_warned_, !saved) && !saved)
    log::warn("cannot save where VMs went", {{"error", saved.error().message}});
  lock.lock();
  unsaved_.merge(vms);
  return saved.has_value();
}

void Departures::keep_saving(const std::stop_token& stop) {
  std::stop_callback wake(stop, [this] { bell_.ring(); });
  while (!stop.stop_requested()) bell_.wait(save() ? kNever : now() + kRetryPause);
  save();
}

}  // namespace pageferry
