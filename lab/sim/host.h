#pragma once

#include <deque>
#include <list>
#include <map>

#include "core/link/intake.h"
#include "core/link/link_scheduler.h"
#include "sim/migration.h"

namespace pageferry::sim {

// A machine with its clock, its disk, its VMMs and an agent that comes and goes. The agent follows
// agent/agent_peers.cc and agent/agent_vmms.cc.
class Host {
 public:
  Host(World& world, std::deque<Host>& hosts, std::deque<Guest>& guests);

  World& world() const { return world_; }
  Process& process() { return process_; }
  const Clock& clock() const { return clock_; }
  Instant now() const { return clock_.read(world_.timeline.now()); }

  Vmm& launch(Guest& guest, Role role) { return vmms_.emplace_back(world_, guest, role); }
  // Returns false if there is no agent to take the order.
  bool migrate(Vmm& vmm);

  std::vector<Vmm*> vmms_of(const Guest& guest);
  std::vector<Migration*> migrations_of(const Guest& guest) const;
  // The agent runs, is not stopped, and holds all VMMs.
  bool is_whole() const;
  bool takes_orders() const { return agent_ && world_.timeline.now() >= process_.stopped_until; }
  bool destroyed() const { return destroyed_; }

  // For its migrations.
  std::unique_ptr<Socket> connect(size_t host, Channel channel);
  Intake& intake() { return agent_->intake; }
  void remember(const Summary& summary);
  void remove_later(Migration& migration);

  // Mishaps. A restarted agent's VMMs attach within `attach_time`.
  void kill_agent(Mishap::Disk disk, Duration outage, Duration attach_time);
  void stop_agent(Instant until) {
    process_.stopped_until = std::max(process_.stopped_until, until);
  }
  void destroy();

 private:
  using History = std::map<MigrationId, Summary>;

  struct Agent {
    explicit Agent(Host& host);

    LinkScheduler link;
    Intake intake;
    History history;
    std::list<std::unique_ptr<Migration>> migrations;
    size_t unattached = 0;
    Threads threads;
  };

  void start_agent(Duration attach_time);
  Coroutine<> attach(Vmm& vmm, Duration delay);
  Coroutine<> greet(std::unique_ptr<Socket> socket);
  std::optional<wire::Frame> route(std::unique_ptr<Socket>& socket, const wire::Hello& hello);

  World& world_;
  std::deque<Host>& hosts_;
  std::deque<Guest>& guests_;
  const Clock clock_;
  Process process_;
  std::deque<Vmm> vmms_;
  std::vector<History> disk_{1};  // All that it has held. The last is what it holds now.
  bool disk_full_ = false;
  bool destroyed_ = false;
  uint64_t kills_ = 0;
  std::optional<Agent> agent_;
};

}  // namespace pageferry::sim
