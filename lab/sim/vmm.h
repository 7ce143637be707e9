#pragma once

#include <deque>
#include <map>
#include <optional>

#include "sim/guest.h"
#include "sim/ledger_file.h"
#include "vmm/library/standing.h"

namespace pageferry::sim {

// A VMM with libpageferry, and the kernel's part in its memory. It follows docs/vmm.md.
class Vmm {
 public:
  using Done = std::function<void(Result<>)>;

  Vmm(World& world, Guest& guest, Role role);

  Guest& guest() const { return guest_; }
  Role role() const { return role_; }
  const Memory& memory() const { return memory_; }
  const std::optional<LedgerFile>& ledger() const { return ledger_; }
  std::optional<pageferry_ending> ending() const { return ending_; }
  bool alive() const { return threads_.has_value(); }

  // The agent's commands.
  void begin(const LedgerFile& ledger, Done done);
  void pause(Done done);
  void load(Done done);
  void resume(Done done);
  void end(pageferry_ending ending);
  void ring_on_exit(const Bell& bell) { exit_bell_ = bell; }

  // Mishaps.
  void exit();
  void hang(Instant until) { process_.stopped_until = std::max(process_.stopped_until, until); }
  void fail_a_step() { failing_ = true; }
  bool has_failed_to_resume() const { return failed_to_resume_; }

  // The guest's accesses. After a trap, `retry` is called once the page is mapped.
  bool is_mapped(PageIndex page) const { return !trapping_ || mapped_[page.value]; }
  void trap(PageIndex page, std::function<void()> retry);
  void store(PageIndex page, uint64_t block, Content content);

  // Write tracking at the source, as in memory/write_tracker.h. protect() forgets what it reports.
  Result<std::vector<Extent>> protect(ChunkRange chunks);
  Result<std::vector<Extent>> unwritten(ChunkRange chunks);
  void stop_tracking() { protected_.assign(protected_.size(), false); }
  bool is_tracked() const { return std::ranges::count(protected_, true) > 0; }

  // The agent's hold on the destination, as in memory/fault_queue.h.
  void write(ChunkIndex chunk, unsigned block, Content content);
  void note_sealed(PageRange pages);
  // Returns true if all of them were mapped anew.
  bool place(PageRange pages);
  // Reports every waiting vCPU anew, and rings the bell for each fault from now on.
  void wake_all(const Bell& bell);
  std::optional<PageIndex> read_fault();
  void release();

 private:
  enum class Step : uint8_t { kBegin, kPause, kLoad, kResume };
  struct Command {
    Step step;
    Result<> result;
    Done done;
  };
  struct Waiter {
    Pace::Mark since;
    std::function<void()> retry;
  };

  void post(Step step, Result<> allowed, Done done);
  Task<> obey();
  Task<Result<>> carry_out(Step step);
  Task<> touch_memory();
  Result<> unless_failing();
  std::vector<Extent> scan(ChunkRange chunks, bool wanted);
  void wake(PageRange pages);

  World& world_;
  Guest& guest_;
  const Role role_;
  Memory memory_;
  std::optional<LedgerFile> ledger_;

  vmm::Standing standing_;
  std::deque<Command> commands_;
  std::optional<Result<>> saved_;
  std::optional<Result<>> loaded_;
  std::optional<pageferry_ending> ending_;
  bool failing_ = false;
  bool failed_to_resume_ = false;

  // By page.
  std::vector<bool> protected_;
  std::vector<bool> sealed_;
  std::vector<bool> mapped_;
  bool trapping_;
  std::multimap<PageIndex, Waiter> waiters_;
  std::deque<PageIndex> faults_;

  Bell command_bell_;
  Bell fault_bell_;
  Bell exit_bell_;
  Process process_;
  std::optional<Threads> threads_;
};

}  // namespace pageferry::sim
