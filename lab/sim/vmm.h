#pragma once

#include <deque>
#include <map>
#include <optional>

#include "core/lending/lending.h"
#include "sim/guest.h"
#include "sim/ledger_file.h"
#include "vmm/library/vm_state.h"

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
  bool has_failed_to_load() const { return loaded_ && !*loaded_; }
  bool has_failed_to_resume() const { return failed_to_resume_; }

  // The guest's accesses. After a trap, `retry` is called once the block is mapped or lent.
  bool is_mapped(PageIndex page) const { return !trapping_ || mapped_[page.value]; }
  bool can_touch(uint64_t block) const;
  void trap_at(uint64_t block, std::function<void()> retry);
  Content view(uint64_t block) const;
  void store(PageIndex page, uint64_t block, Content content);

  // Write tracking at the source, as in memory/write_tracker.h. protect() forgets what it reports.
  Result<std::vector<Extent>> protect(ChunkRange chunks);
  Result<std::vector<Extent>> unwritten(ChunkRange chunks);
  void stop_tracking() { protected_.assign(protected_.size(), false); }
  bool is_tracked() const { return std::ranges::count(protected_, true) > 0; }

  // The agent's hold on the destination, as in memory/fault_queue.h.
  void write(ChunkIndex chunk, unsigned block, Content content);
  void note_sealed(PageRange pages);
  void note_kept(PageRange pages, const Ledger& ledger);
  // Returns true if all of them were mapped anew.
  bool place(PageRange pages);
  // Reports every waiting vCPU anew, and rings the bell for each fault from now on.
  void wake_all(const Bell& bell);
  std::optional<PageIndex> read_fault();
  void release();

  // The same for lending. Each agent starts it anew, and is then told of every waiting vCPU.
  void start_lending(const Bell& fault_bell, const Bell& answer_bell);
  std::optional<uint64_t> read_block_fault();
  void lend(const Loan& loan);
  void recall(PageRange pages);
  std::optional<PageRange> read_answer();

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
  Coroutine<> obey();
  Coroutine<Result<>> carry_out(Step step);
  Coroutine<> touch_memory();
  Result<> unless_failing();
  std::vector<Extent> scan(ChunkRange chunks, bool wanted);
  void trap(PageIndex page, std::function<void()> retry);
  void wake(PageRange pages);
  Coroutine<> take_back();
  void wake_blocks(uint64_t first, uint64_t limit);

  World& world_;
  Guest& guest_;
  const Role role_;
  Memory memory_;
  std::optional<LedgerFile> ledger_;

  vmm::VmState vm_state_;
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

  bool lending_ = false;
  std::map<uint64_t, Content> lent_;  // By block.
  std::multimap<uint64_t, std::function<void()>> block_waiters_;
  std::deque<uint64_t> block_faults_;
  std::deque<PageRange> recalls_;
  std::deque<PageRange> answers_;
  Bell block_fault_bell_;
  Bell recall_bell_;
  Bell answer_bell_;

  Bell command_bell_;
  Bell fault_bell_;
  Bell exit_bell_;
  Process process_;
  std::optional<Threads> threads_;
};

}  // namespace pageferry::sim
