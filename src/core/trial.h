#pragma once

#include <cstdint>
#include <string>

// Rival designs, side by side for as long as it takes to measure them. The table [trial] of the
// configuration picks among them. The losers go, and this file with them.
namespace pageferry {

struct Trial {
  // How bulk is bounded: "both", "pacing" with no feedback, receiver "credit" alone, or "none".
  std::string bound = "both";
  // The most blocks in one frame.
  uint64_t chunk_blocks = 64;
  // The order inside a storm: "due", "fifo", most "waiters" first, or chunks in "turns".
  std::string order = "due";
  // How many blocks share a fingerprint.
  uint64_t fingerprint_blocks = 1;
  // How long a thread polls before it sleeps, and which do: "urgent" or "all".
  int64_t poll_us = 0;
  std::string pollers = "urgent";
  // False: one channel, on which a fault only picks the next page.
  bool preempt = true;
  bool read_ahead = true;
  bool skip_rewritten = false;
  // Which lanes are realtime: "all", "urgent" or "none". The others are merely not nice.
  std::string realtime = "all";
  int64_t bulk_lead_us = 100;
  int64_t urgent_lead_us = 1500;
  int64_t window_us = 150;
  int64_t tolerance_us = 25;
};

inline Trial trial;

}  // namespace pageferry
