#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/throttle.h"
#include "base/units.h"
#include "base/vm_spec.h"
#include "guest/random.h"

namespace pageferry::guest {

// A vCPU group, with the keys and the defaults of the scenario format.
struct Group {
  enum class Pattern { kUniform, kZipf, kSequential, kDistinct };
  enum class Active { kAlways, kBeforeSwitchover, kAfterSwitchover };

  std::string name;
  size_t vcpus = 1;
  double range_begin = 0;
  double range_end = 1;
  uint64_t record_bytes = 8 * kKiB;
  Pattern pattern = Pattern::kUniform;
  double theta = 0.99;
  uint64_t cluster_bytes = 0;  // Anything less than a record means one record.
  Duration shift_every{};      // Zero means never.
  uint32_t touches = 1;
  double write_fraction = 0;
  double ops_per_s = 0;
  Duration burst_every{};
  Active active = Active::kAlways;

  bool flat_out() const { return ops_per_s == 0 && burst_every == Duration::zero(); }

  // How many of one vCPU's operations fall due in a second, unless it runs flat out.
  double due_per_s() const { return burst_every > 0s ? 1 / to_seconds(burst_every) : ops_per_s; }
};

// What random numbers are drawn for. Each purpose has its own stream.
enum class Draw { kData, kZeroPages, kPattern, kWalk, kArrivals };

// All that the guests of one VM must agree on.
struct Workload {
  uint64_t seed = 1;
  std::vector<RegionShape> regions;
  uint64_t ballast_bytes = 0;
  double zero_fraction = 0;
  bool lend_pages = false;  // It only changes how traps are looked for.
  bool dirty_log = false;
  bool log_starts_empty = false;
  Duration trap = 2us;  // What the log costs a first write to a block.
  Throttling throttling = Throttling::kWriters;
  std::vector<Group> groups;

  uint64_t seed_for(Draw draw) const { return derive(seed, static_cast<uint64_t>(draw)); }
  uint64_t memory_bytes() const;
  uint64_t largest_page_bytes() const;
  size_t vcpus() const;

  // The stretch of memory that has one version and one lock: the smallest record, up to 4 KiB.
  uint64_t unit_bytes() const;
};

// Reads a VM's object of a scenario file. Unless `regions` is empty, it replaces `memory` and
// `page_size` with a list such as "64MiB:2MiB,1048576:4096".
Result<Workload> parse_workload(std::string_view json, std::string_view regions, uint64_t seed);

// Like parse_size(), but a bare number counts bytes.
Result<uint64_t> parse_bytes(std::string_view text);

}  // namespace pageferry::guest
