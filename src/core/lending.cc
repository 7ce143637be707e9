#include "core/lending.h"

#include <algorithm>

namespace pageferry {
namespace {

// A loan is of two aligned blocks, the usual page of a database. More than that in a row looks like
// a scan, which is lent this many times as much as it has had.
constexpr unsigned kLeastBlocks = 2;
constexpr unsigned kGrowth = 3;
// What follows a scan is hurried this far.
constexpr uint64_t kReadAheadChunks = 8 * kMiB / kChunkBytes;
// A span is hurried when this much is lent from it, and again whenever that has doubled. Any
// less, and so many would arrive out of order that none could be taken back with its neighbours.
constexpr uint64_t kFirstHurryBytes = kChunkBytes;
// One run is closed this often at most: when sealed spans have lent this much, or one has waited
// this long. Whoever touches a run then waits for all of it, which limits what it may hold.
constexpr Duration kClosingInterval = 1ms;
constexpr uint64_t kWorthClosingBytes = 256 * kKiB;
constexpr Duration kLongestSealed = 20ms;
constexpr uint64_t kMostLentInRun = 512 * kKiB;
constexpr int64_t kAllowPercent = 60;
constexpr uint64_t kMostChunksInRun = 1 * kGiB / kChunkBytes;
// A run is recalled in parts that have lent this much, for the VMM to work on at once.
constexpr uint64_t kMostLentInRecall = 128 * kKiB;
// A lane lends what it has asked for itself, and each loan wakes a vCPU. So a few take turns.
constexpr size_t kAskingLanes = 4;
// Most faults that find the budget spent are soon lent to after all. So only a few whole spans are
// asked for at a time, which is enough to fill the link.
constexpr size_t kMostRequested = 4;

template <typename T>
T take_front(std::deque<T>& queue) {
  T front = queue.front();
  queue.pop_front();
  return front;
}

}  // namespace

Lending::Lending(Ledger& ledger, const Settings::Lending& settings, Faults& faults)
    : ledger_(ledger),
      layout_(ledger.layout()),
      faults_(faults),
      budget_bytes_(settings.budget_for(layout_.bytes())) {
  // An agent with other settings must not lend from a span that this one has recalled.
  if (ledger.record().span_bytes == 0) {
    ledger.update([&](Record& r) { r.span_bytes = span_bytes_for(layout_, settings.mappings); });
  }
  for (Span span : cut_into_spans(layout_, ledger.record().span_bytes)) {
    accounts_.push_back({.span = span, .unsealed = span.pages.first});
  }
  open_ = accounts_.size();
  if (ledger.stage() == Stage::kPreparing) return;
  for (Account& account : accounts_) {
    for (ChunkIndex chunk = account.span.chunks.first; chunk < account.span.chunks.limit; ++chunk) {
      account.lent_bytes += bytes_of(ledger.lent()[chunk]);
    }
    figures_.lent_bytes += account.lent_bytes;
    note_seals(account, {});
    close(account);
  }
}

bool Lending::covers(PageIndex page) const { return layout_.footprint(page).mask == kAllBlocks; }

void Lending::handle_fault(PageIndex page, uint64_t offset, Instant now) {
  ChunkIndex chunk = layout_.footprint(page).chunks.first + offset / kChunkBytes;
  Waiter waiter{&account_of(chunk), chunk,
                static_cast<unsigned>(offset % kChunkBytes / kBlockBytes), now};
  // A scan would borrow all of a page that it can have at once.
  if (waiter.account->state == State::kSealed &&
      streak_before(*waiter.account, chunk, waiter.block) >= kChunkBlocks) {
    close_around(*waiter.account);
  }
  if (!waiter.account->lends()) {
    await_vmm(waiter);
  } else if (waiter.account->state == State::kSealed) {
    if (deferred_.size() < kMaxRequests) deferred_.push_back(waiter);
    feed_deferred(now);
  } else if (!borrow(waiter, starved_.empty())) {
    starve(waiter);
  }
}

// Returns false if the budget has no room for it, or others come first.
bool Lending::borrow(const Waiter& waiter, bool its_turn) {
  auto [account, chunk, block, since] = waiter;
  BlockMask touched = BlockMask{1} << block;
  if (!its_turn && (ledger_.lent()[chunk] & touched) == 0) return false;

  unsigned streak = streak_before(*account, chunk, block);
  BlockMask least = first_blocks(kLeastBlocks) << (block - block % kLeastBlocks);
  BlockMask blocks = least | (streak > kLeastBlocks ? first_blocks(kGrowth * streak) << block : 0);
  if (!promise(*account, chunk, blocks) && !promise(*account, chunk, blocks = least)) return false;
  hurry(*account, chunk, streak >= kChunkBlocks);

  if (BlockMask settled = ledger_.settled()[chunk]; (settled & touched) != 0) {
    lend({chunk, blocks & settled});
  } else {
    borrowers_.add({chunk, touched, blocks, since});
    news_ = true;
  }
  return true;
}

void Lending::feed_deferred(Instant now) {
  allowance_ += std::min<Duration>(now - std::exchange(allowed_at_, now), 1s) / 1us * 32;
  allowance_ = std::min<int64_t>(allowance_, kMiB);
  while (!deferred_.empty() && (allowance_ > 0 || !deferred_.front().account->lends())) {
    Waiter waiter = take_front(deferred_);
    uint64_t before = figures_.lent_bytes;
    if (!waiter.account->lends()) {
      await_vmm(waiter);
    } else if (borrow(waiter, starved_.empty())) {
      allowance_ -= figures_.lent_bytes - before;
    } else {
      starve(waiter);
    }
  }
}

// One that finds no room is not lost: bulk brings every page, and taking it back wakes all.
void Lending::starve(const Waiter& waiter) {
  ++figures_.over_budget;
  waiter.account->starves = true;
  close_around(*waiter.account);
  if (!waiter.account->lends()) return await_vmm(waiter);
  if (starved_.size() < kMaxRequests) starved_.push_back(waiter);
  feed_starved(waiter.since);
}

void Lending::feed_starved(Instant now) {
  while (!starved_.empty() &&
         (!starved_.front().account->lends() || borrow(starved_.front(), true))) {
    starved_.pop_front();
  }
  for (auto next = starved_.begin(); next != starved_.end() && requested_ < kMostRequested;
       ++next) {
    Account& account = *next->account;
    if (account.state != State::kOpen || std::exchange(account.requested, true)) continue;
    ++requested_;
    news_ = true;
    for (PageIndex page = account.unsealed; page < account.span.pages.limit; ++page) {
      if (!ledger_.is_sealed(page)) faults_.add(page, now);
    }
  }
}

void Lending::await_vmm(const Waiter& waiter) {
  // A fault that is read after its span came back has been woken already.
  if (waiter.account->state == State::kTakenBack) return;
  count_stall(*waiter.account, waiter.since);
  ++waiter.account->waiters;
  if (wanted_.size() < kMaxRequests) wanted_.push_back(waiter);
}

// How many blocks in a row the guest seems to have come through, up to a chunk or a little more.
unsigned Lending::streak_before(const Account& account, ChunkIndex chunk, unsigned block) const {
  unsigned streak = block == 0 ? 0 : std::countl_one(ledger_.lent()[chunk] << (64 - block));
  if (streak < block || chunk == ChunkIndex{}) return streak;
  bool from_whole_page = chunk == account.span.chunks.first && &account != accounts_.data() &&
                         (&account - 1)->state != State::kOpen;
  if (from_whole_page) return kChunkBlocks;
  return streak + std::countl_one(ledger_.lent()[{chunk.value - 1}]);
}

// Blocks count against the budget from now on, so that it holds however many are on their way.
bool Lending::promise(Account& account, ChunkIndex chunk, BlockMask blocks) {
  BlockMask& lent = ledger_.lent()[chunk];
  uint64_t bytes = bytes_of(blocks & ~lent);
  if (bytes > 0 && figures_.lent_bytes + bytes > budget_bytes_) return false;
  lent |= blocks;
  account.lent_bytes += bytes;
  sealed_lent_bytes_ += account.state == State::kSealed ? bytes : 0;
  figures_.lent_bytes += bytes;
  figures_.peak_bytes = std::max(figures_.peak_bytes, figures_.lent_bytes);
  return true;
}

void Lending::hurry(Account& account, ChunkIndex chunk, bool scanning) {
  if (account.state != State::kOpen || hurries_.size() >= kMaxRequests) return;
  if (scanning) hurries_.push_back({layout_.clip(chunk, kReadAheadChunks), kChunkBytes});
  if (account.lent_bytes < std::max(kFirstHurryBytes, 2 * account.hurried_at)) return;
  account.hurried_at = account.lent_bytes;
  hurries_.push_back({account.span.chunks, account.lent_bytes / account.span.chunks.size()});
  news_ = true;
}

void Lending::handle_settled(ChunkRange chunks, std::vector<PageRange>& sealed, Instant now) {
  // Loans come first, because none may follow a recall.
  borrowers_.serve_settled(chunks, ledger_.settled(), [&](const Borrowers::Borrower& borrower) {
    faults_.add_time(now - borrower.since);
    lend({borrower.chunk, borrower.blocks & ledger_.settled()[borrower.chunk]});
  });
  std::erase_if(sealed, [&](PageRange pages) {
    if (!covers(pages.first)) return false;
    auto account = first_from(pages.first);
    for (; account != accounts_.end() && account->span.pages.first < pages.limit; ++account) {
      note_seals(*account, now);
      if (account->starves) close_around(*account);
    }
    return true;
  });
  feed_starved(now);
}

std::optional<LaneId> Lending::poll_news(LaneSet up) {
  if (!std::exchange(news_, false) || up.empty()) return {};
  LaneId lane = LaneId::of(Channel::kUrgent, turn_++ % kAskingLanes);
  return up.contains(lane) ? lane : *up;
}

std::optional<wire::Frame> Lending::poll_lane(LaneId lane, LaneSet up, Instant now) {
  bool leads = lane.channel() == Channel::kUrgent || lane == *up;
  if (std::optional<wire::Borrow> borrow = borrowers_.poll(lane, leads, now)) return *borrow;
  if (!hurries_.empty()) return take_front(hurries_);
  return {};
}

void Lending::lend(Loan loan) {
  Account& account = account_of(loan.chunk);
  if (!account.lends()) return;
  ++account.loans;
  loans_.push_back(loan);
}

std::optional<Loan> Lending::poll_loan() {
  if (loans_.empty()) return {};
  return take_front(loans_);
}

void Lending::handle_lent(const Loan& loan) {
  Account& account = account_of(loan.chunk);
  PF_CHECK(account.loans > 0);
  --account.loans;
  step(account);
}

void Lending::note_seals(Account& account, Instant now) {
  PageIndex limit = account.span.pages.limit;
  while (account.unsealed < limit && ledger_.is_sealed(account.unsealed)) ++account.unsealed;
  if (account.state != State::kOpen || account.unsealed < limit) return;
  account.state = State::kSealed;
  --open_;
  requested_ -= account.requested ? 1 : 0;
  sealed_lent_bytes_ += account.lent_bytes;
  sealed_.emplace_back(&account, now);
}

Instant Lending::plan_recalls(Instant now) {
  feed_deferred(now);
  while (!sealed_.empty() && !sealed_.front().first->lends()) sealed_.pop_front();
  planning_ = !sealed_.empty();
  if (!planning_) return kNever;
  bool vmm_is_busy = closed_last_ != nullptr && closed_last_->state != State::kTakenBack;
  Instant earliest = closed_at_ + (vmm_is_busy ? kLongestSealed : kClosingInterval);
  if (now < earliest) return std::min(earliest, now + kClosingInterval);
  auto [oldest, since] = sealed_.front();
  if (open_ == 0 || sealed_lent_bytes_ >= kWorthClosingBytes || now >= since + kLongestSealed) {
    close_around(*oldest);
    closed_last_ = oldest;
    closed_at_ = now;
  }
  return now + kClosingInterval;
}

void Lending::close_around(Account& account) {
  if (account.state != State::kSealed) return;
  uint64_t lent_bytes = 0, chunks = 0;
  auto joins = [&](const Account& other) {
    return other.state == State::kSealed && (lent_bytes += other.lent_bytes) <= kMostLentInRun &&
           (chunks += other.span.chunks.size()) <= kMostChunksInRun;
  };
  Account *first = &account, *last = &account;
  while (first != &accounts_.front() && joins(first[-1])) --first;
  while (last != &accounts_.back() && joins(last[1])) ++last;
  for (Account& member : std::span(first, last + 1)) close(member);
}

void Lending::close(Account& account) {
  if (account.state != State::kSealed) return;
  account.state = State::kClosed;
  sealed_lent_bytes_ -= account.lent_bytes;
  step(account);
}

void Lending::step(Account& account) {
  if (account.state == State::kClosed && account.loans == 0) {
    account.state = State::kRecalled;
    recalls_.push_back(&account);
  }
}

bool Lending::has_recall() const {
  return !recalls_.empty() || (!wanted_.empty() && wanted_.front().account->loans == 0) ||
         (!sealed_.empty() && !planning_);
}

std::optional<Recall> Lending::poll_recall() {
  if (!wanted_.empty() && wanted_.front().account->recalled_with.size() > 0) {
    auto [account, chunk, block, since] = take_front(wanted_);
    return Recall{account->recalled_with,
                  layout_.extent(ChunkRange{chunk, chunk + 1}).offset + block * kBlockBytes};
  }
  if (recalls_.empty()) return {};

  Account* first = take_front(recalls_);
  Account* last = first;
  ChunkIndex limit = layout_.clip(first->span.chunks.first, kMostChunksInRun).limit;
  for (uint64_t lent_bytes = first->lent_bytes;
       !recalls_.empty() && recalls_.front() == last + 1 && last[1].span.chunks.limit <= limit &&
       (lent_bytes += last[1].lent_bytes) <= kMostLentInRecall;) {
    last = take_front(recalls_);
  }
  PageRange pages{first->span.pages.first, last->span.pages.limit};
  for (Account& member : std::span(first, last + 1)) member.recalled_with = pages;
  return Recall{pages};
}

void Lending::handle_taken_back(PageRange pages, Instant now) {
  auto account = first_from(pages.first);
  for (; account != accounts_.end() && account->span.pages.limit <= pages.limit; ++account) {
    if (account->state != State::kRecalled) continue;
    account->state = State::kTakenBack;
    ++taken_back_;
    count_stall(*account, now);
    faults_.handle_placed(account->span.pages, now);
    if (account->lent_bytes == 0) continue;
    figures_.lent_bytes -= account->lent_bytes;
    allowance_ += account->lent_bytes * kAllowPercent / 100;
    ChunkRange chunks = account->span.chunks;
    for (ChunkIndex chunk = chunks.first; chunk < chunks.limit; ++chunk) ledger_.lent()[chunk] = 0;
  }
  feed_starved(now);
}

void Lending::count_stall(Account& account, Instant now) {
  figures_.take_back_stall += account.waiters * (now - std::exchange(account.counted_until, now));
}

auto Lending::first_from(PageIndex page) -> std::vector<Account>::iterator {
  return std::ranges::upper_bound(accounts_, page, {},
                                  [](const Account& a) { return a.span.pages.limit; });
}

Lending::Account& Lending::account_of(ChunkIndex chunk) {
  auto account = std::ranges::upper_bound(accounts_, chunk, {},
                                          [](const Account& a) { return a.span.chunks.limit; });
  PF_CHECK(account != accounts_.end() && account->span.chunks.contains(chunk));
  return *account;
}

}  // namespace pageferry
