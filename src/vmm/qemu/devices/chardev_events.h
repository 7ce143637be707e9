#pragma once

// Of QEMU's QEMUChrEvent.
namespace pageferry::qemu {

inline constexpr int kOpened = 1;

// The close is the last event, and QEMU 11.2 has put a terminal's resize in its place. No chardev
// that we follow has a size.
inline bool is_close(int event) { return event >= 4; }

}  // namespace pageferry::qemu
