#pragma once

#include <atomic>
#include <vector>

#include "agent/host/vmms/census.h"
#include "agent/roster.h"

namespace pageferry {

// Which of the host's VMMs have attached to this agent, and which may still. Until one has, its
// ledger is unknown, and so is the VM that it runs. Any thread may use it.
class Attendance {
 public:
  // The VMMs whose ledgers this agent has read. Once that is all of them, it knows of every
  // migration.
  struct Heard {
    std::vector<vmm::PresenceId> vmms;
    bool all = false;
  };

  Attendance(Host& host, Roster& roster, Census& census)
      : host_(host), roster_(roster), census_(census) {}

  void note_heard(const VmmSession& vmm);
  Heard heard() const { return heard_.load(); }

  // Whether the VMM of `past` may live, and is not among `heard`.
  bool may_return(const v1::Migration& past, const Heard& heard) const;
  bool has_unheard_vmm(const Heard& heard) const;
  // The opposite, with a look at every process.
  bool has_heard_all(const Heard& heard);
  // Whether the migration `id` has to wait for a VMM that may have booted its VM.
  bool awaits_unheard_vmm(const std::string& id, const std::optional<v1::Migration>& past);
  // Fails if a VMM that has yet to attach may have that VM.
  Result<> check_has_heard_from(const std::string& vm);

  // These three wait for a few seconds after the agent's start at most, or until stop_waiting().
  void await_reattachment();
  Result<> await_news_of(const std::string& vm);
  std::vector<v1::Vm> vms();
  void stop_waiting() { answers_from_ = Instant(); }

 private:
  Host& host_;
  Roster& roster_;
  Census& census_;
  const Instant started_ = now();
  std::atomic<Instant> answers_from_ = host_.reattached_by;
  Synchronized<Heard> heard_;
};

}  // namespace pageferry
