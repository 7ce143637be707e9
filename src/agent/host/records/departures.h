#pragma once

#include <functional>
#include <set>
#include <thread>

#include "base/mutex.h"
#include "os/link_store.h"
#include "os/wait.h"
#include "vmm/boot_guard/departure_record.h"
#include "vmm/boot_guard/unheard_departure.h"

namespace pageferry {

// Keeps the records of vmm/boot_guard/departure_record.h. The truth is beside the socket, where no
// disk can hold it up. A copy in `state_dir` outlasts a reboot, and is tried again each second
// until it is written. Any thread may use this, and only the constructor and save() wait for the
// disk.
class Departures {
 public:
  using Departure = vmm::Departure;
  using Filed = vmm::departure_record::Filed;

  // The first agent since the host's boot puts back what the disk has.
  Departures(const std::filesystem::path& socket, const std::filesystem::path& state_dir,
             const std::string& boot_id);

  // The record under that name, whichever VM it is of.
  Lookup<Departure> find(const std::string& entry) const {
    return vmm::departure_record::read(links_.folder(), entry);
  }
  // The record of that very VM, under any name.
  Lookup<Filed> find(DomainId domain) const {
    return vmm::departure_record::find(links_.folder(), domain);
  }
  Lookup<Filed> find(const std::string& vm, Ticket ticket) const {
    return find(DomainId{vm, ticket.value});
  }

  // The notes that libvirt's hook has left in place of records.
  Result<std::vector<vmm::UnheardDeparture>> unheard() const {
    return vmm::UnheardDeparture::all_in(links_.folder());
  }
  Lookup<vmm::UnheardDeparture> find_unheard(DomainId domain) const {
    return vmm::UnheardDeparture::find(links_.folder(), domain);
  }
  Result<> forget(const vmm::UnheardDeparture& note);

  // For a move that begins, or `is_picked_up`. The latter may be older than the record, and then
  // leaves it alone. A domain keeps one record, and that of another with its name is set aside.
  Result<> note(const std::string& vm, Departure departure, bool is_picked_up);
  // Without a move, it is a boot without a manager that has found this.
  void note_no_fence(const std::string& vm, const std::optional<std::string>& move);
  // Another host is about to boot the VM. This leaves any record alone.
  void note_lead(const std::string& vm, const Departure& lead);
  // A former destination of that move has taken the VM over, or a host is about to boot it that has
  // found this record to lead in a circle.
  void redirect(const std::string& vm, const std::string& move, const std::string& peer,
                const std::string& address);
  // A boot has been refused for this record. A supervisor that kept
  // trying would otherwise get in whenever the VM is restarted on its new host.
  void make_firm(const std::string& vm);

  // A VM of that name has come. Unless it is from the host that the record names, it may be
  // another, so the record stays as a lead. `ticket` is zero if it has none, or that is unknown.
  Result<> note_arrival(const std::string& vm, Ticket ticket, const std::string& move,
                        std::string_view from);
  // Its manager has brought the VM back by other means. The record stays as a lead.
  void note_unseen_return(const std::string& vm, Ticket ticket);
  // That move has ended, and the VM cannot have left.
  void forget_move(const std::string& vm, const std::string& move);
  // For a boot that is being admitted. It fails if the record is no longer the one that was `seen`.
  Result<> forget_unless_changed(const std::string& vm, const std::optional<Departure>& seen);

  // For an operator's word on that name: forgets the records that have been set aside, and notes.
  Result<> forget_those_aside(const std::string& vm);

  // Brings the disk up to date, and returns false if that has to be tried again.
  bool save();

 private:
  using Step = std::function<void(std::optional<Departure>&)>;

  // Stores what `step` makes of the record. No other change comes in between.
  Result<> change(const std::string& entry, const Step& step);
  Result<> store(const std::string& entry, const std::optional<Departure>& record)
      PF_REQUIRES(mutex_);
  Result<> restore() PF_REQUIRES(disk_mutex_);
  Result<> copy_to_disk(const std::string& vm) PF_REQUIRES(disk_mutex_);
  void keep_saving(const std::stop_token& stop);

  const LinkStore links_;
  const std::filesystem::path on_disk_;
  const std::string boot_;

  CheckedMutex disk_mutex_;  // Taken before mutex_.
  bool is_restored_ PF_GUARDED_BY(disk_mutex_) = false;
  bool has_warned_ PF_GUARDED_BY(disk_mutex_) = false;
  CheckedMutex mutex_;
  std::set<std::string> unsaved_ PF_GUARDED_BY(mutex_);
  EventFd bell_;
  std::jthread saving_;
};

}  // namespace pageferry
