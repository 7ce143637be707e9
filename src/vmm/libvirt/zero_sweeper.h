#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "base/units.h"
#include "vmm/libvirt/backend_files.h"

namespace pageferry::libvirt {

// Keeps a thin domain thin while QEMU reads the small pages that the emulator has shared. tmpfs has
// no zero page, so each read of a hole allocates. The sweeper notes the holes before such a
// command, and has the kernel reclaim those that are then allocated and still all zeros. The kernel
// keeps any page that has been written to, so no race with the guest can lose data. The sweeper
// follows QEMU by some milliseconds, and sets no hard bound.
class ZeroSweeper {
 public:
  static bool reads_memory(std::string_view command);
  // Call this before QEMU gets such a command.
  void begin(std::string_view command, std::span<const BackendFile> files, Instant now);
  // `status` is that of QEMU's own migration, if the event has one.
  void handle_event(std::string_view name, std::string_view status);
  // Sweeps for a few milliseconds at most. Returns when to call it again.
  Instant handle_time(Instant now);
  void stop() { backends_.clear(), next_backend_ = 0; }

 private:
  struct Backend {
    BackendFile file;
    // For each huge page, how many more times the kernel may refuse it. It is 0 where the guest has
    // data.
    std::vector<uint8_t> tries;
    size_t next_page = 0;  // Of the present sweep.
    // What the file took as that sweep began, or -1 if the next may find more even at that size.
    int64_t swept_blocks = -1;
  };

  // Returns false if `deadline` has come before the sweep's end.
  bool sweep(Backend& backend, Instant deadline);
  void reclaim(Backend& backend, size_t page);

  std::vector<Backend> backends_;
  size_t next_backend_ = 0;  // Of the present sweep.
  bool is_migrating_ = false;
  bool is_dumping_ = false;
  bool has_reclaimed_ = false;
  Instant due_;
  Instant ends_;
};

}  // namespace pageferry::libvirt
