#pragma once

#include <cstdint>

#include "os/fd.h"

// Hashes of an image's file, which is read without QEMU and so without its big lock. Each is 0 if
// it cannot be had. Both hosts have to work them out alike.
namespace pageferry::qemu {

enum class Coverage { kSamples, kWhole };

// Of the file's bytes.
uint64_t digest_of_file(const Fd& file, uint64_t bytes, Coverage coverage);

struct DataDigest {
  uint64_t value = 0;
  bool is_compressed = false;
};

// Of which clusters a qcow2 has, and of their data, wherever those lie in the file and whether or
// not zlib has compressed them. One with subclusters, encryption or a data file has none.
DataDigest digest_of_qcow2(const Fd& file, Coverage coverage);

}  // namespace pageferry::qemu
