#pragma once

#include <atomic>
#include <span>
#include <string>

#include "guest/latencies.h"
#include "guest/mapping.h"
#include "guest/timeline.h"
#include "guest/workload.h"

namespace pageferry::guest {

// What is known of the VM as a whole.
struct alignas(64) Ledger {
  Timeline timeline;
  std::atomic<uint64_t> runs;  // How often the VM has been resumed, by any guest.
  std::atomic<uint64_t> double_runs;
  std::atomic<uint64_t> bad_reads;
};

// What one vCPU has done.
struct alignas(64) Tally {
  std::atomic<uint64_t> ops;
  std::atomic<Instant> resumed_at;
  std::atomic<Instant> retired_at;  // When its group ran out of pages, or zero.
  std::atomic<Instant> next_due;    // Operations that fell due before this are over.
  std::atomic<uint64_t> late_ops;   // Those of them that were late, in this migration.
  std::array<Latencies, kPhases> slots;
};

// All that must not depend on the memory that moves, nor die with a source guest: a version for
// each unit of memory, and the VM's figures. It is a file that the VM's guests share, or private
// memory that travels in the saved state.
class Truth {
 public:
  // Creates the file if need be, and leaves what it holds alone. With no path the truth is private.
  static Result<Truth> open(const std::string& path, const Workload& workload);

  bool shared() const { return shared_; }
  std::span<std::byte> bytes() const { return {mapping_.get(), mapping_.get_deleter().bytes}; }

  Ledger& ledger() const { return *reinterpret_cast<Ledger*>(mapping_.get()); }
  std::span<Tally> tallies() const { return {reinterpret_cast<Tally*>(&ledger() + 1), vcpus_}; }
  std::atomic<uint32_t>* versions() const {
    return reinterpret_cast<std::atomic<uint32_t>*>(tallies().data() + vcpus_);
  }

  // Zeroes the ledger and the tallies, which may be left from an earlier VM.
  void clear_figures();

 private:
  Mapping mapping_;
  size_t vcpus_ = 0;
  bool shared_ = false;
};

}  // namespace pageferry::guest
