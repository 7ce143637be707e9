#pragma once

#include <string>
#include <string_view>

#include "core/summary.h"
#include "pageferry/v1/agent.pb.h"

namespace pageferry {

std::string to_string(MigrationId id);

// Turns one migration's summaries into what the API says of it. It remembers enough to tell the
// present rate, and to keep progress from falling.
class StatusWriter {
 public:
  StatusWriter(std::string vm, uint64_t memory_bytes, bool tls);

  v1::Migration write(const Summary& summary, Instant now);

 private:
  void write_rate(const Summary& summary, Instant now, v1::Migration& status);

  v1::Migration fixed_;
  double progress_ = 0;
  Instant sampled_at_;
  uint64_t sampled_bytes_ = 0;
  Rate rate_;
};

void log_status(std::string_view event, const v1::Migration& status);

// What a destination says of a migration that has ended and is only in its history.
wire::Status last_word(const v1::Migration& ended);

}  // namespace pageferry
