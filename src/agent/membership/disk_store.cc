#include "agent/membership/disk_store.h"

#include "agent/host/state_file.h"
#include "base/units.h"
#include "daemon/log.h"

namespace pageferry {
namespace {

namespace fs = std::filesystem;

constexpr Duration kRetryInterval = 1s;

template <typename Message>
Message read_or_empty(const fs::path& file) {
  Message message;
  Result<> read = state_file::read(file, message);
  if (!read && read.error().kind != Error::Kind::kNotFound) {
    log::warn("record skipped", {{"file", file.native()}, {"error", read.error().message}});
  }
  return read ? message : Message();
}

}  // namespace

DiskStore::DiskStore(const fs::path& dir, std::string boot_id, std::function<void()> wake)
    : copy_file_(dir / "fleet.intent"),
      grant_file_(dir / "fleet.grant"),
      boot_id_(std::move(boot_id)),
      wake_(std::move(wake)),
      grant_(read_or_empty<v1::Grant>(grant_file_)),
      copy_(read_or_empty<v1::SealedIntent>(copy_file_)),
      writer_(std::bind_front(&DiskStore::write_copies, this)) {}

v1::SealedIntent DiskStore::copy() const {
  ScopedLock lock(mutex_);
  return copy_;
}

uint64_t DiskStore::copy_version() const {
  ScopedLock lock(mutex_);
  return copy_.version();
}

std::string DiskStore::problem() const {
  ScopedLock lock(mutex_);
  return problem_;
}

void DiskStore::keep_copy(v1::SealedIntent copy) {
  ScopedLock lock(mutex_);
  unwritten_ = std::move(copy);
  offered_.notify_one();
}

// A grant that cannot be erased comes back after a restart, which only keeps the host out.
void DiskStore::set_granted(bool granted, uint64_t number) {
  v1::Grant grant;
  if (granted) grant.set_boot_id(boot_id_);
  grant.set_number(number);
  grant_ = write(grant_file_, grant) ? grant : v1::Grant();
}

void DiskStore::write_copies(std::stop_token stop) {
  ScopedLock lock(mutex_);
  while (offered_.wait(lock, stop, [&]() PF_REQUIRES(mutex_) { return unwritten_.has_value(); }) &&
         !stop.stop_requested()) {
    v1::SealedIntent copy = *std::exchange(unwritten_, std::nullopt);
    lock.unlock();
    bool written = write(copy_file_, copy);
    lock.lock();
    if (written) {
      copy_ = std::move(copy);
    } else if (!unwritten_) {
      unwritten_ = std::move(copy);
    }
    wake_();
    if (!written) offered_.wait_for(lock, stop, kRetryInterval, [] { return false; });
  }
}

bool DiskStore::write(const fs::path& file, const google::protobuf::Message& message) {
  Result<> written = state_file::write(file, message);
  ScopedLock lock(mutex_);
  if (!written && problem_.empty()) {
    log::warn("cannot keep the fleet's state", {{"error", written.error().message}});
  }
  problem_ = written ? "" : written.error().message;
  return written.has_value();
}

}  // namespace pageferry
