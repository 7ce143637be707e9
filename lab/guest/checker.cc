#include "guest/checker.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <thread>

#include "guest/content.h"

namespace pageferry::guest {
namespace {

// Versions are even, and the low bit is the unit's lock.
constexpr uint32_t kLocked = 1;
constexpr uint32_t kZeros = 0;
constexpr uint32_t kFirstData = 2;
constexpr uint32_t next_version(uint32_t version) { return std::max(version + 2, kFirstData); }

constexpr uint64_t kMaxComplaints = 10;

// Returns the unit's version. Storing a version unlocks it.
uint32_t lock(std::atomic<uint32_t>& word) {
  for (int tries = 0;; ++tries) {
    uint32_t version = word.load(std::memory_order_relaxed) & ~kLocked;
    if (word.compare_exchange_weak(version, version | kLocked)) return version;
    // A lock is held for well under a microsecond, unless its holder has lost its core.
    if (tries > 200) std::this_thread::sleep_for(20us);
  }
}

// Gives each core one long stretch, so that they seldom wait on the same huge page.
void for_each_unit_in_parallel(uint64_t bytes, uint64_t unit_bytes, auto visit) {
  uint64_t units = bytes / unit_bytes;
  uint64_t cores = std::max(std::thread::hardware_concurrency(), 1U);
  uint64_t stretches = std::clamp<uint64_t>(bytes / (16 * kMiB), 1, cores);
  std::vector<std::jthread> threads;
  for (uint64_t i = 0; i < stretches; ++i) {
    threads.emplace_back([=, first = units * i / stretches, end = units * (i + 1) / stretches] {
      for (uint64_t unit = first; unit < end; ++unit) visit(unit * unit_bytes);
    });
  }
}

}  // namespace

Checker::Checker(const Workload& workload, const Memory& memory, const Truth& truth)
    : workload_(workload),
      memory_(memory),
      versions_(truth.versions()),
      unit_bytes_(workload.unit_bytes()),
      seed_(workload.seed_for(Draw::kData)) {}

std::atomic<uint32_t>& Checker::version_at(uint64_t offset) const {
  return versions_[offset >> std::countr_zero(unit_bytes_)];
}

uint64_t Checker::key(uint64_t offset, uint32_t version) const {
  return version == kZeros ? 0 : derive(seed_ + offset, version) | 1;
}

std::span<const std::byte> Checker::readable(uint64_t offset) const {
  return {memory_.for_reading(offset), unit_bytes_};
}

std::span<std::byte> Checker::writable(uint64_t offset) const {
  return {memory_.for_writing(offset), unit_bytes_};
}

// It goes by the pages that were asked for, so that a fallback to shmem changes no data.
bool Checker::starts_as_zeros(uint64_t offset) const {
  if (workload_.zero_fraction == 0) return false;
  const Memory::Region& region = memory_.region_at(offset);
  const RegionShape& shape = workload_.regions[&region - memory_.regions().data()];
  uint64_t pages = shape.bytes / shape.page_bytes;
  uint64_t rank = shuffle((offset - region.offset) / shape.page_bytes, pages,
                          derive(workload_.seed_for(Draw::kZeroPages), region.offset));
  return std::cmp_less(rank, std::llround(workload_.zero_fraction * static_cast<double>(pages)));
}

void Checker::fill() {
  for_each_unit_in_parallel(memory_.bytes(), unit_bytes_, [this](uint64_t offset) {
    uint32_t version = starts_as_zeros(offset) ? kZeros : kFirstData;
    write_content(writable(offset), key(offset, version));
    version_at(offset).store(version, std::memory_order_relaxed);
  });
}

// Readers of a hot record would queue on its lock, so they take it only to explain a mismatch.
bool Checker::read_unit(uint64_t offset) {
  std::atomic<uint32_t>& word = version_at(offset);
  uint32_t seen = word.load(std::memory_order_acquire);
  if (!(seen & kLocked) && has_content(readable(offset), key(offset, seen))) return true;
  uint32_t version = lock(word);
  bool good = version != seen && has_content(readable(offset), key(offset, version));
  if (!good) complain(offset, version);
  word.store(version, std::memory_order_release);
  return good;
}

bool Checker::read(uint64_t offset, uint64_t bytes) {
  bool good = true;
  for (uint64_t at = offset; at < offset + bytes; at += unit_bytes_) good &= read_unit(at);
  return good;
}

bool Checker::rewrite(uint64_t offset, uint64_t bytes) {
  bool good = true;
  for (uint64_t at = offset; at < offset + bytes; at += unit_bytes_) {
    uint32_t version = lock(version_at(at));
    if (!has_content(readable(at), key(at, version))) {
      complain(at, version);
      good = false;
    }
    write_content(writable(at), key(at, next_version(version)));
    version_at(at).store(next_version(version), std::memory_order_release);
  }
  return good;
}

uint64_t Checker::verify() {
  std::atomic<uint64_t> bad_units = 0;
  for_each_unit_in_parallel(memory_.bytes(), unit_bytes_, [&](uint64_t offset) {
    if (!read_unit(offset)) ++bad_units;
  });
  std::span ballast = memory_.ballast();
  for_each_unit_in_parallel(ballast.size(), unit_bytes_, [&](uint64_t offset) {
    if (has_content(ballast.subspan(offset, unit_bytes_), 0)) return;
    ++bad_units;
    if (complaints_++ >= kMaxComplaints) return;
    fmt::print(stderr, "pageferry-guest: the ballast is not zeros at {:#x} of its file\n", offset);
  });
  return bad_units;
}

void Checker::expect_zeros(uint64_t offset, uint64_t bytes) {
  for (uint64_t at = offset; at < offset + bytes; at += unit_bytes_) version_at(at) = kZeros;
}

void Checker::plant(Damage damage, uint64_t offset, uint64_t bytes) {
  for (uint64_t at = offset; at < offset + bytes; at += unit_bytes_) {
    uint32_t version = next_version(lock(version_at(at)));
    switch (damage) {
      case Damage::kZeroed:
        write_content(writable(at), 0);
        break;
      case Damage::kStale:
        break;
      case Damage::kTorn:
        write_content(writable(at).first(unit_bytes_ / 2), key(at, version));
        break;
      case Damage::kMisplaced:
        write_content(writable(at), key(at + bytes, version));
        break;
    }
    version_at(at).store(version, std::memory_order_release);
  }
}

const char* Checker::diagnose(uint64_t offset, uint32_t version) const {
  std::span<const std::byte> unit = readable(offset);
  if (has_content(unit, key(offset, version))) return "wrong at first, and right now";
  if (has_content(unit, 0)) return "zeroed";
  if (has_content(unit.first(32), key(offset, version))) return "torn";
  for (uint32_t age = 2; age < std::min(version, 20'000U); age += 2) {
    if (has_content(unit, key(offset, version - age))) return "stale";
  }
  return "misplaced or garbled";
}

void Checker::complain(uint64_t offset, uint32_t version) {
  if (complaints_++ >= kMaxComplaints) return;
  fmt::print(stderr, "pageferry-guest: the {} bytes at offset {:#x} (version {}) are {}\n",
             unit_bytes_, offset, version / 2, diagnose(offset, version));
}

}  // namespace pageferry::guest
