#pragma once

#include <deque>
#include <list>
#include <set>

#include "core/ownership/routing.h"
#include "sim/stores.h"
#include "vmm/boot_guard/rule/search.h"

namespace pageferry::sim {

// A machine with its clock, its disk, its VMMs and an agent that comes and goes. The agent runs
// the shipped driver, and core/ownership decides for it as for the shipped agent.
class Host {
 public:
  Host(World& world, std::deque<Host>& hosts, std::deque<Guest>& guests);

  World& world() const { return world_; }
  Process& process() { return process_; }
  Instant now() const { return runtime_.now(); }

  Vmm& launch(Guest& guest, Role role);
  // Returns false if there is no agent to take the order.
  bool migrate(Vmm& vmm);

  Host& destination_of(const Guest& guest) const { return hosts_[guest.destination()]; }
  std::vector<Vmm*> vmms_of(const Guest& guest);
  std::vector<Migration*> migrations_of(const Guest& guest) const;
  // The agent runs, is not stopped, and holds all VMMs.
  bool is_whole() const;
  bool takes_orders() const { return agent_ && !process_.is_stopped(); }
  bool destroyed() const { return destroyed_; }

  // The agent's checks before an operator's retry, take-back or take-over.
  Result<> check_is_not_stale(Migration& migration) const;
  // What a source makes of this host's answer to its query. The call itself is not modelled.
  Result<> check_has_no_vm(const Guest& guest);

  // For its migrations.
  std::unique_ptr<Connection> connect(size_t host, Channel channel);
  driver::Host& driver() { return agent_->driver; }
  // Fails while the agent can have no more descriptors or memory.
  Result<> check_resources() const;
  void remember(Migration& migration, const Summary& summary, bool ended);
  void revise_refusal(Migration& migration, wire::Status& refusal) const;
  bool has_noted_boot(const Guest& guest) const {
    return stores_.noted_boots.contains(id_of(guest));
  }
  // Whether a VMM lives that has yet to attach.
  bool has_unheard_vmm(ownership::VmmId apart_from = 0) const;
  const Summary* recall(const Guest& guest) const;
  void succeed(Outgoing& last);
  void remove_later(Migration& migration);

  // Mishaps. A restarted agent's VMMs attach within `attach_time`.
  void kill_agent(Mishap::Disk disk, Duration outage, Duration attach_time);
  void stop_agent(Instant until) { process_.stop_until(until); }
  void exhaust_resources(Instant until) { short_until_ = std::max(short_until_, until); }
  void destroy();
  // Somebody starts the VM here from its disks. No agent may be stopped meanwhile.
  void boot(Guest& guest, bool sees_notices);

 private:
  struct Agent {
    Agent(Host& host, Duration reattach_time);

    driver::Host driver;
    std::list<std::unique_ptr<Migration>> migrations;
    std::set<const Vmm*> unattached;
    Instant awaits_vmms_until;
  };

  void start_agent(Duration attach_time);
  void end_agent();
  template <typename Side>
  Side& run(auto&&... args);
  void attach(Vmm& vmm);
  void greet(std::unique_ptr<Connection> connection);
  std::optional<wire::Frame> route(std::unique_ptr<Connection>& connection,
                                   const wire::Hello& hello);
  static std::string peer_name(const Guest& guest) {
    return fmt::format("source{}", guest.plan().from);
  }

  // In host_evidence.cc.
  std::vector<Record> records_of(const Guest& guest) const;
  ownership::VmmId vmm_id(const Vmm* vmm) const;
  ownership::Move move_of(Migration& migration, const Summary& summary, bool is_over) const;
  ownership::Move move_of(Migration& migration) const;
  std::vector<ownership::AttachedVmm> attached_vmms(const Guest& guest) const;
  ownership::Evidence evidence_on(const Guest& guest) const;
  ownership::Verdict judge(const wire::Hello& hello, const std::vector<Migration*>& running);
  boot_rule::Presence presence_of(const Guest& guest) const;
  // Fails the run if a host that a VM has left would boot it, though it runs here.
  void check_boot_guard() const;
  void end_stale_copies(const Guest& guest);
  void note_boot(const Guest& guest);
  void attach(Stores::Boot& boot);

  World& world_;
  std::deque<Host>& hosts_;
  std::deque<Guest>& guests_;
  Process process_;
  Runtime runtime_{process_, nullptr};
  std::deque<Vmm> vmms_;
  Stores stores_;
  Instant short_until_;
  bool destroyed_ = false;
  uint64_t kills_ = 0;
  std::optional<Agent> agent_;
};

}  // namespace pageferry::sim
