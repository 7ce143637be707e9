#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/synchronized.h"
#include "pageferry/v1/agent.pb.h"
#include "vmm/session.h"

namespace pageferry {

using Vm = std::shared_ptr<VmmSession>;

// The VMMs that are attached, and which of them a migration may take. Any thread may use it.
//
// A VMM can lose the right to its name, as when libvirt starts a domain of that name. So whatever
// admits, claims or finds a VMM first drops those of its name that are idle and have lost it.
class VmRegistry {
 public:
  using State = v1::Vm::State;
  // Fails with kRefused if the VMM may not stand for its VM, and otherwise if that cannot be told.
  using Authenticate = std::function<Result<>(const VmmSession&)>;
  using TicketOf = std::function<Result<Ticket>(const VmmSession&)>;

  // All the VMs of one of `owners` count as one tenant. Any other VM is a tenant by itself.
  explicit VmRegistry(Authenticate authenticate, std::vector<uid_t> owners = {})
      : authenticate_(std::move(authenticate)), owners_(std::move(owners)) {}

  // Maps its memory, and tells the VMM that it is admitted, before any migration can find it and
  // give it a command. Fails for a second running VM of one name, and for a second VMM that waits
  // for one. It also bounds the VMMs of one name, how much memory is mapped, and the share of one
  // tenant. `last_look` may still refuse it, and is called with the lock held.
  Result<> admit(Vm vm, State state, const std::function<Result<>()>& last_look = {});
  // Two of its checks of a VMM that runs a VM.
  Result<> check_has_no_twin(const std::string& name);
  Result<> check_is_not_expected(const std::string& name, pid_t process);
  // A launcher is starting a VMM for this VM. One that boots it anew instead would be a second
  // copy, and is refused until the time given.
  void expect(const std::string& name, Instant until);
  // The launcher has failed, so a process that starts from now on is not its doing.
  void note_failed_launch(const std::string& name);
  void set_state(const Vm& vm, State state);
  // From when an arriving VMM may run its VM, until it has confirmed that the VM is discarded.
  void set_may_run(const Vm& vm, bool may_run);
  void remove(const Vm& vm);

  // Each gives the VM to one migration only, which later sets its state again. A waiting VMM is
  // given only if `ticket_of` finds that it has `ticket`. That is called without the lock.
  Result<> claim_leaving(const Vm& vm);
  Result<Vm> claim_arriving(std::string_view name, std::string_view source,
                            std::span<const RegionShape> shapes, Ticket ticket,
                            const TicketOf& ticket_of);

  // Takes a VMM that waits, so that it can be discarded. Returns false if it no longer waits.
  bool claim_for_nothing(const Vm& vm);
  std::vector<Vm> all_waiting() const;

  // These answer as the first two would, and claim nothing. `ticket` is what the VMM has presented.
  Result<Vm> find_running(std::string_view name);
  Result<Vm> find_waiting(std::string_view name, std::string_view source,
                          std::span<const RegionShape> shapes, Ticket ticket = {});
  // The same, with the ticket that `ticket_of` gives it.
  Result<Vm> find_match(std::string_view name, std::string_view source,
                        std::span<const RegionShape> shapes, Ticket ticket,
                        const TicketOf& ticket_of);

  // The session that this VMM had before it connected again, or null.
  Vm find_same(const VmmSession& vmm) const;
  bool is_arriving(std::string_view name);
  bool runs(std::string_view name, bool or_receives);
  // Whether such a VMM lives, of a VM that has yet to arrive or has been given up.
  bool may_still_run(std::string_view name);
  size_t size() const;
  std::vector<v1::Vm> list() const;
  void close_all();

 private:
  struct Entry {
    Vm vm;
    State state;
    bool may_run = false;
  };

  struct Expected {
    Instant until;
    uint64_t born_before = UINT64_MAX;  // In ticks since the boot.
  };

  Result<> check_twin(const std::string& name, State state, pid_t process) PF_REQUIRES(mutex_);
  Result<> check_room_for(const VmmSession& vmm, State state) const PF_REQUIRES(mutex_);
  Result<> drop_impostors(std::string_view name);
  Entry* find(std::string_view name, std::initializer_list<State> states) PF_REQUIRES(mutex_);
  Result<Entry*> running(std::string_view name) PF_REQUIRES(mutex_);
  Result<Entry*> waiting(std::string_view name, bool is_managed) PF_REQUIRES(mutex_);

  const Authenticate authenticate_;
  const std::vector<uid_t> owners_;
  mutable CheckedMutex mutex_;
  std::vector<Entry> entries_ PF_GUARDED_BY(mutex_);
  Synchronized<std::map<std::string, Expected>> expected_;
  bool closed_ PF_GUARDED_BY(mutex_) = false;
};

}  // namespace pageferry
