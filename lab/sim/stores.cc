#include "sim/stores.h"

namespace pageferry::sim {

const Stores::Saved* Stores::find(MigrationId id) const {
  auto found = history_.find(id);
  return found != history_.end() ? &found->second : nullptr;
}

std::optional<ownership::Move> Stores::saved(MigrationId id) const {
  const Saved* found = find(id);
  return found != nullptr ? std::optional(found->move) : std::nullopt;
}

void Stores::save(const Saved& saved) {
  const ownership::Move& news = saved.move;
  bool was_booted = history_[news.id].move.vm_started_since_pause;
  history_[news.id] = saved;
  amend(news.id, [&](ownership::Move& move) { move.vm_started_since_pause |= was_booted; });
  if (news.role == Role::kDestination && news.outcome == ownership::Outcome::kCompleted)
    shown_arrivals.insert(news.attempt);
}

void Stores::amend(MigrationId id, const std::function<void(ownership::Move&)>& change) {
  auto found = history_.find(id);
  if (found == history_.end()) return;
  ownership::Move& move = found->second.move;
  change(move);
  if (move.role == Role::kDestination) shown_boots[id] |= move.vm_started_since_pause;
  if (!disk_is_full_) disk_.push_back(history_);
}

void Stores::harm_disk(Mishap::Disk harm, Dice& dice) {
  if (harm == Mishap::Disk::kOld) disk_.resize(dice.between(1, disk_.size()));
  if (harm == Mishap::Disk::kEmpty) disk_.resize(1);
  disk_is_full_ = harm == Mishap::Disk::kFull;
}

void Stores::load() {
  history_ = disk_.back();
  for (auto& [id, saved] : history_)
    saved.move.vm_started_since_pause |= shown_boots.contains(id) && shown_boots[id];
}

}  // namespace pageferry::sim
