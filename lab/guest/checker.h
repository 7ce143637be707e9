#pragma once

#include <array>

#include "guest/memory.h"
#include "guest/truth.h"
#include "guest/workload.h"

namespace pageferry::guest {

enum class Damage { kZeroed, kStale, kTorn, kMisplaced };
inline constexpr std::array kDamageNames = {"zeroed", "stale", "torn", "misplaced"};

// Reads and writes guest memory, and holds it to the truth. A unit's bytes are a function of the
// seed, its offset and its version, so no wrong unit looks right. Any threads may call at once.
// Offsets and lengths are multiples of the workload's unit.
class Checker {
 public:
  Checker(const Workload& workload, const Memory& memory, const Truth& truth);

  // Gives all memory its first content, on every core.
  void fill();

  // Both say whether every unit held what it should. rewrite() then gives each a new version.
  bool read(uint64_t offset, uint64_t bytes);
  bool rewrite(uint64_t offset, uint64_t bytes);

  // Compares all memory, on every core, and returns how many units are wrong. Ballast must be
  // zeros.
  uint64_t verify();

  // These units are zeros from now on. No vCPU may be using them.
  void expect_zeros(uint64_t offset, uint64_t bytes);

  // Makes a write that goes wrong in the given way, as a faulty mover would.
  void plant(Damage damage, uint64_t offset, uint64_t bytes);

 private:
  std::atomic<uint32_t>& version_at(uint64_t offset) const;
  uint64_t key(uint64_t offset, uint32_t version) const;
  std::span<const std::byte> readable(uint64_t offset) const;
  std::span<std::byte> writable(uint64_t offset) const;

  bool read_unit(uint64_t offset);
  bool starts_as_zeros(uint64_t offset) const;
  const char* diagnose(uint64_t offset, uint32_t version) const;
  void complain(uint64_t offset, uint32_t version);

  const Workload& workload_;
  const Memory& memory_;
  std::atomic<uint32_t>* const versions_;
  const uint64_t unit_bytes_;
  const uint64_t seed_;
  std::atomic<uint64_t> complaints_ = 0;
};

}  // namespace pageferry::guest
