#include "vmm/qemu/disks/image_digest.h"

#include <unistd.h>

#define XXH_INLINE_ALL  // So that no further library is loaded into QEMU, which has zlib.
#include <xxhash.h>
#include <zlib.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <span>
#include <vector>

#include "base/disk_traits.h"
#include "base/layout.h"
#include "base/units.h"
#include "vmm/qemu/hooks/exports.h"

namespace pageferry::qemu {
namespace {

using Bytes = std::span<unsigned char>;

constexpr uint64_t kSamples = 32;
constexpr uint64_t kSampleBytes = 64 * kKiB;

// QEMU may have opened the file with O_DIRECT.
class Reader {
 public:
  explicit Reader(const Fd& file) : file_(file) {}

  // They last until the next call. There are fewer at the file's end, or after an error.
  Bytes read(uint64_t offset, uint64_t bytes) {
    uint64_t skipped = offset % sizeof(Page);
    pages_.resize(divide_up(skipped + bytes, sizeof(Page)));
    Bytes all(reinterpret_cast<unsigned char*>(pages_.data()), pages_.size() * sizeof(Page));
    ssize_t count =
        ::pread(file_.get(), all.data(), all.size(), static_cast<off_t>(offset - skipped));
    if (std::cmp_less(count, skipped)) return {};
    return all.subspan(skipped, std::min(bytes, count - skipped));
  }

  // Whether the file has a hole there, as preallocation=metadata leaves for most of a disk.
  bool has_hole(uint64_t offset, uint64_t bytes) {
    if (offset < hole_from_ || offset >= hole_until_) {
      off_t data = ::lseek(file_.get(), static_cast<off_t>(offset), SEEK_DATA);
      if (data < 0 && errno == ENXIO) data = ::lseek(file_.get(), 0, SEEK_END);
      hole_from_ = offset;
      hole_until_ = std::max<off_t>(data, 0);
    }
    return offset + bytes <= hole_until_;
  }

 private:
  struct alignas(4 * kKiB) Page : std::array<char, 4 * kKiB> {};

  const Fd& file_;
  std::vector<Page> pages_;
  uint64_t hole_from_ = 0, hole_until_ = 0;
};

template <typename T>
T big_endian(Bytes bytes, size_t offset) {
  T value = 0;
  std::memcpy(&value, &bytes[offset], sizeof value);
  return std::byteswap(value);
}

// See docs/interop/qcow2.rst in QEMU's source. An entry is one of an L2 table.
class Qcow2 {
 public:
  Qcow2(const Fd& file, bool has_base)
      : first_level_(file), second_level_(file), data_(file), has_base_(has_base) {}

  bool read_header() {
    Bytes header = data_.read(0, 104);
    if (header.size() < 104 || big_endian<uint32_t>(header, 0) != 0x514649FB) return false;
    cluster_bits_ = big_endian<uint32_t>(header, 20);
    disk_bytes_ = big_endian<uint64_t>(header, 24);
    tables_ = big_endian<uint32_t>(header, 36);
    tables_offset_ = big_endian<uint64_t>(header, 40);
    bool is_encrypted = big_endian<uint32_t>(header, 32) != 0;
    bool has_features =
        big_endian<uint32_t>(header, 4) > 2 && big_endian<uint64_t>(header, 72) != 0;
    return !is_encrypted && !has_features && cluster_bits_ >= 9 && cluster_bits_ <= 21 &&
           tables_ <= kMostTables;
  }

  uint64_t disk_bytes() const { return disk_bytes_; }
  static bool is_compressed(uint64_t entry) { return (entry & kCompressed) != 0; }
  static bool has_data(uint64_t entry) {
    return is_compressed(entry) || ((entry & kOffset) != 0 && (entry & kZeros) == 0);
  }

  // Calls `visit(place on the disk, entry)` for each cluster that a guest would read from this
  // image, while that returns true. Returns whether it got through. `goes_on` hears of each table,
  // since a few megabytes can name one empty table millions of times.
  bool for_each_cluster(auto visit, const std::function<bool(uint64_t bytes)>& goes_on) {
    Bytes tables = first_level_.read(tables_offset_, tables_ * 8);
    if (tables.size() != tables_ * 8) return false;
    for (uint64_t index = 0, per_table = cluster_bytes() / 8; index < tables_; ++index) {
      uint64_t offset = big_endian<uint64_t>(tables, index * 8) & kOffset;
      if (offset == 0) continue;
      Bytes table = second_level_.read(offset, cluster_bytes());
      if (table.size() != cluster_bytes() || !goes_on(table.size())) return false;
      for (uint64_t at = 0; at < per_table; ++at) {
        auto entry = big_endian<uint64_t>(table, at * 8);
        bool counts = has_data(entry) || (has_base_ && (entry & kZeros) != 0);
        if (counts && !has_base_ && !is_compressed(entry))
          counts = !data_.has_hole(entry & kOffset, cluster_bytes());
        if (counts && !visit((index * per_table + at) * cluster_bytes(), entry)) return false;
      }
    }
    return true;
  }

