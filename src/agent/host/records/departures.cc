#include "agent/host/records/departures.h"

#include <functional>

#include "agent/host/records/state_file.h"
#include "base/vm_spec.h"
#include "daemon/log.h"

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
  for (const std::string& name : PF_TRY(LinkStore(folder).names())) {
    if (validate_vm_name(vmm::departure_record::vm_of(name))) vms.insert(name);
  }
  return vms;
}

}  // namespace

Departures::Departures(const fs::path& socket, const fs::path& state_dir,
                       const std::string& boot_id)
    : links_(vmm::departure_record::folder_beside(socket), LinkStore::Readers::kAll),
      on_disk_(state_dir / "left"),
      boot_("boot " + boot_id) {
  {
    ScopedLock disk_lock(disk_mutex_);
    std::ignore = restore();  // The thread tries again, and says why.
  }
  saving_ = std::jthread(std::bind_front(&Departures::keep_saving, this));
}

Result<> Departures::change(const std::string& entry, const Step& step) {
  ScopedLock lock(mutex_);
  const Slot before = PF_TRY(find(entry).known());
  Slot after = before;
  step(after);
  return after == before ? Result<>() : store(entry, after);
}

Result<> Departures::store(const std::string& entry, const Slot& record) {
  PF_TRY(record ? links_.put(entry, record->text()) : links_.remove(entry));
  unsaved_.insert(entry);
  bell_.ring();
  return {};
}

Result<> Departures::note(const std::string& vm, Departure departure, bool is_picked_up) {
  ScopedLock lock(mutex_);
  if (const Slot record = PF_TRY(find(vm).known())) {
    // A VM with a manager leaves the record of a namesake without one alone.
    if (record->needs_denial() && record->ticket == Ticket{} && departure.ticket != Ticket{})
      return {};
    const bool is_its_own = record->move == departure.move;
    const bool outranks_it = record->refuses == kIfItRuns && departure.refuses != kIfItRuns;
    if (is_picked_up && !record->move.empty() && !is_its_own && !outranks_it) return {};
    if (is_its_own && (is_picked_up || record->is_firm())) departure.refuses = record->refuses;
    if (record->ticket != Ticket{} && record->ticket != departure.ticket)
      PF_TRY(store(vmm::departure_record::entry_aside(vm, record->ticket), record));
    if (record == departure) return {};
  }
  // The domain's record under another name goes last, so that a reader always finds one.
  const Lookup<Filed> earlier = find(vm, departure.ticket);
  PF_TRY(store(vm, departure));
  if (earlier.is_found() && earlier->entry != vm) std::ignore = store(earlier->entry, std::nullopt);
  return {};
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

Result<> Departures::note_arrival(const std::string& vm, Ticket ticket, const std::string& move,
                                  std::string_view from) {
  const std::optional<Filed> own = PF_TRY(find(vm, ticket).known());
  return change(own ? own->entry : vm, [&](Slot& record) {
    if (!own && record && ticket != Ticket{} && record->ticket != Ticket{})
      return;  // A namesake's.
    if (record && (record->peer == from || record->address.empty())) record.reset();
    if (record) record->refuses = kIfItRuns;
    if (record && record->move.empty()) record->move = move;
  });
}

void Departures::note_unseen_return(const std::string& vm, Ticket ticket) {
  const Lookup<Filed> own = find(vm, ticket);
  if (!own.is_found()) return;
  std::ignore = change(own->entry, [&](Slot& record) {
    if (record == own->departure) record->refuses = kIfItRuns;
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

Result<> Departures::forget(const vmm::UnheardDeparture& note) {
  ScopedLock lock(mutex_);
  return store(note.entry, std::nullopt);
}

Result<> Departures::forget_those_aside(const std::string& vm) {
  for (const vmm::UnheardDeparture& note : PF_TRY(unheard())) {
    if (note.vm == vm) PF_TRY(forget(note));
  }
  for (const std::string& entry : PF_TRY(vms_in(links_.folder()))) {
    if (entry != vm && vmm::departure_record::vm_of(entry) == vm)
      PF_TRY(change(entry, [](Slot& record) { record.reset(); }));
  }
  return {};
}

// Once that has been done in this boot, a record that only the disk has is one that was removed.
Result<> Departures::restore() {
  if (is_restored_) return {};
  std::set<std::string> saved = PF_TRY(vms_in(on_disk_));
  const bool is_first = PF_TRY(links_.get(kRestoredIn).known()) != boot_;
  for (const std::string& vm : is_first ? saved : std::set<std::string>()) {
    const Slot copy = PF_TRY(vmm::departure_record::read(on_disk_, vm).known());
    PF_TRY(change(vm, [&](Slot& record) {
      if (!record) record = copy;
    }));
  }
  ScopedLock lock(mutex_);
  if (is_first) PF_TRY(links_.put(kRestoredIn, boot_));
  unsaved_.merge(saved);
  unsaved_.merge(PF_TRY(vms_in(links_.folder())));
  is_restored_ = true;
  return {};
}

Result<> Departures::copy_to_disk(const std::string& vm) {
  const Slot record = PF_TRY(find(vm).known());
  if (!record) return state_file::remove(on_disk_ / vm);
  const Lookup<Departure> copy = vmm::departure_record::read(on_disk_, vm);
  if (copy.is_found() && *copy == *record) return {};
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
