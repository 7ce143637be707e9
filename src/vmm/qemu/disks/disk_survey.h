#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <map>
#include <mutex>
#include <tuple>

#include "base/synchronized.h"
#include "base/traits.h"
#include "vmm/qemu/disks/base_reader.h"
#include "vmm/qemu/disks/block_layer.h"
#include "vmm/qemu/disks/image_digest.h"
#include "vmm/qemu/hooks/exports.h"

namespace pageferry::qemu {

// Finds out which files QEMU really has open behind the guest's disks, and whether it could let go
// of them. It must never be destroyed.
class DiskSurvey {
 public:
  // Gives the disks that QEMU's block layer does not know. It is called with the big lock.
  using ListOthers = std::function<Traits::Disks()>;

  // With `changes_cds`, a destination offers to take a VM whose CD has other data.
  DiskSurvey(const Exports& qemu, bool changes_cds, ListOthers list_others)
      : qemu_(qemu), changes_cds_(changes_cds), list_others_(std::move(list_others)) {}

  // Of which images it reads samples, unless it has since they last changed.
  enum class Sampling { kNone, kReadOnly, kAll };
  // A description is asked for again and again, until all bases have been read.
  enum class Purpose { kDescription, kPause };

  // Fails with why the VM cannot leave or, in a QEMU that waits for one, why it cannot come.
  // It takes the big lock, but does not hold it while it looks at files.
  Result<Traits::Disks> take(Sampling sampling, Purpose purpose = Purpose::kPause);

  struct Findings {
    Traits::Disks disks;
    std::string unread_base;  // One that has to be read before they can be compared.
  };

  // For one thread, which must not wait for the big lock or for storage. It finds no disks if
  // either takes long.
  Result<Findings> take_in_time();

  // Begins to read the bases, so that a move need not wait for that. It takes the big lock.
  void read_ahead();
  // Adds what has been read of them by then. Returns the name of one that is unread, or nothing.
  std::string await_bases(Traits::Disks& disks, Instant deadline);
  void handle_ending() { bases_.stop_watching(); }

 private:
  struct Digests {
    FileVersion version;
    uint64_t of_file = 0;
  };

  // If a read-only image's name has come to stand for another file with the very same data, that
  // file takes its place.
  void follow_name(block_layer::Image& image, bool may_read);
  struct Sighting {
    Result<struct stat> opened{};  // All zeros if the image is no file or device.
    bool has_its_name = true;      // Whether the image's name still stands for it.
  };
  // Asks the storage about an image, and notes in its traits where it lies.
  static Sighting look_at(block_layer::Image& image);
  // Fills in the other traits.
  void identify(block_layer::Image& image, const struct stat& opened, Sampling sampling);

  const Exports& qemu_;
  const bool changes_cds_;
  const ListOthers list_others_;
  Synchronized<std::map<std::string, Digests>> digests_;  // By the images' names.
  std::mutex comparing_;  // So that a pause waits for a comparison, and does not begin it anew.
  std::map<std::pair<FileVersion, FileVersion>, bool> are_equal_;
  Synchronized<std::string> being_compared_;
  std::future<Result<Traits::Disks>> under_way_;
  std::packaged_task<Result<Traits::Disks>()> next_look_;
  std::atomic<bool> is_due_ = false;
  BaseReader bases_;
  bool has_thread_ = false;
};

}  // namespace pageferry::qemu
