#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "core/borrowers.h"
#include "core/faults.h"
#include "core/ledger.h"
#include "core/settings.h"
#include "core/spans.h"

namespace pageferry {

// Settled blocks of one chunk, to be copied into small pages of the VM unless it has them already.
struct Loan {
  ChunkIndex chunk;
  BlockMask blocks = 0;
};

// Sealed pages that the VMM has to take back: to fold in what was lent, and map them whole.
struct Recall {
  PageRange pages;
  std::optional<uint64_t> wanted;  // The offset in their region at which a thread waits.
};

// The destination's decisions on page lending, which docs/lending.md describes.
//
// The agent lends from a span until it closes it, some time after all its pages are sealed, and
// recalls it as soon as no loan from it is under way. A later loan could replace a lent page that
// the VMM has just removed, and so undo the guest's writes. Seals outlive the agent and loans under
// way do not, so a new agent closes all that is sealed.
//
// The VMM needs a mapping for each run of spans, and mappings in quick succession hold up every
// vCPU. So runs are left to grow, and are closed one at a time, unless a thread waits for that.
class Lending {
 public:
  // Carries on from the ledger, and recalls again every span that is sealed. When the budget is
  // spent, it asks for whole pages through `faults`.
  Lending(Ledger& ledger, const Settings::Lending& settings, Faults& faults);

  // False in a region of small pages, which are placed as ever.
  bool covers(PageIndex page) const;
  // A thread waits at this offset in a page that is covered.
  void handle_fault(PageIndex page, uint64_t offset, Instant now);
  // A frame may have settled blocks of `chunks`. Takes the pages that are covered out of `sealed`.
  void handle_settled(ChunkRange chunks, std::vector<PageRange>& sealed, Instant now);

  void handle_lane_up(LaneId lane) { borrowers_.handle_lane_up(lane); }
  // The lane to wake, if there has been anything new to ask the source for since the last call.
  std::optional<LaneId> poll_news(LaneSet up);
  std::optional<wire::Frame> poll_lane(LaneId lane, LaneSet up, Instant now);

  // Each loan is reported when it is over, however it went.
  std::optional<Loan> poll_loan();
  void handle_lent(const Loan& loan);

  // Closes a run if it is time to. Returns when to call it again, unless has_recall() says sooner.
  Instant plan_recalls(Instant now);
  bool has_recall() const;
  std::optional<Recall> poll_recall();
  // The VMM's word, which may be repeated or false.
  void handle_taken_back(PageRange pages, Instant now);

  bool all_taken_back() const { return taken_back_ == accounts_.size(); }
  wire::LendingFigures figures() const { return figures_; }

 private:
  enum class State : uint8_t { kOpen, kSealed, kClosed, kRecalled, kTakenBack };

  struct Account {
    Span span;
    PageIndex unsealed;  // All pages before this are sealed.
    State state = State::kOpen;
    bool requested = false;  // As whole pages.
    bool starves = false;    // A thread has found no room in the budget.
    uint32_t loans = 0;      // Under way.
    uint64_t lent_bytes = 0;
    uint64_t hurried_at = 0;  // Of lent bytes.
    PageRange recalled_with;
    uint64_t waiters = 0;   // For the VMM,
    Instant counted_until;  // whose time is in the figures up to here.

    bool lends() const { return state <= State::kSealed; }
  };
  // A thread that waits.
  struct Waiter {
    Account* account;
    ChunkIndex chunk;
    unsigned block;
    Instant since;
  };

  std::vector<Account>::iterator first_from(PageIndex page);
  Account& account_of(ChunkIndex chunk);
  bool borrow(const Waiter& waiter, bool its_turn);
  void starve(const Waiter& waiter);
  void feed_deferred(Instant now);
  void feed_starved(Instant now);
  void await_vmm(const Waiter& waiter);
  unsigned streak_before(const Account& account, ChunkIndex chunk, unsigned block) const;
  bool promise(Account& account, ChunkIndex chunk, BlockMask blocks);
  void hurry(Account& account, ChunkIndex chunk, bool scanning);
  void lend(Loan loan);
  void note_seals(Account& account, Instant now);
  void step(Account& account);
  void close_around(Account& account);
  void close(Account& account);
  void count_stall(Account& account, Instant now);

  Ledger& ledger_;
  const Layout& layout_;
  Faults& faults_;
  const uint64_t budget_bytes_;
  std::vector<Account> accounts_;
  size_t open_ = 0;
  size_t taken_back_ = 0;

  bool news_ = false;
  size_t turn_ = 0;  // Of the lanes, to ask.
  Borrowers borrowers_;
  std::deque<wire::Hurry> hurries_;
  std::deque<Loan> loans_;
  std::deque<Waiter> starved_;                       // For room in the budget, or their whole span.
  size_t requested_ = 0;                             // Spans that are still open.
  std::deque<std::pair<Account*, Instant>> sealed_;  // And since when. Some are closed by now.
  uint64_t sealed_lent_bytes_ = 0;
  bool planning_ = false;
  Instant closed_at_;
  const Account* closed_last_ = nullptr;
  int64_t allowance_ = 0;
  Instant allowed_at_;
  std::deque<Waiter> deferred_;
  std::deque<Account*> recalls_;
  std::deque<Waiter> wanted_;  // For the VMM.
  wire::LendingFigures figures_;
};

}  // namespace pageferry
