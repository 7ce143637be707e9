#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

namespace pageferry::fence {

// Which paused copy of a VM a VMM holds. A source knows both numbers once it has saved the VM. A
// destination knows only the digest, so nothing but the VM's own state has to travel.
struct Copy {
  uint64_t pause = 0;   // Random.
  uint64_t digest = 0;  // Of the saved state.

  explicit operator bool() const { return pause != 0 || digest != 0; }
};

// What shared storage holds for the fence: the latest pauses, and whether the VM has run since
// each. It refuses only a copy that it names, so one that is old, missing or was copied with an
// image refuses nothing. These are its bytes on storage, which every release has to read.
class Mark {
 public:
  // Bytes that are no mark give an empty one.
  static Mark parse(std::span<const std::byte> bytes);
  std::span<const std::byte> bytes() const { return std::as_bytes(std::span(this, 1)); }

  // `vm` tells apart the VMs that share a disk.
  bool names(uint32_t vm, Copy copy) const { return find(vm, copy) < kPauses; }
  // If the copy `was_named` here, it is also stale once later pauses have pushed it out.
  bool is_stale(uint32_t vm, Copy copy, bool was_named) const;

  // Adds the pause, or gives one that is there its digest.
  void note_pause(uint32_t vm, Copy copy);
  // Every copy of the VM is stale from now on, and so is any other with the state of `from`.
  void note_run(uint32_t vm, Copy from);

  bool operator==(const Mark&) const = default;

 private:
  static constexpr size_t kPauses = 32;

  struct Pause {
    uint64_t pause = 0;
    uint64_t digest = 0;
    uint32_t vm = 0;
    uint32_t has_run_since = 0;

    bool operator==(const Pause&) const = default;
  };

  size_t find(uint32_t vm, Copy copy) const;

  std::array<char, 8> format_ = {'P', 'F', 'F', 'E', 'N', 'C', 'E', '1'};
  std::array<Pause, kPauses> pauses_{};  // The latest first.
};

}  // namespace pageferry::fence
