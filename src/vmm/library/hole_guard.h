#pragma once

#include <cstdint>

namespace pageferry::vmm {

// While this lives, a thread that touches a hole in the range waits until it is filled, and does
// not crash. That takes a handler for SIGSEGV, which passes on every other fault, and goes with the
// last guard. It cannot help the kernel's own touches, which fail with EFAULT.
class HoleGuard {
 public:
  HoleGuard(uint64_t address, uint64_t bytes);
  ~HoleGuard();
  HoleGuard(const HoleGuard&) = delete;
  HoleGuard& operator=(const HoleGuard&) = delete;

  struct Range;

 private:
  Range* range_ = nullptr;  // Null if the process has too many.
};

}  // namespace pageferry::vmm
