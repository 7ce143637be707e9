#include "vmm/qemu/disks/base_reader.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <poll.h>
#include <sys/inotify.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <thread>

#include "os/poll_until.h"
#include "os/wait.h"
#include "vmm/qemu/disks/image_digest.h"
#include "vmm/qemu/hooks/safety.h"

namespace pageferry::qemu {
namespace {

// Many VMs may boot on one base at once.
constexpr uint64_t kReadAtOnce = 32 * kMiB;
constexpr Duration kRestPerMiB = 30ms;
constexpr Duration kBetweenLooks = 250ms;
constexpr int kPatienceForEventsMs = 1000;
// Nothing ends the watch that a dry run has begun.
constexpr Duration kLongestRereading = 3600s;
// A write by AIO or through a mapping has no event of its own.
constexpr uint32_t kWriteEvents = IN_MODIFY | IN_CLOSE_WRITE;

bool is_on_a_network(const Fd& file) {
  constexpr uint32_t kGfs2 = 0x01161970, kGpfs = 0x47504653, kLustre = 0x0BD00BD0;
  constexpr uint32_t kTypes[] = {CEPH_SUPER_MAGIC,
                                 CIFS_SUPER_MAGIC,
                                 FUSE_SUPER_MAGIC,
                                 NFS_SUPER_MAGIC,
                                 OCFS2_SUPER_MAGIC,
                                 SMB2_SUPER_MAGIC,
                                 kGfs2,
                                 kGpfs,
                                 kLustre};
  struct statfs about{};
  return ::fstatfs(file.get(), &about) == 0 && std::ranges::count(kTypes, about.f_type) > 0;
}

// Elsewhere a store through a mapping changes the file's time once its page has been written back.
bool hides_stores(const Fd& file) {
  struct statfs about{};
  return ::fstatfs(file.get(), &about) == 0 && about.f_type == TMPFS_MAGIC;
}

std::string path_of(int descriptor) { return fmt::format("/proc/self/fd/{}", descriptor); }
std::string path_of(const Fd& file) { return path_of(file.get()); }

// A copy of QEMU's descriptor would keep QEMU's locks after that has closed its own.
Fd open_again(const Fd& file) {
  const std::string path = path_of(file);
  for (int caching : {O_DIRECT, 0}) {
    if (Fd again(::open(path.c_str(), O_RDONLY | O_CLOEXEC | caching)); again) return again;
  }
  return Fd(::fcntl(file.get(), F_DUPFD_CLOEXEC, 0));
}

enum class Writers { kNone, kSome, kUnknown };

// The kernel grants a read lease only if nobody has the file open or mapped for writing, and only
// to its owner. The lease ends with the descriptor. Until then a writer's open() sends a signal.
Writers find_writers(const Fd& file) {
  const Fd own(::open(path_of(file).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!own || ::fcntl(own.get(), F_SETSIG, SIGURG) != 0)  // QEMU ignores that one.
    return Writers::kUnknown;
  if (::fcntl(own.get(), F_SETLEASE, F_RDLCK) == 0) return Writers::kNone;
  return errno == EAGAIN ? Writers::kSome : Writers::kUnknown;
}

bool differ_only_in_time(FileVersion one, const FileVersion& other) {
  std::get<int64_t>(one) = std::get<int64_t>(other);
  return one == other;
}

}  // namespace

FileVersion version_of(const struct stat& file) {
  return {file.st_dev, file.st_ino, file.st_size,
          file.st_mtim.tv_sec * (1s / 1ns) + file.st_mtim.tv_nsec};
}

void BaseReader::Reading::tell(ImageTraits& image) const {
  image.is_being_read = is_under_way();
  image.data_digest = image.is_being_read ? 0 : digest.load();
}

std::shared_ptr<BaseReader::Reading> BaseReader::find(const std::string& name) {
  return readings_.with([&](auto& all) { return all[name]; });
}

std::shared_ptr<BaseReader::Reading> BaseReader::replace(const std::string& name,
                                                         const FileVersion& version) {
  auto reading = std::make_shared<Reading>();
  reading->version.store(version);
  readings_.with([&](auto& all) {
    if (auto earlier = std::exchange(all[name], reading)) earlier->has_ended = true;
  });
  return reading;
}

void BaseReader::begin(const block_layer::Image& image, const FileVersion& version) {
  auto known = find(image.traits.name);
  const bool is_known = known && known->version.load() == version;
  if (is_known && (!known->has_ended || known->digest != 0)) return;
  if (is_on_a_network(image.file)) return;
  auto reading = replace(image.traits.name, version);
  reading->follows_a_failure = is_known;
  Fd own = open_again(image.file);
  reading->descriptor = own.get();
  auto read = [this, reading, file = std::move(own), kind = image.kind] {
    uint64_t done = 0, next_rest = kReadAtOnce;
    Instant next_look = now() + kBetweenLooks;
    int qemus_descriptor = -1;
    reading->digest = digest_of_data(file, kind, [&](uint64_t bytes) {
      for (done += bytes; done >= next_rest && !reading->is_awaited; next_rest += kMiB)
        std::this_thread::sleep_for(kRestPerMiB);
      if (now() < next_look) return !reading->has_ended;
      next_look = now() + kBetweenLooks;
      if (is_open_in_qemu(file, qemus_descriptor)) return !reading->has_ended;
      reading->version.store({});  // If QEMU opens it again, that is no second try.
      return false;
    });
    reading->descriptor = -1;
    reading->has_ended = true;
  };
  if (!start_thread("pf-base", std::move(read))) reading->has_ended = true;
}

// It compares the links' texts, since a stat() of each descriptor could hang on dead storage.
bool BaseReader::is_open_in_qemu(const Fd& file, int& guess) {
  namespace fs = std::filesystem;
  std::error_code error;
  const fs::path target = fs::read_symlink(path_of(file), error);
  if (error) return true;
  auto is_qemus = [&](int descriptor) {
    std::error_code closed;
    auto reads_it = [&](const auto& each) {
      return each.second && each.second->descriptor == descriptor;
    };
    return fs::read_symlink(path_of(descriptor), closed) == target &&
           std::ranges::none_of(readings_.load(), reads_it);
  };
  if (is_qemus(guess)) return true;
  for (fs::directory_iterator at("/proc/self/fd", error), end; at != end; at.increment(error)) {
    guess = static_cast<int>(std::strtol(at->path().filename().c_str(), nullptr, 10));
    if (is_qemus(guess)) return true;
  }
  return bool{error};
}

void BaseReader::note(const std::string& name, const FileVersion& version, uint64_t digest) {
  auto reading = replace(name, version);
  reading->digest = digest;
  reading->has_ended = true;
}

void BaseReader::tell(ImageTraits& image, const FileVersion& version) {
  auto known = find(image.name);
  if (known && known->version.load() == version) known->tell(image);
}

void BaseReader::await(ImageTraits& image, Instant deadline) {
  if (!image.is_being_read) return;
  auto reading = find(image.name);
  reading->is_awaited = true;
  poll_until(deadline, 1ms, [&] { return reading->has_ended.load(); });
  reading->tell(image);
}

std::string BaseReader::hurry() {
  std::string unread;
  for (const auto& [name, reading] : readings_.load()) {
    if (!reading || !reading->is_under_way()) continue;
    reading->is_awaited = true;
    unread = name;
  }
  return unread;
}

void BaseReader::watch(const block_layer::Image& image) {
  if (is_on_a_network(image.file)) return;
  watches_.with([&](Watches& watches) {
    if (!watches.queue) {
      Fd queue(::inotify_init1(IN_CLOEXEC | IN_NONBLOCK));
      if (!queue) return;
      watches.queue = std::make_shared<Fd>(std::move(queue));
      // Without this thread, the reading begins only at the pause.
      std::ignore = start_thread("pf-watch", [this, queue = watches.queue] {
        for (pollfd events{queue->get(), POLLIN, 0}; reread_written(queue);) {
          std::this_thread::sleep_for(kBetweenLooks);
          ::poll(&events, 1, kPatienceForEventsMs);
        }
      });
    }
    watches.reread_until = now() + kLongestRereading;
    const int id = ::inotify_add_watch(watches.queue->get(), path_of(image.file).c_str(),
                                       kWriteEvents | IN_ATTRIB);
    Watch& known = watches.by_name[image.traits.name];
    struct stat file{};
    if (id == known.id || ::fstat(image.file.get(), &file) != 0) return;
    known = {.id = id, .version = version_of(file), .kind = image.kind};
    if (hides_stores(image.file)) forget(image.traits.name);  // A writer may have come and gone.
  });
}

void BaseReader::forget(const std::string& name) {
  if (auto known = find(name)) known->version.store({});
}

// A file that QEMU does not own would be read anew in every pause, and a large one never in time.
void BaseReader::forget_if_mapped(const block_layer::Image& image) {
  if (hides_stores(image.file) && find_writers(image.file) == Writers::kSome)
    forget(image.traits.name);
}

void BaseReader::stop_watching() { watches_.store({}); }

bool BaseReader::reread_written(const std::shared_ptr<Fd>& queue) {
  std::map<std::string, Watch> changed;
  const bool is_in_use = watches_.with([&](Watches& watches) {
    if (watches.queue != queue) return false;
    watches.read_events();
    for (const auto& [name, watch] : watches.by_name) {
      if (watch.events != 0 && now() < watches.reread_until) changed[name] = watch;
    }
    return true;
  });
  for (const auto& [name, watch] : changed) {
    const block_layer::Image image{.traits = {.name = name},
                                   .file = Fd(::open(name.c_str(), O_PATH | O_CLOEXEC)),
                                   .kind = watch.kind};
    struct stat file{};
    if (::fstat(image.file.get(), &file) != 0 || file.st_dev != std::get<0>(watch.version) ||
        file.st_ino != std::get<1>(watch.version))
      continue;
    follow(image, version_of(file));
    // A touch needs no new reading, unless follow() could not rule a writer out.
    if (auto known = find(name); known && known->version.load() == version_of(file)) continue;
    begin(image, version_of(file));
    hurry();
  }
  return is_in_use;
}

void BaseReader::Watches::read_events() {
  inotify_event event{};  // Those of a file have no name.
  while (::read(queue->get(), &event, sizeof event) == sizeof event) {
    const bool has_lost_some = (event.mask & IN_Q_OVERFLOW) != 0;
    for (auto& [_, watch] : by_name) {
      if (has_lost_some) watch.events |= IN_MODIFY;
      if (watch.id == event.wd) watch.events |= event.mask;
    }
  }
}

// A writer either still has the file open, or the kernel has reported its close before it grants a
// lease. So the events are read last.
void BaseReader::follow(const block_layer::Image& image, const FileVersion& version) {
  watches_.with([&](Watches& watches) {
    auto found = watches.by_name.find(image.traits.name);
    auto reading = find(image.traits.name);
    if (found == watches.by_name.end() || !reading) return;
    Watch& watch = found->second;
    const FileVersion before = std::exchange(watch.version, version);
    const bool may_be_touched = before != version && differ_only_in_time(before, version) &&
                                find_writers(image.file) == Writers::kNone;
    watches.read_events();
    // A touch is remembered, since it may have come after `version` was taken.
    const uint32_t events = std::exchange(watch.events, watch.events & IN_ATTRIB);
    reading->version.with([&](FileVersion& read) {
      if (read != before) return;
      if (may_be_touched && events == IN_ATTRIB) read = version;
      if ((events & kWriteEvents) != 0) read = {};
    });
  });
}

}  // namespace pageferry::qemu
