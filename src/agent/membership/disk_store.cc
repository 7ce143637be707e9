#include "agent/membership/disk_store.h"

#include <sstream>

#include "agent/host/records/state_file.h"
#include "base/units.h"
#include "daemon/log.h"
#include "os/reboot_notice.h"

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

DiskStore::DiskStore(const fs::path& dir, fs::path vmm_socket, std::string boot_id,
                     std::function<void()> wake)
    : copy_file_(dir / "fleet.intent"),
      grant_file_(dir / "fleet.grant"),
      vmm_socket_(std::move(vmm_socket)),
      boot_id_(std::move(boot_id)),
      wake_(std::move(wake)),
      grant_(read_or_empty<v1::Grant>(grant_file_)),
      copy_(read_or_empty<v1::SealedIntent>(copy_file_)),
      writer_(std::bind_front(&DiskStore::write_copies, this)) {
  v1::Grant posted;
  uint64_t number = 0;
  if (const Lookup<std::string> notice = reboot_notice::read(vmm_socket_); notice.is_found())
    std::istringstream(*notice) >> *posted.mutable_boot_id() >> number;
  posted.set_number(number);
  if (posted.boot_id() == boot_id_ && (!granted() || number > grant_.number())) grant_ = posted;
  // A grant that is on the disk stands, even if it cannot be posted.
  post(grant_);
}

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
  if (!granted) post(grant);
  bool is_kept = write(grant_file_, grant) && post(grant);
  // An earlier one may have been told, so it stays until it is given back.
  if (is_kept || !granted) grant_ = grant;
}

bool DiskStore::post(const v1::Grant& grant) {
  bool is_held = grant.boot_id() == boot_id_;
  Result<> posted = reboot_notice::post(
      vmm_socket_, is_held ? fmt::format("{} {}", boot_id_, grant.number()) : "");
  return posted || note_attempt(posted);
}

// Its volume may be mounted late, and a planner that lacks witnesses sends no other.
void DiskStore::look_for_a_copy(const std::stop_token& stop) {
  ScopedLock lock(mutex_);
  auto is_offered = [&]() PF_REQUIRES(mutex_) { return unwritten_.has_value(); };
  while (copy_.version() == 0 && !offered_.wait_for(lock, stop, kRetryInterval, is_offered) &&
         !stop.stop_requested()) {
    v1::SealedIntent found;
    lock.unlock();
    bool is_there = state_file::read(copy_file_, found).has_value();
    lock.lock();
    if (is_there) copy_ = std::move(found);
  }
}

void DiskStore::write_copies(std::stop_token stop) {
  look_for_a_copy(stop);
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
  return note_attempt(state_file::write(file, message));
}

bool DiskStore::note_attempt(const Result<>& written) {
  ScopedLock lock(mutex_);
  if (!written && problem_.empty()) {
    log::warn("cannot keep the fleet's state", {{"error", written.error().message}});
  }
  problem_ = written ? "" : written.error().message;
  return written.has_value();
}

}  // namespace pageferry
