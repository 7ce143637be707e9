#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <optional>
#include <thread>

#include "base/mutex.h"
#include "fleet/cell.h"
#include "fleet/planner/config.h"
#include "fleet/planner/leader_lease.h"
#include "fleet/planner/seal.h"
#include "fleet/planner/seekers.h"
#include "fleet/planner/split_watch.h"
#include "os/thread.h"

namespace pageferry::fleet {

// The planner's end of one agent's call. No method waits, or calls back.
class AgentStream {
 public:
  virtual ~AgentStream() = default;
  virtual const std::vector<std::string>& certified_names() const = 0;
  virtual void send(v1::Orders orders) = 0;
  virtual void hang_up(std::string_view why) = 0;
};

// Stands for election, and during each term of office joins a Cell to etcd, the agents and the
// callers. Any thread may use it. An error of kind kFailed means "ask again, or ask another".
class Leader {
 public:
  // `key` seals the hosts' copies of the intent.
  Leader(PlannerConfig config, Etcd store, const SealKey& key, const SealKey& former_key);

  // Ends the term, if there is one, and stands no more.
  void resign();
  v1::Office office();
  // Goes on with these, in the same term. Hosts get copies with the new seal when they next call.
  void replace_keys(Etcd store, const SealKey& key);
  // Fails if a thread has made no round since the last check, and hangs if the lock is stuck.
  Result<> check_pulse();

  // A line must be forgotten before it is destroyed.
  void hear(const std::string& host, AgentStream& stream, v1::Report& report);
  void forget(const std::string& host, const AgentStream& stream);

  // Runs `action` on the cell, if this planner may act. change() then waits until the intent is
  // safe. Unless told to ignore that, it refuses while the cell does not trust its intent.
  enum class Doubt { kHeed, kIgnore };
  Result<> look(const std::function<Result<>(Cell&)>& action);
  Result<> change(const std::function<Result<>(Cell&)>& action, Doubt doubt = Doubt::kHeed);

  // Waits until the host has reported anew, and has had all orders so far, or else is silent.
  Result<> hear_anew(const std::string& host);
  // Waits until each order for a move that is no longer wanted has been obeyed, or is void.
  Result<> await_unwanted_orders();
  // Waits until each move that must not begin has been called off, or that order is void, and until
  // Nova has answered each call that is no longer wanted.
  Result<> await_unwanted_starts();
  // Waits a moment for a new look at Nova, if the host might count as drained by an old one.
  Result<> hear_nova_anew(const std::string& host);

  // Succeeds only if the host may reboot now. The request was written after `begun`.
  // With kOnlyInARollout, it neither starts a drain nor rests on one that an operator has ordered.
  // `boot_id` is the caller's, if it tells.
  // `look` asks Nova on the caller's thread, and is called at most once.
  enum class Occasion { kAny, kOnlyInARollout };
  using LookAtNova = std::function<Result<std::vector<NovaInstance>>(const NovaLastLook&)>;
  Result<> grant_reboot(const std::string& host, const std::string& boot_id, Instant begun,
                        Occasion occasion, const LookAtNova& look);

 private:
  void stand_for_election(std::stop_token stop);
  Result<std::optional<LeaderLease>> try_for_lease();
  void serve_term(LeaderLease& lease, std::stop_token stop);
  void end_term();
  void begin_round();
  void complain(const Error& error);
  void give_orders(std::stop_token stop);
  bool holds_lease() const PF_REQUIRES(mutex_);
  // Adds what etcd has just failed with, if it has.
  std::string with_trouble(std::string_view text) const PF_REQUIRES(mutex_);
  Result<> check_active() const PF_REQUIRES(mutex_);
  // Waits a moment for `settled` to return true or fail, all within the present term.
  Result<> await(ScopedLock& lock, std::string_view what,
                 const std::function<Result<bool>()>& settled) PF_REQUIRES(mutex_);

  const PlannerConfig config_;
  Synchronized<SealKey> key_;
  Synchronized<std::optional<SealKey>> former_key_;
  Etcd store_;
  SplitWatch split_watch_;
  std::optional<Etcd> next_store_;  // It is still connecting.
  Instant next_store_by_;
  Instant next_complaint_;
  int64_t watched_lease_ = 0;
  Synchronized<Seekers> seekers_;  // Since that was taken.
  Instant next_count_;             // Of the witnesses among them.

  CheckedMutex mutex_;
  std::condition_variable_any polled_;
  uint64_t terms_ PF_GUARDED_BY(mutex_) = 0;
  std::optional<Etcd> fresh_store_ PF_GUARDED_BY(mutex_);
  bool keeper_has_run_ PF_GUARDED_BY(mutex_) = true;
  bool dispatcher_has_run_ PF_GUARDED_BY(mutex_) = true;
  std::optional<Cell> cell_ PF_GUARDED_BY(mutex_);
  bool is_superseded_ PF_GUARDED_BY(mutex_) = false;  // That cell's term is about to end.
  Instant next_refusal_ PF_GUARDED_BY(mutex_);        // When one is next worth a line in the log.
  std::string trouble_ PF_GUARDED_BY(mutex_);
  Instant trouble_until_ PF_GUARDED_BY(mutex_);
  Instant lease_expiry_ PF_GUARDED_BY(mutex_);
  v1::SealedIntent stored_ PF_GUARDED_BY(mutex_);
  std::map<std::string, AgentStream*> streams_ PF_GUARDED_BY(mutex_);

  std::jthread keeper_;
  std::jthread dispatcher_;
};

}  // namespace pageferry::fleet
