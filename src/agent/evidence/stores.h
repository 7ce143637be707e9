#pragma once

#include "agent/authenticator.h"
#include "agent/evidence/attendance.h"
#include "core/ownership/evidence.h"

namespace pageferry {

// Reads what bears on who owns a VM into the values that core/ownership decides on, and writes
// down what it has decided. core/ownership/README.md lists the stores. Any thread may use it.
class Stores {
 public:
  Stores(Host& host, Roster& roster, Attendance& attendance, const Authenticator& authenticator)
      : host_(host), roster_(roster), attendance_(attendance), authenticator_(authenticator) {}

  // None of these waits for the disk.
  std::optional<ownership::Move> saved(MigrationId id);
  ownership::Evidence evidence_on(const ownership::Move& copy);
  ownership::ManagersEvidence managers_evidence_on(const ownership::Move& copy);
  // The caller adds what is listed.
  ownership::TakeOverEvidence evidence_for_take_over(const v1::Migration& copy);
  ownership::CallEvidence evidence_on_call(const wire::Hello& hello, std::string_view peer,
                                           const Migrations& running);

  // The migrations that are under way, without the attempts whose place another has taken.
  Migrations current_attempts();
  void end_superseded_attempts();

  // These may wait for the disk.
  void note_boot(const Vm& vm);
  void forget_namesake(const std::string& id);
  void stop_awaiting_source(const std::string& id, LastWord why, bool may_have_failed = false);

 private:
  std::vector<ownership::AttachedVmm> vmms_of(std::string_view vm);
  std::vector<ownership::Move> moves_under_way(std::string_view vm);
  bool is_superseded(const Record& attempt);

  Host& host_;
  Roster& roster_;
  Attendance& attendance_;
  const Authenticator& authenticator_;
};

}  // namespace pageferry
