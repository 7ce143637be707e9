#include "vmm/qemu/disks/sector_watch.h"

#define XXH_INLINE_ALL  // So that no further library is loaded into QEMU.
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <optional>

#include "base/layout.h"

namespace pageferry::qemu {
namespace {

using SectorData = std::array<unsigned char, kSectorBytes>;

constexpr SectorData kZeros{};

uint64_t next_sector(uint64_t offset) { return divide_up(offset, kSectorBytes) * kSectorBytes; }

bool overlaps(const DiskWrite& write, uint64_t sector) {
  return sector < write.offset + write.bytes && write.offset < sector + kSectorBytes;
}

bool covers(const DiskWrite& write, uint64_t sector) {
  return write.offset <= sector && sector + kSectorBytes <= write.offset + write.bytes;
}

SectorData data_of(const DiskWrite& write, uint64_t sector) {
  SectorData data{};
  size_t skipped = sector - write.offset, filled = 0;
  for (const iovec& piece : write.data) {
    const size_t from = std::min(skipped, piece.iov_len);
    const size_t count = std::min(piece.iov_len - from, data.size() - filled);
    if (count != 0) std::memcpy(&data[filled], static_cast<char*>(piece.iov_base) + from, count);
    skipped -= from;
    filled += count;
    if (filled == data.size()) break;
  }
  return data;
}

std::optional<uint64_t> digest_after(const DiskWrite& write, uint64_t sector) {
  if (write.kind == DiskWrite::Kind::kUnknown || !covers(write, sector)) return std::nullopt;
  return digest_of_sector(data_of(write, sector));
}

}  // namespace

uint64_t digest_of_sector(std::span<const unsigned char, kSectorBytes> sector) {
  return XXH3_64bits(sector.data(), sector.size());
}

void SectorWatch::clear() {
  ScopedLock lock(mutex_);
  sectors_ = {};
  slice_bytes_ = turns_ = 0;
}

void SectorWatch::watch_copy_of(const SectorWatch& original, uint64_t bytes) {
  ScopedLock lock(mutex_);
  ScopedLock other(original.mutex_);
  turns_ = original.turns_;
  slice_bytes_ = next_sector(divide_up(bytes, kSlices));
  for (size_t index = 0; index < kRecent; ++index) {
    const Sector& recent = original.sectors_[index];
    sectors_[index] = {.offset = recent.offset, .turn = recent.turn};
  }
  for (size_t slice = 0; slice < kSlices; ++slice)
    sectors_[kRecent + slice] = {.offset = slice * slice_bytes_};
}

void SectorWatch::add_recent(uint64_t offset, uint64_t bytes) {
  if (!covers({offset, bytes}, next_sector(offset))) return;
  ScopedLock lock(mutex_);
  take_recent(next_sector(offset));
}

void SectorWatch::assume(const SectorDigests& sectors) {
  ScopedLock lock(mutex_);
  for (const auto& [offset, digest] : sectors) {
    Sector& sector = take_recent(offset);
    sector = {.offset = offset, .turn = sector.turn, .digest = digest, .is_known = true};
  }
}

void SectorWatch::begin(const DiskWrite& write) {
  ScopedLock lock(mutex_);
  move_slices_to_data(write);
  for (Sector& sector : watched()) {
    if (!overlaps(write, sector.offset)) continue;
    const std::optional<uint64_t> digest = digest_after(write, sector.offset);
    sector.digest = digest.value_or(0);
    sector.writer = digest ? &write : nullptr;
    sector.is_known = false;
  }
}

void SectorWatch::end(const DiskWrite& write, bool has_succeeded) {
  ScopedLock lock(mutex_);
  for (Sector& sector : watched()) {
    if (!overlaps(write, sector.offset)) continue;
    sector.is_known = has_succeeded && sector.writer == &write &&
                      sector.digest == digest_after(write, sector.offset);
    sector.writer = nullptr;
  }
}

SectorDigests SectorWatch::known() const {
  SectorDigests known;
  ScopedLock lock(mutex_);
  for (const Sector& sector : sectors_) {
    if (sector.is_known) known[sector.offset] = sector.digest;
  }
  return known;
}

SectorWatch::Sector& SectorWatch::take_recent(uint64_t offset) {
  const std::span recent = std::span(sectors_).first(kRecent);
  auto sector = std::ranges::find(recent, offset, &Sector::offset);
  if (sector == recent.end()) {
    sector = std::ranges::min_element(recent, {}, &Sector::turn);
    *sector = {.offset = offset};
  }
  sector->turn = ++turns_;
  return *sector;
}

// Zeros would not tell a copy from an empty volume.
void SectorWatch::move_slices_to_data(const DiskWrite& write) {
  if (slice_bytes_ == 0 || write.kind != DiskWrite::Kind::kData) return;
  for (uint64_t at = next_sector(write.offset); covers(write, at) && at / slice_bytes_ < kSlices;) {
    Sector& slice = sectors_[kRecent + at / slice_bytes_];
    if (slice.turn == 0 && data_of(write, at) != kZeros) slice = {.offset = at, .turn = ++turns_};
    at = slice.turn == 0 ? at + kSectorBytes : (at / slice_bytes_ + 1) * slice_bytes_;
  }
}

std::span<SectorWatch::Sector> SectorWatch::watched() {
  return std::span(sectors_).first(slice_bytes_ != 0 ? sectors_.size() : kRecent);
}

}  // namespace pageferry::qemu
