// Has the parser of qcow2 that runs inside QEMU read sound images, and then damaged ones.

#include <sys/mman.h>
#include <unistd.h>
#include <zlib.h>

#include <bit>
#include <vector>

#include "base/check.h"
#include "base/units.h"
#include "fuzz/input.h"
#include "vmm/qemu/disks/image_digest.h"

namespace pageferry::fuzz {
namespace {

using Bytes = std::vector<unsigned char>;

uint64_t reads_unheard = 0;

template <typename T>
void put(Bytes& image, uint64_t offset, T value) {
  value = std::byteswap(value);
  if (offset + sizeof value <= image.size()) std::memcpy(&image[offset], &value, sizeof value);
}

Bytes deflated(Bytes data) {
  Bytes packed(2 * data.size());
  z_stream stream{.next_in = data.data(),
                  .avail_in = static_cast<unsigned>(data.size()),
                  .next_out = packed.data(),
                  .avail_out = static_cast<unsigned>(packed.size())};
  PF_CHECK(deflateInit2(&stream, 1, Z_DEFLATED, -12, 1, Z_DEFAULT_STRATEGY) == Z_OK);
  PF_CHECK(deflate(&stream, Z_FINISH) == Z_STREAM_END && deflateEnd(&stream) == Z_OK);
  packed.resize(stream.total_out);
  return packed;
}

// A qcow2 with a header, one table of the first level and two of the second, and the same disk raw.
class Images {
 public:
  explicit Images(Input& input) : bits_(9 + input.below(3)), qcow2_(4 * cluster_bytes()) {
    raw_.resize(2 * per_table() * cluster_bytes());
    put<uint32_t>(qcow2_, 0, 0x514649FB);
    put<uint32_t>(qcow2_, 4, input.flag() ? 2 : 3);
    put<uint32_t>(qcow2_, 20, bits_);
    put<uint64_t>(qcow2_, 24, raw_.size());
    put<uint32_t>(qcow2_, 36, 2);
    put<uint64_t>(qcow2_, 40, cluster_bytes());
    for (uint64_t table : {0, 1})
      put<uint64_t>(qcow2_, cluster_bytes() + table * 8, (2 + table) * cluster_bytes());
    for (unsigned count = input.below(8); count > 0; --count) write_cluster(input);
  }

  const Bytes& raw() const { return raw_; }
  const Bytes& qcow2() const { return qcow2_; }

  void damage(Input& input) {
    const uint64_t place = input.below(4) * cluster_bytes() + uint64_t{4} * input.below(32);
    switch (input.below(4)) {
      case 0:
        return put<uint32_t>(qcow2_, place, input.number());
      case 1:
        return put<uint64_t>(qcow2_, place, input.number() << input.below(64));
      case 2:
        return put<uint8_t>(qcow2_, input.raw<uint16_t>(), input.raw<uint8_t>());
      default:
        return qcow2_.resize(input.raw<uint16_t>());
    }
  }

 private:
  uint64_t cluster_bytes() const { return uint64_t{1} << bits_; }
  uint64_t per_table() const { return cluster_bytes() / 8; }

  void write_cluster(Input& input) {
    const uint64_t index = input.raw<uint16_t>() % (2 * per_table());
    Bytes data(cluster_bytes());
    std::fill_n(&data[input.raw<uint16_t>() % (data.size() - 16)], 16, input.raw<uint8_t>());
    uint64_t entry = qcow2_.size();
    if (input.flag()) {
      const uint64_t skipped = input.below(256);
      const Bytes packed = deflated(data);
      entry += skipped + (((skipped + packed.size() - 1) / 512) << (70 - bits_)) + (1ULL << 62);
      qcow2_.resize(qcow2_.size() + skipped);
      qcow2_.insert(qcow2_.end(), packed.begin(), packed.end());
      qcow2_.resize((qcow2_.size() / cluster_bytes() + 1) * cluster_bytes());
    } else {
      qcow2_.insert(qcow2_.end(), data.begin(), data.end());
      if (input.rarely()) {  // It keeps its room, and reads as zeros.
        entry |= 1;
        data.assign(data.size(), 0);
      }
    }
    put(qcow2_, 2 * cluster_bytes() + index * 8, entry);
    std::ranges::copy(data, &raw_[index * cluster_bytes()]);
  }

  const uint32_t bits_;
  Bytes qcow2_, raw_;
};

// A damaged image may stand for terabytes, so the caller has to be able to stop the reading.
uint64_t digest_of(const Bytes& bytes, qemu::ImageKind kind) {
  const Fd file(::memfd_create("image", MFD_CLOEXEC));
  PF_CHECK(::write(file.get(), bytes.data(), bytes.size()) == std::ssize(bytes));
  uint64_t done = 0;
  reads_unheard = 0;
  return qemu::digest_of_data(file, kind, [&](uint64_t more) {
    reads_unheard = 0;
    return (done += more) < 4 * kMiB;
  });
}

void run(Input input) {
  Images images(input);
  const uint64_t digest = digest_of(images.qcow2(), {.is_qcow2 = true});
  PF_CHECK(digest != 0 && digest == digest_of(images.raw(), {}));
  const bool has_base = input.flag();
  while (!input.empty()) images.damage(input);
  digest_of(images.qcow2(), {.is_qcow2 = true, .has_base = has_base});
}

}  // namespace
}  // namespace pageferry::fuzz

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker's names.
extern "C" ssize_t __real_pread(int file, void* into, size_t bytes, off_t offset);
extern "C" ssize_t __wrap_pread(int file, void* into, size_t bytes, off_t offset) {
  PF_CHECK(++pageferry::fuzz::reads_unheard <= 3);
  return __real_pread(file, into, bytes, offset);
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  pageferry::fuzz::run({data, size});
  return 0;
}
