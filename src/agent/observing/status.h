#pragma once

#include <string>
#include <string_view>

#include "agent/host/records/as_shown.h"
#include "agent/observing/time_left.h"
#include "core/ownership/move.h"
#include "pageferry/v1/agent.pb.h"

namespace pageferry {

std::string to_string(MigrationId id);
MigrationId id_in(std::string_view text);

// Turns one migration's summaries into what the API says of it. It remembers enough to tell the
// present rate, and notes in the ledger what it has shown, so that no later agent shows less.
class StatusWriter {
 public:
  StatusWriter(std::string vm, const Ledger& ledger, bool tls);

  void set_vmm(uint32_t presence_id, Ticket ticket) {
    fixed_.set_presence_id(presence_id);
    fixed_.set_vmm_ticket(ticket.value);
  }
  v1::Migration write(const Summary& summary, Instant now);

 private:
  void write_rate(const Summary& summary, Instant now, v1::Migration& status);

  v1::Migration fixed_;
  const Ledger& ledger_;
  Shown& shown_;
  const bool was_over_;  // An earlier agent has shown its end.
  // A summary has only the bytes of this agent and this attempt.
  const Instant counts_since_;
  const Duration earlier_turn_wait_;
  Instant sampled_at_;
  uint64_t sampled_bytes_ = 0;
  Rate rate_;
  TimeLeft time_left_;
};

void log_status(std::string_view event, const v1::Migration& status);

// What a host says of a migration that has ended and is only in its history.
wire::Status last_word(const v1::Migration& ended);

// What the rules of ownership need to know of a status, or of an entry in the history.
ownership::Move to_move(const v1::Migration& known);
std::optional<ownership::Move> to_move(const std::optional<v1::Migration>& known);
std::vector<ownership::Move> moves_of(std::string_view vm, std::span<const v1::Migration> all);

}  // namespace pageferry
