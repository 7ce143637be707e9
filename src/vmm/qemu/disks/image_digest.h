#pragma once

#include <cstdint>
#include <functional>

#include "os/fd.h"

// Hashes of an image's file, which is read without QEMU and so without its big lock. Each is 0 if
// it cannot be had. Both hosts have to work them out alike.
namespace pageferry::qemu {

uint64_t digest_of_samples(const Fd& file, uint64_t bytes);

struct ImageKind {
  bool is_qcow2 = false;
  bool has_base = false;  // Then zeros differ from a hole.
};

// Of all that a guest would read from a raw file or a qcow2, wherever that lies in the file and
// whether or not zlib has compressed it. Any other format counts as raw, as does a qcow2 with
// subclusters, zstd, encryption or a data file. `goes_on` hears of each read.
uint64_t digest_of_data(const Fd& file, ImageKind kind,
                        const std::function<bool(uint64_t bytes)>& goes_on);

}  // namespace pageferry::qemu
