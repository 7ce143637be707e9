#pragma once

#include <sys/stat.h>

#include <atomic>
#include <map>
#include <memory>
#include <string>
#include <tuple>

#include "base/synchronized.h"
#include "base/units.h"
#include "vmm/qemu/disks/block_layer.h"

namespace pageferry::qemu {

// A device, an inode, a size and a time of change.
using FileVersion = std::tuple<uint64_t, uint64_t, uint64_t, int64_t>;
FileVersion version_of(const struct stat& file);

// Hashes all the data of each read-only image on this host's own storage, once, on a thread of its
// own. Another host can only have a copy of such a file. Any thread may use it, and it must never
// be destroyed.
class BaseReader {
 public:
  // Unless that version has been begun, or is on a network. It reads gently until await(), and
  // stops once QEMU has closed the file.
  void begin(const block_layer::Image& image, const FileVersion& version);
  // For a hash that has been had otherwise.
  void note(const std::string& name, const FileVersion& version, uint64_t digest);
  // Sets `data_digest` or `is_being_read`, if it can.
  void tell(ImageTraits& image, const FileVersion& version);
  // The same once more, for one that was being read.
  void await(ImageTraits& image, Instant deadline);
  // Has all go on at full speed, and returns the name of one that has not ended, or nothing.
  std::string hurry();

  // From now on the kernel tells what is done to that file, if it will. A user may watch with only
  // 128 processes, so this lasts no longer than a move. Meanwhile a file that may have been written
  // is read again at once.
  void watch(const block_layer::Image& image);
  void stop_watching();
  // Lets a hash stand for `version` if the file has only been touched and nobody has had it open
  // for writing. It forgets the hash if the file may have been written.
  void follow(const block_layer::Image& image, const FileVersion& version);
  // Forgets the hash of a file on tmpfs that somebody has open or mapped for writing. A store
  // there leaves no trace until the writer has gone. The kernel tells this only to the file's
  // owner. Call it before follow().
  void forget_if_mapped(const block_layer::Image& image);

 private:
  struct Reading {
    Synchronized<FileVersion> version;
    std::atomic<uint64_t> digest = 0;
    std::atomic<bool> has_ended = false;
    std::atomic<bool> is_awaited = false;
    // Nobody waits for a second try, since a bad sector would fail each one.
    std::atomic<bool> follows_a_failure = false;
    std::atomic<int> descriptor = -1;

    bool is_under_way() const { return !has_ended && !follows_a_failure; }
    void tell(ImageTraits& image) const;
  };

  struct Watch {
    int id = -1;
    FileVersion version;  // Since when it has been watched, or was last followed.
    uint32_t events = 0;
    ImageKind kind;
  };

  struct Watches {
    std::shared_ptr<Fd> queue;
    Instant reread_until;
    std::map<std::string, Watch> by_name;

    void read_events();
  };

  std::shared_ptr<Reading> find(const std::string& name);
  void forget(const std::string& name);
  std::shared_ptr<Reading> replace(const std::string& name, const FileVersion& version);
  // Whether a descriptor that is no reading's is open on the same file. `guess` is the last such.
  bool is_open_in_qemu(const Fd& file, int& guess);
  // Returns false once that queue is no longer in use.
  bool reread_written(const std::shared_ptr<Fd>& queue);

  Synchronized<std::map<std::string, std::shared_ptr<Reading>>> readings_;
  Synchronized<Watches> watches_;
};

}  // namespace pageferry::qemu
