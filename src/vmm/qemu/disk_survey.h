#pragma once

#include <atomic>
#include <future>
#include <map>
#include <mutex>
#include <set>
#include <tuple>

#include "base/synchronized.h"
#include "base/traits.h"
#include "vmm/qemu/block_layer.h"
#include "vmm/qemu/exports.h"
#include "vmm/qemu/image_digest.h"

namespace pageferry::qemu {

// Finds out which files QEMU really has open behind the guest's disks, and whether it could let go
// of them. It must never be destroyed.
class DiskSurvey {
 public:
  explicit DiskSurvey(const Exports& qemu) : qemu_(qemu) {}

  // Of which images it reads samples, unless it has since they last changed.
  enum class Sampling { kNone, kReadOnly, kAll };

  // Fails with why the VM cannot leave or, in a QEMU that waits for one, why it cannot come.
  // It takes the big lock, but does not hold it while it looks at files.
  Result<Traits::Disks> take(Sampling sampling);
  // For one thread, which must not wait for the big lock or for storage. It finds no disks if
  // either takes long.
  Result<Traits::Disks> take_in_time();

  // A device, an inode, a size and a time of change.
  using Version = std::tuple<uint64_t, uint64_t, uint64_t, int64_t>;

 private:
  struct Digests {
    Version version;
    uint64_t of_file = 0;
    DataDigest of_data;
  };

  // If a read-only image's name has come to stand for another file with the very same data, that
  // file takes its place.
  void follow_name(block_layer::Image& image, bool may_read);
  // Fills in what the file system knows. Returns whether the image's name still stands for it.
  Result<bool> identify(block_layer::Image& image, Sampling sampling);

  const Exports& qemu_;
  Synchronized<std::map<std::string, Digests>> digests_;  // By the images' names.
  std::mutex comparing_;  // So that a pause waits for a comparison, and does not begin it anew.
  std::set<std::pair<Version, Version>> equals_;
  std::future<Result<Traits::Disks>> under_way_;
  std::packaged_task<Result<Traits::Disks>()> next_look_;
  std::atomic<bool> is_due_ = false;
  bool has_thread_ = false;
};

}  // namespace pageferry::qemu
