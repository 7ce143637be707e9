#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string>
#include <tuple>

#include "base/synchronized.h"
#include "base/units.h"
#include "vmm/qemu/block_layer.h"

namespace pageferry::qemu {

// A device, an inode, a size and a time of change.
using FileVersion = std::tuple<uint64_t, uint64_t, uint64_t, int64_t>;

// Hashes all the data of each read-only image on this host's own storage, once, on a thread of its
// own. Another host can only have a copy of such a file. Any thread may use it.
class BaseReader {
 public:
  // Unless that version has been begun, or is on a network. It reads gently until await().
  void begin(const block_layer::Image& image, const FileVersion& version);
  // For a hash that has been had otherwise.
  void note(const std::string& name, const FileVersion& version, uint64_t digest);
  // Sets `data_digest` or `is_being_read`, if it can.
  void tell(ImageTraits& image, const FileVersion& version);
  // The same once more, for one that was being read.
  void await(ImageTraits& image, Instant deadline);
  // Waits for all that have been begun.
  void await_all();
  // Gives one that has no hash the last that its file had, if only the time has changed since, and
  // its samples have not.
  void recall(ImageTraits& image);

 private:
  struct Reading {
    FileVersion version;
    uint64_t earlier_digest = 0, earlier_samples = 0;
    std::atomic<uint64_t> samples = 0;
    std::atomic<uint64_t> digest = 0;
    std::atomic<bool> has_ended = false;
    std::atomic<bool> is_awaited = false;
    // Nobody waits for a second try, since a bad sector would fail each one.
    std::atomic<bool> follows_a_failure = false;

    void await(Instant deadline);
    void tell(ImageTraits& image) const;
  };

  std::shared_ptr<Reading> find(const std::string& name);
  std::shared_ptr<Reading> replace(const std::string& name, const FileVersion& version);

  Synchronized<std::map<std::string, std::shared_ptr<Reading>>> readings_;
};

}  // namespace pageferry::qemu
