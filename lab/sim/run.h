#pragma once

#include "sim/manager.h"

namespace pageferry::sim {

// One run of a plan: it starts the migrations, lets the mishaps strike, and judges how it all ends.
class Run {
 public:
  struct Tally {
    uint64_t runs = 0;
    uint64_t completed = 0;
    uint64_t stayed = 0;
    uint64_t lost = 0;
    uint64_t mishaps = 0;
    uint64_t events = 0;
    Duration time{};
  };

  Run(const Plan& plan, bool tracing, Stopwatch* stopwatch = nullptr);
  ~Run();

  // Adds to the tally. A broken promise ends the process.
  void play(Tally& tally);
  void seek(std::span<const std::string> promises) { world_.timeline.seek(promises); }
  std::string figures() const { return world_.pace.figures(); }
  const Pace& pace() const { return world_.pace; }
  // Lets the guests run on.
  void linger(Duration time);

  const Guest& guest(size_t vm) const { return guests_[vm]; }
  Host& host_of(size_t vm, Role side);

 private:
  // What has befallen one VM, and so what may become of it.
  struct Fate {
    Vmm* source = nullptr;
    std::unique_ptr<Manager> manager;
    bool started = false;
    std::array<Stage, 2> furthest{};  // By role.
    bool may_stay = false;
    bool may_be_lost = false;
    bool cancelled = false;
    bool asked_to_cancel = false;  // At the destination. The VM may stay for that, and not be lost.

    // By role.
    std::array<bool, 2> vmm_killed{};
    std::array<bool, 2> agent_killed{};
    bool disk_harmed = false;
    bool has_left_attempt = false;
    bool was_taken_back = false;  // The order was accepted.
    bool was_given_up = false;    // By the operator who is called at the end.
    bool has_been_owned = false;  // By a destination, after which a take-back may be refused.
    bool has_missed_cap = false;  // As the source has said.
    bool booted_afresh = false;   // On some other host, by someone who found no VMM for it.
    bool destination_destroyed = false;
    bool was_retried = false;  // Since it was booted on one of its own hosts.
  };
  struct Pending {
    Mishap mishap;
    Instant over = kNever;  // Until it strikes.
  };

  void start(size_t vm);

  // In mishaps.cc.
  void count_call(size_t vm, const Record& record);
  void strike(const Mishap& mishap);
  void set_max_rate(const Mishap& mishap);
  void hiccup();
  void kill_agent(Host& host, const Mishap& mishap);
  void kill_vmm(size_t vm, Role side);
  void destroy(Host& host);
  void cancel(size_t vm, Role side);
  void desert(size_t vm);
  // Returns the reason for a refusal.
  std::string abandon(size_t vm, Role side);
  bool take_over(size_t vm);
  bool take_back(size_t vm);
  bool order_take_back(size_t vm);
  bool retry(size_t vm);
  bool reroute(size_t vm);
  void boot(size_t vm, Role side);

  void watch();
  bool has_settled(size_t vm);
  bool has_lost_a_ledger(size_t vm) const;
  bool has_nowhere_to_run(size_t vm);
  void call_operator(size_t vm);
  bool may_have_failed(size_t vm) const;
  void judge(size_t vm, Tally& tally);

  World world_;
  std::deque<Guest> guests_;
  std::deque<Host> hosts_;
  std::vector<Fate> fates_;
  std::vector<Pending> pending_;
  uint64_t struck_ = 0;
  Instant healed_;
  Duration outages_{};  // All together.
  Duration patience_{};
  bool over_ = false;
};

}  // namespace pageferry::sim
