#include "vmm/qemu/rbd/image.h"

#include <dlfcn.h>
#include <rbd/librbd.h>

#include <algorithm>
#include <cstring>
#include <ctime>
#include <optional>
#include <span>
#include <system_error>
#include <utility>
#include <vector>

#include "vmm/fence/digest.h"
#include "vmm/qemu/hooks/safety.h"
#include "vmm/qemu/rbd/paths.h"

namespace pageferry::qemu {
namespace {

using fence::RbdClient;
using fence::RbdStrings;

constexpr int kBlocklisted = -ESHUTDOWN;
constexpr uint64_t kPatienceForAnswerMs = 1000;
// Ceph's default is an hour, and a host that is cut off keeps its writes queued for any time.
constexpr Duration kBlocklistLasts = std::chrono::years(10);
using Name = std::array<char, 4096>;

// How much longer that address is on a list of lines like
// "10.0.0.1:0/77 2030-03-13T04:26:09.530522+0000". Ceph drops an entry some seconds after its end.
std::optional<Duration> find_entry(const std::string& list, const char* address) {
  const std::string lines = "\n" + list, start = fmt::format("\n{} ", address);
  const size_t at = lines.find(start);
  if (at == std::string::npos) return {};
  std::tm end{};
  const char* fraction = ::strptime(&lines[at + start.size()], "%Y-%m-%dT%H:%M:%S", &end);
  if (fraction == nullptr ||
      ::strptime(fraction + std::strspn(fraction, ".0123456789"), "%z", &end) == nullptr)
    return 0s;
  const std::chrono::seconds east(end.tm_gmtoff);
  return std::chrono::system_clock::from_time_t(::timegm(&end)) - east -
         std::chrono::system_clock::now();
}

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
  PF_FUNCTION(rados_cluster_fsid);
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
  PF_FUNCTION(rados_mon_command);
  PF_FUNCTION(rados_notify2);
  PF_FUNCTION(rados_notify_ack);
  PF_FUNCTION(rados_omap_get_end);
  PF_FUNCTION(rados_omap_get_next2);
  PF_FUNCTION(rados_read_op_omap_get_vals_by_keys);
  PF_FUNCTION(rados_read_op_operate);
  PF_FUNCTION(rados_release_read_op);
  PF_FUNCTION(rados_release_write_op);
  PF_FUNCTION(rados_shutdown);
  PF_FUNCTION(rados_stat);
  PF_FUNCTION(rados_unwatch2);
  PF_FUNCTION(rados_wait_for_latest_osdmap);
  PF_FUNCTION(rados_watch2);
  PF_FUNCTION(rados_watch_flush);
  PF_FUNCTION(rados_write_op_assert_exists);
  PF_FUNCTION(rados_write_op_omap_cmp);
  PF_FUNCTION(rados_write_op_omap_rm_keys);
  PF_FUNCTION(rados_write_op_omap_set);
  PF_FUNCTION(rados_write_op_operate);
  PF_FUNCTION(rbd_get_block_name_prefix);
  PF_FUNCTION(rbd_get_data_pool_id);
  PF_FUNCTION(rbd_get_id);
  PF_FUNCTION(rbd_get_name);
  PF_FUNCTION(rbd_watchers_list);
  PF_FUNCTION(rbd_watchers_list_cleanup);
#undef PF_FUNCTION
};

RbdImage::RbdImage(void* pool, void* image)
    : library_(std::make_unique<Library>()), qemus_pool_(pool), image_(image), pool_(pool) {
  usable_ = identify();
}

RbdImage::~RbdImage() = default;

Result<> RbdImage::identify() {
  constexpr auto kKeepsNoMark = Error::Kind::kNotFound;
  const Library& ceph = *library_;
  if (ceph.missing != nullptr)
    return fail(kKeepsNoMark, "this Ceph library has no {}. Install Ceph 16 or later",
                ceph.missing);
  Name pool_name{}, space{}, name{}, id{};
  size_t room = name.size();
  ceph.rados_ioctx_get_pool_name(qemus_pool_, pool_name.data(), pool_name.size());
  ceph.rados_ioctx_get_namespace(qemus_pool_, space.data(), space.size());
  ceph.rbd_get_name(image_, name.data(), &room);
  space_ = space.data();
  path_ = rbd_path(pool_name.data(), space_, name.data());
  if (ceph.rbd_get_id(image_, id.data(), id.size()) < 0)
    return fail(kKeepsNoMark, "{} has RBD's format 1, which can keep no mark", path_);
  header_ = fmt::format("rbd_header.{}", id.data());

  rados_t cluster = ceph.rados_ioctx_get_cluster(qemus_pool_);
  Name cluster_id{};
  ceph.rados_cluster_fsid(cluster, cluster_id.data(), cluster_id.size());
  const std::string origin = fmt::format("{}/{}/{}/{}", cluster_id.data(),
                                         ceph.rados_ioctx_get_id(qemus_pool_), space_, header_);
  origin_ = fence::digest_of(std::as_bytes(std::span(origin)));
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
  std::scoped_lock lock(mutex_);
  if (pool_ == nullptr) return fail(Error::Kind::kNotFound, "QEMU has closed {}", path_);
  int status = operation(pool_);
  if (status == kBlocklisted && own_cluster_ == nullptr && reconnect() == 0)
    status = operation(pool_);
  if (status >= 0) return {};
  return fail(fence::kind_of_storage_error(-status), "{} {}: {}", step, path_,
              status == kBlocklisted ? "Ceph has blocklisted this host"
                                     : std::generic_category().message(-status));
}

// A read through librbd takes RBD's exclusive lock if the image has a journal or copies on reads.
// The source's next write would then wait for this QEMU, for a whole lease if it has died.
bool RbdImage::is_readable() const {
  const Library& ceph = *library_;
  Name prefix{};
  rados_ioctx_t data = nullptr;
  if (ceph.missing != nullptr ||
      ceph.rbd_get_block_name_prefix(image_, prefix.data(), prefix.size()) < 0 ||
      ceph.rados_ioctx_create2(ceph.rados_ioctx_get_cluster(qemus_pool_),
                               ceph.rbd_get_data_pool_id(image_), &data) < 0)
    return false;
  const std::unique_ptr<void, decltype(ceph.rados_ioctx_destroy)> end(data,
                                                                      ceph.rados_ioctx_destroy);
  ceph.rados_ioctx_set_namespace(data, space_.c_str());
  const std::string first = fmt::format("{}.{:016x}", prefix.data(), 0);
  const int status = ceph.rados_stat(data, first.c_str(), nullptr, nullptr);
  return status == 0 || status == -ENOENT;
}

void RbdImage::close() {
  std::scoped_lock lock(mutex_);
  for (const auto& [_, step] : std::exchange(at_close_, {})) step(*this);
  stop_watching();
  if (own_cluster_ != nullptr) {
    library_->rados_ioctx_destroy(pool_);
    library_->rados_shutdown(std::exchange(own_cluster_, nullptr));
  }
  pool_ = nullptr;
}

void RbdImage::call_at_close(const std::string& key, std::function<void(RbdHeader&)> step) {
  std::scoped_lock lock(mutex_);
  at_close_[key] = std::move(step);
}

Result<RbdStrings> RbdImage::get(const RbdStrings& keys) {
  const Library& ceph = *library_;
  RbdStrings found;
  PF_TRY(use("reading the mark of", [&](void* pool) {
    const std::unique_ptr<void, decltype(ceph.rados_release_read_op)> read(
        ceph.rados_create_read_op(), ceph.rados_release_read_op);
    const std::array names{keys.mark.c_str(), keys.clients.c_str()};
    rados_omap_iter_t values = nullptr;
    ceph.rados_read_op_omap_get_vals_by_keys(read.get(), names.data(), names.size(), &values,
                                             nullptr);
    const std::unique_ptr<void, decltype(ceph.rados_omap_get_end)> end(values,
                                                                       ceph.rados_omap_get_end);
    int status = ceph.rados_read_op_operate(read.get(), pool, header_.c_str(), 0);
    while (status >= 0) {
      char *key = nullptr, *value = nullptr;
      size_t size = 0;
      status = ceph.rados_omap_get_next2(values, &key, &value, nullptr, &size);
      if (key == nullptr) break;
      if (size > 0) (key == keys.mark ? found.mark : found.clients).assign(value, size);
    }
    return status;
  }));
  return found;
}

// Without the flag, a write to a pool that is full waits for room.
Result<bool> RbdImage::replace(const RbdStrings& keys, const RbdStrings& before,
                               const RbdStrings& after) {
  const Library& ceph = *library_;
  bool had_changed = false;
  PF_TRY(use("writing the mark of", [&](void* pool) {
    rados_write_op_t write = ceph.rados_create_write_op();
    const std::array names{keys.mark.c_str(), keys.clients.c_str()};
    const std::array values{after.mark.data(), after.clients.data()};
    const std::array sizes{after.mark.size(), after.clients.size()};
    ceph.rados_write_op_assert_exists(write);
    for (const auto part : {&RbdStrings::mark, &RbdStrings::clients}) {
      ceph.rados_write_op_omap_cmp(write, (keys.*part).c_str(), LIBRADOS_CMPXATTR_OP_EQ,
                                   (before.*part).data(), (before.*part).size(), nullptr);
    }
    if (after == RbdStrings()) {
      ceph.rados_write_op_omap_rm_keys(write, names.data(), names.size());
    } else {
      ceph.rados_write_op_omap_set(write, names.data(), values.data(), sizes.data(), names.size());
    }
    const int status = ceph.rados_write_op_operate(write, pool, header_.c_str(), nullptr,
                                                   LIBRADOS_OPERATION_FULL_TRY);
    ceph.rados_release_write_op(write);
    had_changed = status == -ECANCELED;
    return had_changed ? 0 : status;
  }));
  return !had_changed;
}

// librbd never watches again once it has been blocklisted, although its writes work when that is
// lifted. So QEMU's client gets a watch of ours, for as long as it has no other.
Result<std::set<uint64_t>> RbdImage::keep_watching() {
  const Library& ceph = *library_;
  std::set<uint64_t> ids;
  PF_TRY(use("watching", [&](void* /*pool*/) {
    std::vector<rbd_image_watcher_t> watchers(8);
    size_t count = watchers.size();
    int status = 0;
    while ((status = ceph.rbd_watchers_list(image_, watchers.data(), &count)) == -ERANGE)
      watchers.resize(count);
    if (status < 0) return status;
    const auto own = std::ranges::count(std::span(watchers).first(count),
                                        static_cast<int64_t>(client_.id), &rbd_image_watcher_t::id);
    for (size_t at = 0; at < count; ++at) ids.insert(watchers[at].id);
    ceph.rbd_watchers_list_cleanup(watchers.data(), count);
    if (own != 1) stop_watching();
    return own == 0 ? watch() : 0;
  }));
  return ids;
}

int RbdImage::watch() {
  auto answer = [](void* context, uint64_t notification, uint64_t watch, uint64_t, void*, size_t) {
    const auto& self = *static_cast<const RbdImage*>(context);
    self.library_->rados_notify_ack(self.qemus_pool_, self.header_.c_str(), notification, watch,
                                    nullptr, 0);
  };
  const int status = library_->rados_watch2(
      qemus_pool_, header_.c_str(), &own_watch_, answer, [](void*, uint64_t, int) {}, this);
  if (status < 0) own_watch_ = 0;
  return status;
}

void RbdImage::stop_watching() {
  if (own_watch_ == 0) return;
  library_->rados_unwatch2(qemus_pool_, std::exchange(own_watch_, 0));
  library_->rados_watch_flush(library_->rados_ioctx_get_cluster(qemus_pool_));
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
Result<Duration> RbdImage::blocklist(const RbdClient& client) {
  const Library& ceph = *library_;
  Duration lasts = kBlocklistLasts;
  const std::string step =
      fmt::format("blocklisting {}, a former writer of", client.address.data());
  Result<> listed = use(step.c_str(), [&](void* /*pool*/) {
    rados_t cluster = ceph.rados_ioctx_get_cluster(qemus_pool_);
    auto address = client.address;
    int status = 0;
    if (const std::optional<Duration> rest = find_entry(list_blocklist(cluster), address.data())) {
      lasts = *rest;
    } else {
      status = ceph.rados_blocklist_add(cluster, address.data(), kBlocklistLasts / 1s);
    }
    return status < 0 ? status : ceph.rados_wait_for_latest_osdmap(cluster);
  });
  if (listed) return lasts;
  if (listed.error().kind == Error::Kind::kInvalid) {
    listed.error().message += ". Its writes may still land. Give this user mon 'profile rbd'";
    say(listed.error().message);
  }
  return std::unexpected(listed.error());
}

// It is empty if Ceph does not tell, and to add an entry again does no harm.
std::string RbdImage::list_blocklist(void* cluster) const {
  const Library& ceph = *library_;
  const char* command = R"({"prefix": "osd blocklist ls"})";
  char* text = nullptr;
  size_t size = 0;
  ceph.rados_mon_command(cluster, &command, 1, nullptr, 0, &text, &size, nullptr, nullptr);
  const std::unique_ptr<char, decltype(ceph.rados_buffer_free)> end(text, ceph.rados_buffer_free);
  return text != nullptr ? std::string(text, size) : "";
}

}  // namespace pageferry::qemu