  // Empty if it cannot be read.
  Bytes read_cluster(uint64_t entry) {
    if (!has_data(entry)) {
      unpacked_.assign(cluster_bytes(), 0);
      return unpacked_;
    }
    if (!is_compressed(entry)) return data_.read(entry & kOffset, cluster_bytes());
    uint64_t offsets = uint64_t{1} << (70 - cluster_bits_);
    Bytes packed = data_.read(entry % offsets, (entry % kCompressed / offsets + 1) * 512);
    unpacked_.resize(cluster_bytes());
    z_stream stream{.next_in = packed.data(),
                    .avail_in = static_cast<unsigned>(packed.size()),
                    .next_out = unpacked_.data(),
                    .avail_out = static_cast<unsigned>(unpacked_.size())};
    if (!link_.check() || begin_inflating_(&stream, -12, ZLIB_VERSION, sizeof stream) != Z_OK)
      return {};
    inflate_(&stream, Z_FINISH);
    end_inflating_(&stream);
    return stream.avail_out == 0 ? Bytes(unpacked_) : Bytes();
  }

 private:
  static constexpr uint64_t kZeros = 1, kOffset = 0x00FF'FFFF'FFFF'FE00, kCompressed = 1ULL << 62;
  static constexpr uint64_t kMostTables = 4 * kMiB;

  uint64_t cluster_bytes() const { return uint64_t{1} << cluster_bits_; }

  Linker link_;
  decltype(&inflateInit2_) begin_inflating_ = link_("inflateInit2_");
  decltype(&inflate) inflate_ = link_("inflate");
  decltype(&inflateEnd) end_inflating_ = link_("inflateEnd");

  Reader first_level_, second_level_, data_;
  std::vector<unsigned char> unpacked_;
  const bool has_base_;
  uint32_t cluster_bits_ = 0;
  uint64_t disk_bytes_ = 0, tables_ = 0, tables_offset_ = 0;
};

// Calls `visit(place, bytes)` for all but the file's holes. Returns whether it got through.
bool for_each_piece(const Fd& file, auto visit) {
  Reader reader(file);
  const off_t end = ::lseek(file.get(), 0, SEEK_END);
  for (off_t place = 0; place < end;) {
    const off_t data = ::lseek(file.get(), place, SEEK_DATA);
    if (data < 0 && errno == ENXIO) break;
    place = std::max(place, data - data % off_t{kSectorBytes});
    Bytes piece = reader.read(place, kMiB);
    if (piece.size() != std::min<uint64_t>(kMiB, end - place) || !visit(place, piece)) return false;
    place += std::ssize(piece);
  }
  return end >= 0;
}

}  // namespace

// They are spread evenly, from the start to the end.
uint64_t digest_of_samples(const Fd& file, uint64_t bytes) {
  Reader reader(file);
  uint64_t pieces = divide_up(bytes, kSampleBytes), digest = 0;
  uint64_t count = std::min(pieces, kSamples);
  for (uint64_t index = 0; index < count; ++index) {
    uint64_t offset = (count == pieces ? index : index * (pieces - 1) / (count - 1)) * kSampleBytes;
    const uint64_t wanted = std::min(kSampleBytes, bytes - offset);
    const std::span piece = reader.read(offset, wanted);
    if (piece.size() != wanted) return 0;
    digest = XXH64(piece.data(), piece.size(), digest);
  }
  return digest;
}

uint64_t digest_of_data(const Fd& file, ImageKind kind,
                        const std::function<bool(uint64_t bytes)>& goes_on) {
  static constexpr std::array<unsigned char, kSectorBytes> kZeros{};
  ::fdatasync(file.get());  // A store into a page that is dirty already would not change the time.
  Qcow2 image(file, kind.has_base);
  if (!kind.is_qcow2 || !image.read_header()) kind = {};
  // An image hides what its base has beyond its end.
  uint64_t digest = 1 + (kind.has_base ? image.disk_bytes() : 0);
  auto add = [&](uint64_t place, Bytes data) {
    for (uint64_t at = 0; at < data.size(); at += kSectorBytes) {
      Bytes sector = data.subspan(at, std::min(kSectorBytes, data.size() - at));
      if (!kind.has_base && std::memcmp(sector.data(), kZeros.data(), sector.size()) == 0) continue;
      const std::array<uint64_t, 3> link{digest, place + at,
                                         XXH3_64bits(sector.data(), sector.size())};
      digest = XXH3_64bits(link.data(), sizeof link);
    }
    return !data.empty() && goes_on(data.size());
  };
  auto add_cluster = [&](uint64_t place, uint64_t entry) {
    return add(place, image.read_cluster(entry));
  };
  const bool is_read =
      kind.is_qcow2 ? image.for_each_cluster(add_cluster, goes_on) : for_each_piece(file, add);
  return is_read ? digest : 0;
}

}  // namespace pageferry::qemu
