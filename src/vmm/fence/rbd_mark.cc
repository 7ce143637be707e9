#include "vmm/fence/rbd_mark.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "os/wait.h"

namespace pageferry::fence {
namespace {

using Presence = RbdHeader::Presence;

// An administrator may have made the lease longer than this.
constexpr Duration kPatienceForLease = 100s;
constexpr Duration kLongEnoughOnBlocklist = std::chrono::years(1);
// The monitors' clocks say when an entry of the blocklist ends.
constexpr Duration kClockSkew = 30s;

// Or the next boot would take this client for one that has died.
Result<> withdraw(RbdHeader& header, const RbdStrings& keys) {
  for (;;) {
    const RbdStrings values = PF_TRY(header.get(keys));
    const RbdRecord found(values, header.origin());
    RbdRecord without = found;
    without.forget(header.own_client().id);
    if (without == found || PF_TRY(header.replace(keys, values, without.values()))) return {};
  }
}

}  // namespace

RbdMark::RbdMark(Kind kind, std::string path, uint32_t vm, FindHeader find,
                 Duration patience_for_lock)
    : MarkStore(kind, std::move(path)),
      vm_(vm),
      keys_(kind == Kind::kBaseReservation ? RbdRecord::keys_of_base_reservation(vm)
                                           : RbdRecord::keys_of(vm)),
      find_(std::move(find)),
      patience_for_lock_(patience_for_lock) {}

uint64_t RbdMark::identity() const {
  const Result<std::shared_ptr<RbdHeader>> header = find_();
  return header ? (*header)->origin() + 2 * (*header)->own_client().id : 0;
}

bool RbdMark::may_reserve(const RbdRecord& record) const {
  return kind() != Kind::kBackingImage || record.mark() != Mark();
}

RbdMark::Reservation RbdMark::own_reservation() const {
  return is_of_a_base() ? Reservation::kOfTheBase : Reservation::kOfTheVm;
}

Result<> RbdMark::refresh() {
  is_record_known_ = false;
  header_ = PF_TRY(find_());
  own_ = header_->own_client();
  return fetch();
}

Result<> RbdMark::fetch() {
  is_record_known_ = false;
  values_ = PF_TRY(header_->get(keys_));
  record_ = RbdRecord(values_, header_->origin());
  is_record_known_ = true;
  return {};
}

// Returns false if another has changed the record since it was read.
Result<bool> RbdMark::replace(const RbdRecord& record) {
  RbdStrings values = record.values();
  is_record_known_ = false;
  header_->call_at_close(
      keys_.mark, [keys = keys_](RbdHeader& header) { std::ignore = withdraw(header, keys); });
  if (!PF_TRY(header_->replace(keys_, values_, values))) return false;
  values_ = std::move(values);
  record_ = record;
  is_record_known_ = true;
  return true;
}

// It keeps to the header that it has. If QEMU has opened the image anew, the new client's lock may
// be another store's.
Result<> RbdMark::change(const std::function<void(RbdRecord&)>& how) {
  if (!header_) return {};
  for (;;) {
    if (!is_record_known_) PF_TRY(fetch());
    RbdRecord changed = record_;
    how(changed);
    if (changed == record_ || PF_TRY(replace(changed))) return {};
  }
}

Result<bool> RbdMark::is_alive(uint64_t client) {
  for (const Instant deadline = now() + kPatienceForLease; now() < deadline;) {
    const Presence presence = PF_TRY(header_->call(client));
    if (presence != Presence::kSilent) return presence == Presence::kAnswers;
  }
  return true;
}

// If it is not, the record was read after each rival was found to be gone.
Result<bool> RbdMark::is_held_by_another() {
  for (const Instant deadline = now() + patience_for_lock_;;) {
    const std::vector<RbdClient> rivals = record_.rivals_of(own_.id);
    if (rivals.empty()) return false;
    if (record_.holder() != gone_holder_ && now() < deadline) {
      std::this_thread::sleep_for(1ms);
      PF_TRY(refresh());
      continue;
    }
    bool lives = false;
    for (const RbdClient& rival : rivals) lives = lives || PF_TRY(is_alive(rival.id));
    gone_holder_ = lives ? 0 : record_.holder();
    PF_TRY(refresh());
    if (record_.rivals_of(own_.id) == rivals) return lives;
  }
}

Result<> RbdMark::probe() {
  PF_TRY(refresh());
  renew_watch();
  renew_blocklist();
  if (wants_lock_) PF_TRY(is_held_by_another());
  return check_is_sound();
}

// Many QEMUs in turn may reserve a base, and one that is killed leaves its entry there. One that is
// only cut off puts that back here.
void RbdMark::renew_watch() {
  const bool keeps_base = wants_reservation_ && is_of_a_base();
  watching_ = {};
  if (!(wants_lock_ || wants_reservation_) || !may_reserve(record_)) return;
  // Thousands of VMs may watch a golden image, so they do not each list all of them.
  auto is_own = [this](const RbdClient& one) { return one.id == own_.id; };
  if (kind() == Kind::kBaseReservation &&
      std::ranges::all_of(record_.reservers(Reservation::kOfTheBase), is_own)) {
    std::ignore = change([&](RbdRecord& record) { record.reserve(own_, Reservation::kOfTheBase); });
    return;
  }
  const Result<std::set<uint64_t>> watchers = header_->keep_watching();
  if (!watchers) watching_ = std::unexpected(watchers.error());
  if (!watchers || !keeps_base) return;
  std::ignore = change([&](RbdRecord& record) {
    for (const RbdClient& other : record.reservers(Reservation::kOfTheBase)) {
      if (other.id != own_.id && !watchers->contains(other.id))
        record.end_reservation(other.id, Reservation::kOfTheBase);
    }
    record.reserve(own_, Reservation::kOfTheBase);
  });
}

Result<MarkStore::Look> RbdMark::look(uint32_t /*vm*/) {
  PF_TRY(refresh());
  const bool is_held = !is_of_a_base() && PF_TRY(is_held_by_another());
  return Look{record_.mark(), is_held ? Holder::kAnotherVmm : Holder::kNobody, true};
}

// The first try goes by the record as it was last seen, which saves the blackout a round trip.
Result<> RbdMark::lock(uint32_t /*vm*/, bool /*beside_a_reader*/) {
  wants_lock_ = true;
  has_just_locked_ = false;
  if (find_().value_or(nullptr) != header_) is_record_known_ = false;
  if (is_locked_ && is_record_known_ && record_.holder() == own_.id) return {};
  is_locked_ = false;
  if (record_.holder() != 0) is_record_known_ = false;
  for (;;) {
    if (!is_record_known_) PF_TRY(refresh());
    if (PF_TRY(is_held_by_another())) return fail(Error::Kind::kRefused, "{} is locked", path());
    RbdRecord locked = record_;
    locked.lock(own_);
    const Result<bool> replaced = replace(locked);
    if (replaced && !*replaced) continue;
    locking_ = replaced ? Result<>() : std::unexpected(replaced.error());
    if (!locking_ && locking_.error().kind == Error::Kind::kFailed) return locking_;
    // An image that cannot be written can still show that a copy is stale.
    if (!locking_) PF_TRY(refresh());
    has_just_locked_ = locking_.has_value();
    is_locked_ = true;
    return {};
  }
}

// If this fails, the next call tries again. A base is never locked, but the store that had it as
// the top image may still be letting go.
void RbdMark::unlock() {
  wants_lock_ = is_locked_ = false;
  if (is_of_a_base()) return;
  std::ignore = change([this](RbdRecord& record) { record.unlock(own_.id); });
}

void RbdMark::reserve(uint32_t /*vm*/) {
  if (std::exchange(wants_reservation_, true) && is_of_a_base()) return;  // probe() keeps it up.
  if (find_().value_or(nullptr) != header_ && !refresh()) return;
  std::ignore = change([&](RbdRecord& record) {
    if (may_reserve(record)) record.reserve(own_, own_reservation());
  });
}

void RbdMark::end_reservation() {
  if (!std::exchange(wants_reservation_, false)) return;
  std::ignore =
      change([this](RbdRecord& record) { record.end_reservation(own_.id, own_reservation()); });
}

// A reserver may have a block job, so one that has gone is blocklisted if the VM comes to run here.
bool RbdMark::has_reserver(Reservation kind) {
  for (const RbdClient& reserver : record_.reservers(kind)) {
    if (reserver.id == own_.id) continue;
    if (is_alive(reserver.id).value_or(true)) return true;
    if (is_locked_) std::ignore = change([&](RbdRecord& record) { record.note_lapsed(reserver); });
  }
  return false;
}

Result<Mark> RbdMark::read() {
  if (!is_record_known_) return fail("the mark of {} could not be read", path());
  return record_.mark();
}

// Taking the lock has shown that writes work. Another copy may reserve the image at any time.
Result<> RbdMark::write(const Mark& mark) {
  const Mark found = record_.mark();
  if (std::exchange(has_just_locked_, false) && mark == found) return {};
  PF_TRY(locking_);
  while (record_.holder() == own_.id && record_.mark() == found) {
    RbdRecord next = record_;
    next.set_mark(mark, vm_, own_.id);
    if (PF_TRY(replace(next))) return {};
    PF_TRY(refresh());
  }
  return fail(Error::Kind::kPending, "the lock on {} was lost while its mark was changed", path());
}

std::vector<RbdClient> RbdMark::writers_to_blocklist() const {
  if (record_.holder() != own_.id) return {};
  std::vector<RbdClient> writers = record_.writers_but(own_.id);
  std::erase_if(writers, [this](const RbdClient& one) {
    return refused_.contains(one.id) || listed_until_.contains(one.id);
  });
  return writers;
}

Result<> RbdMark::flush() {
  for (const RbdClient& writer : writers_to_blocklist()) PF_TRY(blocklist(writer));
  return {};
}

Result<> RbdMark::blocklist(const RbdClient& writer) {
  const Result<Duration> lasts = header_->blocklist(writer);
  if (!lasts && lasts.error().kind == Error::Kind::kFailed) return std::unexpected(lasts.error());
  const bool is_for_good = lasts && *lasts >= kLongEnoughOnBlocklist;
  PF_TRY(change([&](RbdRecord& record) {
    is_for_good ? record.forget(writer.id) : record.note_lapsed(writer);
  }));
  listed_until_.erase(writer.id);
  if (!lasts) {
    refused_.insert(writer.id);
    blocklisting_ = std::unexpected(lasts.error());
  } else if (!is_for_good) {
    listed_until_[writer.id] = now() + *lasts;
  }
  return {};
}

// A client that has the lock again was made fresh by an operator.
void RbdMark::renew_blocklist() {
  for (const RbdClient& writer : record_.writers_but(own_.id)) {
    const auto end = listed_until_.find(writer.id);
    if (end != listed_until_.end() && now() + kClockSkew >= end->second &&
        writer.id != record_.holder())
      std::ignore = blocklist(writer);
  }
}

Result<> RbdMark::check_is_sound() const {
  PF_TRY(locking_);
  PF_TRY(watching_);
  auto was_refused = [this](const RbdClient& one) { return refused_.contains(one.id); };
  return std::ranges::any_of(record_.writers_but(own_.id), was_refused) ? blocklisting_
                                                                        : Result<>();
}

}  // namespace pageferry::fence
