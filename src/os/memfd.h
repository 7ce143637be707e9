#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "os/fd.h"

namespace pageferry {

// A memfd of `bytes` zeros, or holding `contents`. Its size is sealed, and so are its seals, so it
// is safe to map even while a stranger holds it too.
Result<Fd> create_memfd(const char* name, uint64_t bytes);
Result<Fd> create_memfd(const char* name, std::span<const std::byte> contents);

// Has the kernel refuse to punch holes in a memfd, or allow it again, and returns whether it does
// as asked. That takes CAP_LINUX_IMMUTABLE, and the file's lock. Whoever has the file open may
// still write to it, but nobody may open it anew for that. It allocates nothing.
bool refuse_holes(int memfd, bool refuses);

// For as long as the result is open, the kernel refuses to join these pages of a memfd into huge
// ones, for which it would lock and unmap them all. `mapped` begins at the start of the file, and
// only its first 512 MiB are covered.
Result<Fd> refuse_collapse(std::span<std::byte> mapped);

// The size of a memfd. Anything but a memfd on ordinary pages whose size is sealed is an error.
Result<uint64_t> memfd_size(const Fd& memfd);

// The contents of such a memfd, unless they exceed `max_bytes`.
Result<std::vector<std::byte>> read_memfd(const Fd& memfd, uint64_t max_bytes);

// The first bytes of a memfd, mapped for reading. That takes a tenth of the time of a copy, most of
// which goes on faulting its memory in. The file must not shrink meanwhile.
class MemfdView {
 public:
  static Result<MemfdView> map(const Fd& memfd, uint64_t bytes);

  std::span<const std::byte> bytes() const { return {start_.get(), start_.get_deleter().bytes}; }

 private:
  struct Unmap {
    void operator()(std::byte* start) const;
    size_t bytes;
  };

  MemfdView(std::byte* start, size_t bytes) : start_(start, Unmap{bytes}) {}

  std::unique_ptr<std::byte, Unmap> start_;
};

}  // namespace pageferry
