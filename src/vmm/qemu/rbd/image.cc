#include "vmm/qemu/rbd/image.h"

#include <dlfcn.h>
#include <rbd/librbd.h>

#include <algorithm>
#include <cstring>
#include <span>
#include <system_error>
#include <utility>

#include "vmm/qemu/rbd/paths.h"

namespace pageferry::qemu {
namespace {

constexpr int kBlocklisted = -ESHUTDOWN;
constexpr uint64_t kPatienceForAnswerMs = 1000;
using Name = std::array<char, 4096>;

}  // namespace

// QEMU loads its RBD driver late, and with symbols that only that driver sees.
void* find_in_librbd(const char* name) {
  void* library = ::dlopen("librbd.so.1", RTLD_LAZY | RTLD_NOLOAD);
  return library != nullptr ? ::dlsym(library, name) : nullptr;
}

struct RbdImage::Library {
  const char* missing = nullptr;

  void* find(const char* name) {
    void* found = find_in_librbd(name);
    if (found == nullptr) missing = name;
    return found;
  }

// NOLINTNEXTLINE(bugprone-macro-parentheses): it declares a member.
#define PF_FUNCTION(name) decltype(&::name) name = reinterpret_cast<decltype(&::name)>(find(#name))
  PF_FUNCTION(rados_blocklist_add);
  PF_FUNCTION(rados_buffer_free);
  PF_FUNCTION(rados_connect);
  PF_FUNCTION(rados_create_read_op);
  PF_FUNCTION(rados_create_with_context);
  PF_FUNCTION(rados_create_write_op);
  PF_FUNCTION(rados_decode_notify_response);
  PF_FUNCTION(rados_free_notify_response);
  PF_FUNCTION(rados_get_instance_id);
  PF_FUNCTION(rados_getaddrs);
  PF_FUNCTION(rados_ioctx_cct);
  PF_FUNCTION(rados_ioctx_create2);
  PF_FUNCTION(rados_ioctx_destroy);
  PF_FUNCTION(rados_ioctx_get_cluster);
  PF_FUNCTION(rados_ioctx_get_id);
  PF_FUNCTION(rados_ioctx_get_namespace);
  PF_FUNCTION(rados_ioctx_get_pool_name);
  PF_FUNCTION(rados_ioctx_set_namespace);
  PF_FUNCTION(rados_notify2);
  PF_FUNCTION(rados_omap_get_end);
  PF_FUNCTION(rados_omap_get_next2);
  PF_FUNCTION(rados_read_op_omap_get_vals_by_keys);
  PF_FUNCTION(rados_read_op_operate);
  PF_FUNCTION(rados_release_read_op);
  PF_FUNCTION(rados_release_write_op);
  PF_FUNCTION(rados_shutdown);
  PF_FUNCTION(rados_wait_for_latest_osdmap);
  PF_FUNCTION(rados_write_op_assert_exists);
  PF_FUNCTION(rados_write_op_omap_cmp);
  PF_FUNCTION(rados_write_op_omap_set);
  PF_FUNCTION(rados_write_op_operate);
  PF_FUNCTION(rbd_get_id);
  PF_FUNCTION(rbd_get_name);
  PF_FUNCTION(rbd_read);
#undef PF_FUNCTION
};

RbdImage::RbdImage(void* pool, void* image)
    : library_(std::make_unique<Library>()), image_(image), pool_(pool) {
  usable_ = identify(pool, image);
}

RbdImage::~RbdImage() = default;

Result<> RbdImage::identify(void* pool, void* image) {
  constexpr auto kKeepsNoMark = Error::Kind::kNotFound;
  const Library& ceph = *library_;
  if (ceph.missing != nullptr)
    return fail(kKeepsNoMark, "this Ceph library has no {}. Install Ceph 16 or later",
                ceph.missing);
  Name pool_name{}, space{}, name{}, id{};
  size_t room = name.size();
  ceph.rados_ioctx_get_pool_name(pool, pool_name.data(), pool_name.size());
  ceph.rados_ioctx_get_namespace(pool, space.data(), space.size());
  ceph.rbd_get_name(image, name.data(), &room);
  space_ = space.data();
  path_ = rbd_path(pool_name.data(), space_, name.data());
  if (ceph.rbd_get_id(image, id.data(), id.size()) < 0)
    return fail(kKeepsNoMark, "{} has RBD's format 1, which can keep no mark", path_);
  header_ = fmt::format("rbd_header.{}", id.data());

  rados_t cluster = ceph.rados_ioctx_get_cluster(pool);
  client_.id = ceph.rados_get_instance_id(cluster);
  if (char* address = nullptr; ceph.rados_getaddrs(cluster, &address) == 0 && address != nullptr) {
    std::string_view(address).copy(client_.address.data(), client_.address.size() - 1);
    ceph.rados_buffer_free(address);
  }
  return {};
}

uint64_t RbdImage::identity() const { return std::hash<std::string>()(header_) | 1; }

// Ceph blocklists QEMU's client when another takes over the image. The guest's disk then stays
// dead, but only the mark tells whether the VM runs elsewhere, or may be moved to mend its disk.
int RbdImage::reconnect() {
  const Library& ceph = *library_;
  rados_t cluster = nullptr;
  rados_ioctx_t pool = nullptr;
  int status = ceph.rados_create_with_context(&cluster, ceph.rados_ioctx_cct(pool_));
  if (status < 0) return status;
  status = ceph.rados_connect(cluster);
  if (status == 0)
    status = ceph.rados_ioctx_create2(cluster, ceph.rados_ioctx_get_id(pool_), &pool);
  if (status < 0) {
    ceph.rados_shutdown(cluster);
    return status;
  }
  ceph.rados_ioctx_set_namespace(pool, space_.c_str());
  own_cluster_ = cluster;
  pool_ = pool;
  return 0;
}

Result<> RbdImage::use(const char* step, const std::function<int(void* pool)>& operation) {
  ScopedLock lock(mutex_);
  if (pool_ == nullptr) return fail(Error::Kind::kNotFound, "QEMU has closed {}", path_);
  int status = operation(pool_);
  if (status == kBlocklisted && own_cluster_ == nullptr && reconnect() == 0)
    status = operation(pool_);
  if (status >= 0) return {};
  return fail(fence::kind_of_storage_error(-status), "{} {}: {}", step, path_,
              status == kBlocklisted ? "Ceph has blocklisted this host"
                                     : std::generic_category().message(-status));
}

bool RbdImage::is_readable() const {
  std::array<char, 512> sector;
  return library_->rbd_read(image_, 0, sector.size(), sector.data()) > 0;
}

void RbdImage::close() {
  ScopedLock lock(mutex_);
  const auto [key, before, after] = std::exchange(at_close_, {});
  lock.unlock();
  if (before != after) std::ignore = replace(key, before, after);
  lock.lock();
  if (own_cluster_ != nullptr) {
    library_->rados_ioctx_destroy(pool_);
    library_->rados_shutdown(std::exchange(own_cluster_, nullptr));
  }
  pool_ = nullptr;
}

void RbdImage::replace_at_close(std::string key, std::string before, std::string after) {
  ScopedLock lock(mutex_);
  at_close_ = {std::move(key), std::move(before), std::move(after)};
}

Result<std::string> RbdImage::get(const std::string& key) {
  const Library& ceph = *library_;
  std::string found;
  PF_TRY(use("reading the mark of", [&](void* pool) {
    const std::unique_ptr<void, decltype(ceph.rados_release_read_op)> read(
        ceph.rados_create_read_op(), ceph.rados_release_read_op);
    const char* name = key.c_str();
    rados_omap_iter_t values = nullptr;
    ceph.rados_read_op_omap_get_vals_by_keys(read.get(), &name, 1, &values, nullptr);
    const std::unique_ptr<void, decltype(ceph.rados_omap_get_end)> end(values,
                                                                       ceph.rados_omap_get_end);
    int status = ceph.rados_read_op_operate(read.get(), pool, header_.c_str(), 0);
    char* value = nullptr;
    size_t size = 0;
    if (status >= 0) status = ceph.rados_omap_get_next2(values, nullptr, &value, nullptr, &size);
    if (value != nullptr) found.assign(value, size);
    return status;
  }));
  return found;
}

// Without the flag, a write to a pool that is full waits for room.
Result<bool> RbdImage::replace(const std::string& key, const std::string& before,
                               const std::string& after) {
  const Library& ceph = *library_;
  bool had_changed = false;
  PF_TRY(use("writing the mark of", [&](void* pool) {
    rados_write_op_t write = ceph.rados_create_write_op();
    const char* name = key.c_str();
    const char* value = after.data();
    const size_t size = after.size();
    ceph.rados_write_op_assert_exists(write);
    ceph.rados_write_op_omap_cmp(write, name, LIBRADOS_CMPXATTR_OP_EQ, before.data(), before.size(),
                                 nullptr);
    ceph.rados_write_op_omap_set(write, &name, &value, &size, 1);
    const int status = ceph.rados_write_op_operate(write, pool, header_.c_str(), nullptr,
                                                   LIBRADOS_OPERATION_FULL_TRY);
    ceph.rados_release_write_op(write);
    had_changed = status == -ECANCELED;
    return had_changed ? 0 : status;
  }));
  return !had_changed;
}

// librbd takes an empty notification for a change of the header, and answers it from its own
// thread. Only a list of all watchers proves that the client is not among them.
Result<RbdImage::Presence> RbdImage::call(uint64_t client) {
  const Library& ceph = *library_;
  Presence presence = Presence::kGone;
  Result<> called = use("asking who has locked", [&](void* pool) {
    char* reply = nullptr;
    size_t size = 0;
    const int status =
        ceph.rados_notify2(pool, header_.c_str(), nullptr, 0, kPatienceForAnswerMs, &reply, &size);
    const std::unique_ptr<char, decltype(ceph.rados_buffer_free)> end(reply,
                                                                      ceph.rados_buffer_free);
    if (status < 0 && status != -ETIMEDOUT) return status;
    notify_ack_t* answers = nullptr;
    notify_timeout_t* silences = nullptr;
    size_t answered = 0, silent = 0;
    if (size == 0 ||
        ceph.rados_decode_notify_response(reply, size, &answers, &answered, &silences, &silent) < 0)
      return -ETIMEDOUT;
    auto is_it = [client](const auto& watcher) { return watcher.notifier_id == client; };
    if (std::ranges::any_of(std::span(silences, silent), is_it)) presence = Presence::kSilent;
    if (std::ranges::any_of(std::span(answers, answered), is_it)) presence = Presence::kAnswers;
    ceph.rados_free_notify_response(answers, answered, silences);
    return 0;
  });
  if (!called) return fail("{}", called.error().message);
  return presence;
}

// QEMU's later writes carry the epoch of the new map, so each OSD has that before it takes one.
Result<> RbdImage::blocklist(const Client& client) {
  const Library& ceph = *library_;
  return use("blocklisting the last holder of", [&](void* pool) {
    rados_t cluster = ceph.rados_ioctx_get_cluster(pool);
    auto address = client.address;
    const int status = ceph.rados_blocklist_add(cluster, address.data(), 0);
    return status < 0 ? status : ceph.rados_wait_for_latest_osdmap(cluster);
  });
}

}  // namespace pageferry::qemu
