#include "vmm/fence/rbd_mark.h"

#include <cstring>
#include <thread>
#include <type_traits>
#include <utility>

#include "os/wait.h"

namespace pageferry::fence {
namespace {

using Presence = RbdHeader::Presence;

// An administrator may have made the lease longer than this.
constexpr Duration kPatienceForLease = 100s;

template <typename Record>
std::string bytes_of(const Record& record) {
  static_assert(std::has_unique_object_representations_v<Record> && sizeof record == 912);
  return {reinterpret_cast<const char*>(&record), sizeof record};
}

}  // namespace

RbdMark::RbdMark(Kind kind, std::string path, uint32_t vm, FindHeader find,
                 Duration patience_for_lock)
    : MarkStore(kind, std::move(path)),
      vm_(vm),
      key_(key_of(vm)),
      find_(std::move(find)),
      patience_for_lock_(patience_for_lock) {}

std::string RbdMark::key_of(uint32_t vm) { return fmt::format("pageferry.fence.{:08x}", vm); }

uint64_t RbdMark::identity() const {
  const Result<std::shared_ptr<RbdHeader>> header = find_();
  return header ? (*header)->identity() : 0;
}

RbdMark::Record RbdMark::record() const {
  Record found;
  if (value_.size() < sizeof found) return found;
  std::memcpy(&found, value_.data(), sizeof found);
  found.mark = Mark::parse(found.mark.bytes());
  found.holder.address.back() = '\0';
  return found;
}

// A holder that was only cut off keeps its lock, unless the VM has run here meanwhile.
RbdMark::Record RbdMark::without_own_lock(Record record) const {
  if (record.holder.id == own_.id) record.holder = lapsed_;
  return record;
}

Result<> RbdMark::refresh() {
  is_value_known_ = false;
  header_ = PF_TRY(find_());
  own_ = header_->own_client();
  value_ = PF_TRY(header_->get(key_));
  is_value_known_ = true;
  return {};
}

// Returns false if another has changed the record since it was read.
Result<bool> RbdMark::replace(const Record& record) {
  std::string value = bytes_of(record);
  is_value_known_ = false;
  if (!PF_TRY(header_->replace(key_, value_, value))) return false;
  value_ = std::move(value);
  is_value_known_ = true;
  // Or the next boot would take this client for one that has died.
  header_->replace_at_close(key_, value_, bytes_of(without_own_lock(record)));
  return true;
}

Result<> RbdMark::change(const std::function<Record(Record)>& how) {
  for (;;) {
    if (!is_value_known_) PF_TRY(refresh());
    const Record changed = how(record());
    if (bytes_of(changed) == bytes_of(record()) || PF_TRY(replace(changed))) return {};
  }
}

Result<bool> RbdMark::is_alive(uint64_t client) {
  for (const Instant deadline = now() + kPatienceForLease; now() < deadline;) {
    const Presence presence = PF_TRY(header_->call(client));
    if (presence != Presence::kSilent) return presence == Presence::kAnswers;
  }
  return true;
}

// If it is not, the record was read after its holder was found to be gone.
Result<bool> RbdMark::is_held_by_another() {
  for (const Instant deadline = now() + patience_for_lock_;;) {
    const RbdHeader::Client holder = record().holder;
    if (holder.id == 0 || holder.id == own_.id) return false;
    if (holder.id != lapsed_.id && now() < deadline) {
      std::this_thread::sleep_for(1ms);
      PF_TRY(refresh());
      continue;
    }
    const bool lives = PF_TRY(is_alive(holder.id));
    lapsed_ = lives ? RbdHeader::Client() : holder;
    PF_TRY(refresh());
    if (record().holder.id == holder.id) return lives;
  }
}

Result<MarkStore::Look> RbdMark::look(uint32_t /*vm*/) {
  PF_TRY(refresh());
  const bool is_held = kind() != Kind::kBackingImage && PF_TRY(is_held_by_another());
  return Look{record().mark, is_held ? Holder::kAnotherVmm : Holder::kNobody, true};
}

// The first try goes by the record as it was last seen, which saves the blackout a round trip.
Result<> RbdMark::lock(uint32_t /*vm*/, bool /*beside_a_reader*/) {
  has_just_locked_ = false;
  if (is_locked_ && is_value_known_ && record().holder.id == own_.id) return {};
  is_locked_ = false;
  if (record().holder.id != 0 || find_().value_or(nullptr) != header_) is_value_known_ = false;
  for (;;) {
    if (!is_value_known_) PF_TRY(refresh());
    if (PF_TRY(is_held_by_another())) return fail(Error::Kind::kRefused, "{} is locked", path());
    Record locked = record();
    if (locked.holder.id != own_.id && locked.holder.id != lapsed_.id) lapsed_ = {};
    locked.holder = own_;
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

// If this fails, the next call tries again.
void RbdMark::unlock() {
  is_locked_ = false;
  if (header_) std::ignore = change([this](Record record) { return without_own_lock(record); });
}

void RbdMark::reserve(uint32_t /*vm*/) {
  std::ignore = change([this](Record record) {
    record.reserver = own_.id;
    return record;
  });
}

void RbdMark::end_reservation() {
  if (!header_ || record().reserver != own_.id) return;
  std::ignore = change([this](Record record) {
    if (record.reserver == own_.id) record.reserver = 0;
    return record;
  });
}

bool RbdMark::is_reserved(uint32_t /*vm*/) {
  const uint64_t reserver = record().reserver;
  return reserver != 0 && reserver != own_.id && is_alive(reserver).value_or(true);
}

// Taking the lock has shown that writes work. Another copy may reserve the image at any time.
Result<> RbdMark::write(const Mark& mark) {
  const Mark found = record().mark;
  if (std::exchange(has_just_locked_, false) && mark == found) return {};
  PF_TRY(locking_);
  for (Record next = record(); next.holder.id == own_.id && next.mark == found; next = record()) {
    next.mark = mark;
    // The source's own end to its reservation would outdate what replace_at_close() expects.
    const bool ends_pause = found.find_pause(vm_) != nullptr && mark.find_pause(vm_) == nullptr;
    if (ends_pause && next.reserver != own_.id) next.reserver = 0;
    if (PF_TRY(replace(next))) return {};
    PF_TRY(refresh());
  }
  return fail(Error::Kind::kPending, "the lock on {} was lost while its mark was changed", path());
}

// Without the right to blocklist, that holder still stops its guest once it reads the mark.
Result<> RbdMark::flush() {
  if (lapsed_.id == 0) return {};
  Result<> listed = header_->blocklist(lapsed_);
  if (!listed && listed.error().kind == Error::Kind::kFailed) return listed;
  lapsed_ = {};
  header_->replace_at_close(key_, value_, bytes_of(without_own_lock(record())));
  return {};
}

}  // namespace pageferry::fence
