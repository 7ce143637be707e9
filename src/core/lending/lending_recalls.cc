// When Lending closes sealed spans, and how it has them taken back.

#include <algorithm>

#include "core/lending/lending.h"

namespace pageferry {
namespace {

// A round is due when sealed spans have lent this much, or one has waited this long. It takes back
// about that much, so that it is short even if vCPUs keep running.
constexpr uint64_t kRoundBytes = 1 * kMiB;
constexpr Duration kLongestSealed = 20ms;
constexpr Duration kLongestHold = 2ms;
constexpr Duration kBetweenRounds = 1ms;

// A guest that runs through such rounds can borrow faster than they take back. So when this much is
// left over, or everything has arrived, one long round takes it all, and holds loans throughout.
constexpr uint64_t kLongRoundBytes = 256 * kMiB;
constexpr Duration kLongestRound = 500ms;

}  // namespace

void Lending::note_seals(Account& account, Instant now) {
  PageIndex limit = account.span.pages.limit;
  while (account.unsealed < limit && ledger_.is_sealed(account.unsealed)) ++account.unsealed;
  if (account.state != State::kOpen || account.unsealed < limit) return;
  account.state = State::kSealed;
  account.sealed_at = now;
  --open_;
  requested_ -= account.requested ? 1 : 0;
  sealed_lent_bytes_ += account.lent_bytes;
  sealed_.push(&account);
}

Instant Lending::plan_recalls(Instant now) {
  planning_ = true;
  if (Instant next = watch_round(now); next > now) return next;
  Account* oldest = oldest_sealed();
  if (oldest == nullptr) {
    planning_ = false;
    return kNever;
  }

  uint64_t before = sealed_lent_bytes_;
  // A round that is only due to age can wait for a storm to pass.
  Instant due = oldest->sealed_at + kLongestSealed * (borrowers_.empty() ? 1 : 2);
  if (open_ == 0 || before >= std::min(kLongRoundBytes, budget_bytes_ / 3 * 2)) {
    for (; oldest != nullptr && before - sealed_lent_bytes_ < kLongRoundBytes;
         oldest = oldest_sealed()) {
      close_around(*oldest, kLongRoundBytes);
      round_ = {oldest, now + kLongestRound, now + kLongestRound};
    }
  } else if (before >= kRoundBytes || now >= due) {
    close_around(*oldest, kRoundBytes);
    round_ = {oldest, now + kLongestSealed, now + kLongestHold};
  }
  return round_.last != nullptr ? round_.holds_until : now + kBetweenRounds;
}

// Returns when to look again, or when the next round may begin.
Instant Lending::watch_round(Instant now) {
  if (round_.last == nullptr) return next_round_;
  bool over = round_.last->state == State::kTakenBack || now >= round_.ends;
  if (!over && now < round_.holds_until) return round_.holds_until;
  round_.holds_until = {};
  while (!held_.empty()) {
    auto [loan, since] = held_.pop();
    figures_.take_back_stall += now - since;
    lend(loan, now);
  }
  if (!over) return round_.ends;
  round_.last = nullptr;
  return next_round_ = now + kBetweenRounds;
}

Lending::Account* Lending::oldest_sealed() {
  while (!sealed_.empty() && !sealed_.front()->lends()) sealed_.pop();
  return sealed_.empty() ? nullptr : sealed_.front();
}

// Closes a span if it is sealed, and with it sealed neighbours that have lent only so much. A long
// round reaches across spans that are back already, so that vCPUs wake once, at its end.
void Lending::close_around(Account& account, uint64_t most_lent_bytes) {
  if (account.state != State::kSealed) return;
  uint64_t lent_bytes = 0;
  auto reach = [&](int step, const Account* end) {
    Account* farthest = &account;
    for (Account* next = &account; next != end && next[step].span.region == account.span.region;) {
      next += step;
      if (next->state == State::kTakenBack && most_lent_bytes == kLongRoundBytes) continue;
      if (next->state != State::kSealed || (lent_bytes += next->lent_bytes) > most_lent_bytes)
        break;
      farthest = next;
    }
    return farthest;
  };
  Account* last = reach(1, &accounts_.back());
  Account* first = reach(-1, &accounts_.front());

  PageRange run{first->span.pages.first, last->span.pages.limit};
  recalls_.push(run);
  for (Account& member : std::span(first, last + 1)) {
    if (member.state != State::kSealed) continue;
    member.state = State::kClosed;
    member.run = run;
    sealed_lent_bytes_ -= member.lent_bytes;
    closed_loans_ += member.loans;
  }
}

void Lending::await_vmm(const Waiter& waiter) {
  // A fault that is read after its span came back has been woken already.
  if (waiter.account->state == State::kTakenBack) return;
  count_stall(*waiter.account, waiter.since);
  ++waiter.account->waiters;
  if (!wanted_.full()) wanted_.push(waiter);
}

bool Lending::has_recall() const {
  return (closed_loans_ == 0 && (!recalls_.empty() || !wanted_.empty())) ||
         (!planning_ && !sealed_.empty());
}

std::optional<Recall> Lending::poll_recall() {
  if (closed_loans_ > 0) return {};
  if (!wanted_.empty()) {
    auto [account, chunk, block, since] = wanted_.pop();
    return Recall{account->run,
                  layout_.extent(ChunkRange{chunk, chunk + 1}).offset + block * kBlockBytes};
  }
  if (recalls_.empty()) return {};
  return Recall{recalls_.pop()};
}

void Lending::handle_taken_back(PageRange pages, Instant now) {
  auto account = first_from(pages.first);
  for (; account != accounts_.end() && account->span.pages.limit <= pages.limit; ++account) {
    if (account->state != State::kClosed || account->span.pages.first < pages.first) continue;
    account->state = State::kTakenBack;
    ++taken_back_;
    count_stall(*account, now);
    faults_.handle_placed(account->span.pages, now);
    if (account->lent_bytes == 0) continue;
    figures_.lent_bytes -= account->lent_bytes;
    ChunkRange chunks = account->span.chunks;
    for (ChunkIndex chunk = chunks.first; chunk < chunks.limit; ++chunk) ledger_.lent()[chunk] = 0;
  }
  feed_starved(now);
}

void Lending::count_stall(Account& account, Instant now) {
  figures_.take_back_stall += account.waiters * (now - std::exchange(account.counted_until, now));
}

}  // namespace pageferry
