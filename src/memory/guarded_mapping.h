#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>

#include "os/fd.h"

namespace pageferry {

// A shared, writable mapping of a file that somebody else may shrink. A touch that would end the
// process with SIGBUS turns the mapping into scratch memory instead, and marks it as broken. The
// first mapping installs a handler for SIGBUS, which passes on any signal that is not for it.
class GuardedMapping {
 public:
  // A page may be poisoned by a memory error. Only a mapping whose users all ask intact() may
  // survive touching one. For any other the process had better end.
  enum class OnPoison : uint8_t { kEndProcess, kBreak };

  static Result<GuardedMapping> map(const Fd& file, uint64_t offset, uint64_t bytes,
                                    OnPoison on_poison = OnPoison::kEndProcess);

  std::span<std::byte> bytes() const { return bytes_; }
  bool intact() const;
  // Whether it was a poisoned page that broke it.
  bool has_met_poison() const;
  // Maps the file again in place of the scratch memory, has `prepare` set that mapping up, and only
  // then makes it intact. It does nothing to a mapping that is intact, or still breaking. One
  // thread at a time may call it.
  Result<> mend(const Fd& file, uint64_t offset, const std::function<Result<>()>& prepare) const;
  // From `offset` on, a poisoned page becomes one of zeros, in this mapping alone, which stays
  // intact.
  void zero_poison_from(uint64_t offset) const;
  // Does the same now for the page at `offset`.
  Result<> cover_page(uint64_t offset) const;
  // Has the pages under `part` of bytes() now. If the host has none to give, this fails, where a
  // first touch would break the mapping.
  Result<> allocate(std::span<const std::byte> part) const;

  struct Guard;

 private:
  struct Unmap {
    void operator()(Guard* guard) const;
  };

  GuardedMapping(std::span<std::byte> bytes, Guard* guard) : bytes_(bytes), guard_(guard) {}

  std::span<std::byte> bytes_;
  std::unique_ptr<Guard, Unmap> guard_;
};

}  // namespace pageferry
