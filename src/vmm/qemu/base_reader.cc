#include "vmm/qemu/base_reader.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/inotify.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "os/wait.h"
#include "vmm/qemu/commands.h"
#include "vmm/qemu/image_digest.h"
#include "vmm/qemu/safety.h"

namespace pageferry::qemu {
namespace {

// Many VMs may boot on one base at once.
constexpr uint64_t kReadAtOnce = 32 * kMiB;
constexpr Duration kRestPerMiB = 30ms;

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

std::string path_of(const Fd& file) { return fmt::format("/proc/self/fd/{}", file.get()); }

// A copy of QEMU's descriptor would keep QEMU's locks after that has closed its own.
Fd open_again(const Fd& file) {
  const std::string path = path_of(file);
  for (int caching : {O_DIRECT, 0}) {
    if (Fd again(::open(path.c_str(), O_RDONLY | O_CLOEXEC | caching)); again) return again;
  }
  return Fd(::fcntl(file.get(), F_DUPFD_CLOEXEC, 0));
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
  auto read = [reading, file = open_again(image.file), kind = image.kind] {
    uint64_t done = 0, next_rest = kReadAtOnce;
    reading->digest = digest_of_data(file, kind, [&](uint64_t bytes) {
      for (done += bytes; done >= next_rest && !reading->is_awaited; next_rest += kMiB)
        std::this_thread::sleep_for(kRestPerMiB);
      return !reading->has_ended;
    });
    reading->has_ended = true;
  };
  if (!start_thread("pf-base", std::move(read))) reading->has_ended = true;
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
  while (!reading->has_ended && now() < deadline) std::this_thread::sleep_for(1ms);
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
    if (!watches.queue) watches.queue = Fd(::inotify_init1(IN_CLOEXEC | IN_NONBLOCK));
    const int id = ::inotify_add_watch(watches.queue.get(), path_of(image.file).c_str(),
                                       IN_MODIFY | IN_ATTRIB);
    Watch& known = watches.by_name[image.traits.name];
    struct stat file{};
    if (id != known.id && ::fstat(image.file.get(), &file) == 0) known = {id, version_of(file)};
  });
}

void BaseReader::stop_watching() { watches_.store({}); }

void BaseReader::Watches::read_events() {
  inotify_event event{};  // Those of a file have no name.
  while (::read(queue.get(), &event, sizeof event) == sizeof event) {
    const bool has_lost_some = (event.mask & IN_Q_OVERFLOW) != 0;
    for (auto& [_, watch] : by_name) {
      if (has_lost_some) watch.events |= IN_MODIFY;
      if (watch.id == event.wd) watch.events |= event.mask;
    }
  }
}

// A store through a mapping changes the time and has no event, so a touch has to be seen.
void BaseReader::follow(const std::string& name, const FileVersion& version) {
  watches_.with([&](Watches& watches) {
    auto watch = watches.by_name.find(name);
    auto reading = find(name);
    if (watch == watches.by_name.end() || !reading) return;
    watches.read_events();
    // A touch is remembered, since it may have come after `version` was taken.
    const uint32_t events = std::exchange(watch->second.events, watch->second.events & IN_ATTRIB);
    const FileVersion before = std::exchange(watch->second.version, version);
    FileVersion touched = before;
    std::get<int64_t>(touched) = std::get<int64_t>(version);
    reading->version.with([&](FileVersion& read) {
      if (read != before) return;
      if (events == IN_ATTRIB && touched == version && !may_have_written_a_base()) read = version;
      if ((events & IN_MODIFY) != 0) read = {};
    });
  });
}

}  // namespace pageferry::qemu
