#pragma once

#include <gmock/gmock.h>

#include <vector>

#include "core/handover/ledger.h"

// What the tests of the core share.
namespace pageferry {

inline constexpr Instant kStart{100s};
inline constexpr LaneId kUrgentLane = LaneId::of(Channel::kUrgent, 0);
inline constexpr LaneId kBulkLane = LaneId::of(Channel::kBulk, 0);

// A ledger, with the layout and the memory that it needs.
struct TestLedger {
  TestLedger(const Record& record, const std::vector<RegionShape>& shapes)
      : layout(shapes),
        words(Ledger::bytes_for(record.role, layout) / sizeof(uint64_t)),
        ledger(Ledger::create(memory(), layout, record)) {}

  std::span<std::byte> memory() { return std::as_writable_bytes(std::span(words)); }
  // What a restarted agent would find.
  Result<Ledger> reopen() { return Ledger::open(memory(), layout); }

  Layout layout;
  std::vector<uint64_t> words;
  Ledger ledger;
};

}  // namespace pageferry
