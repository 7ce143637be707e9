#pragma once

// How far a move has come and when, as LibvirtControl reads that from its status.

#include <cmath>

#include "agent/host/records/history.h"
#include "agent/libvirt/libvirt_control.h"

namespace pageferry {

inline bool is_in_precopy_under_a_manager(const v1::Migration& move) {
  return move.managed() && move.role() == v1::ROLE_SOURCE &&
         (move.phase() == v1::PHASE_PREPARE || move.phase() == v1::PHASE_PRECOPY);
}

inline bool is_open(const v1::Migration& move) { return move.phase() != v1::PHASE_ENDED; }

inline int64_t ended_unix_ms(const v1::Migration& move) {
  return static_cast<int64_t>(std::ceil(ended_unix_s(move) * 1e3));
}

inline std::pair<int64_t, int64_t> span_of(const v1::Migration& move) {
  return {move.started_unix_ms(), is_open(move) ? INT64_MAX : ended_unix_ms(move)};
}

// `stopped` is as in vmm::Facts.
inline ownership::Vcpus vcpus_after(std::pair<int64_t, int64_t> span,
                                    std::optional<int64_t> stopped) {
  if (!stopped) return ownership::Vcpus::kUntold;
  if (stopped == 0) return ownership::Vcpus::kRunning;
  if (stopped < span.first) return ownership::Vcpus::kStoppedBefore;
  return stopped <= span.second ? ownership::Vcpus::kStoppedByMove
                                : ownership::Vcpus::kStoppedSince;
}

}  // namespace pageferry
