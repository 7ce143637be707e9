#include "vmm/qemu/base_reader.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/statfs.h>

#include <algorithm>
#include <thread>

#include "os/wait.h"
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

// A copy of QEMU's descriptor would keep QEMU's locks after that has closed its own.
Fd open_again(const Fd& file) {
  const std::string path = fmt::format("/proc/self/fd/{}", file.get());
  for (int caching : {O_DIRECT, 0}) {
    if (Fd again(::open(path.c_str(), O_RDONLY | O_CLOEXEC | caching)); again) return again;
  }
  return Fd(::fcntl(file.get(), F_DUPFD_CLOEXEC, 0));
}

}  // namespace

void BaseReader::Reading::await(Instant deadline) {
  is_awaited = true;
  while (!has_ended && now() < deadline) std::this_thread::sleep_for(1ms);
}

void BaseReader::Reading::tell(ImageTraits& image) const {
  image.is_being_read = !has_ended && !follows_a_failure;
  image.data_digest = image.is_being_read ? 0 : digest.load();
}

std::shared_ptr<BaseReader::Reading> BaseReader::find(const std::string& name) {
  return readings_.with([&](auto& all) { return all[name]; });
}

std::shared_ptr<BaseReader::Reading> BaseReader::replace(const std::string& name,
                                                         const FileVersion& version) {
  auto reading = std::make_shared<Reading>(version);
  readings_.with([&](auto& all) {
    auto earlier = std::exchange(all[name], reading);
    if (!earlier) return;
    earlier->has_ended = true;
    FileVersion touched = earlier->version;
    std::get<int64_t>(touched) = std::get<int64_t>(version);
    const uint64_t digest = earlier->digest;
    if (touched != version) return;
    reading->earlier_digest = digest != 0 ? digest : earlier->earlier_digest;
    reading->earlier_samples = digest != 0 ? earlier->samples.load() : earlier->earlier_samples;
  });
  return reading;
}

void BaseReader::begin(const block_layer::Image& image, const FileVersion& version) {
  auto known = find(image.traits.name);
  if (known && known->version == version && (!known->has_ended || known->digest != 0)) return;
  if (is_on_a_network(image.file)) return;
  auto reading = replace(image.traits.name, version);
  reading->follows_a_failure = known && known->version == version;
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
  if (!known || known->version != version) return;
  if (image.digest != 0) known->samples = image.digest;
  known->tell(image);
}

void BaseReader::recall(ImageTraits& image) {
  auto reading = find(image.name);
  if (!reading || image.is_writable || image.data_digest != 0) return;
  const auto [device, inode, bytes, time] = reading->version;
  if (inode != image.inode || bytes != image.file_bytes) return;
  const uint64_t digest = reading->digest;
  const uint64_t before = reading->earlier_samples;
  if (digest == 0 && before != 0 && image.digest != 0 && image.digest != before) return;
  image.data_digest = digest != 0 ? digest : reading->earlier_digest;
  if (image.data_digest != 0) image.is_being_read = false;
}

void BaseReader::await(ImageTraits& image, Instant deadline) {
  if (!image.is_being_read) return;
  auto reading = find(image.name);
  reading->await(deadline);
  reading->tell(image);
}

void BaseReader::await_all() {
  for (const auto& [_, reading] : readings_.load()) {
    if (reading) reading->await(kNever);
  }
}

}  // namespace pageferry::qemu
