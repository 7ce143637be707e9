#pragma once

#include <functional>
#include <map>
#include <set>
#include <span>
#include <string>
#include <thread>

#include "agent/host/host.h"
#include "core/handover/ledger.h"

namespace pageferry {

// Tells destinations how a migration ended, from the host's history.
//
// A destination that has heard of the pause keeps its copy until it has the source's word. A Source
// repeats that word for a while, but only from its ledger, which the VM's next migration replaces.
// So the history notes that the word is owed, and this keeps calling until it has been confirmed.
//
// It also hands over a VM whose VMM was ended on offer while no agent ran: see offer_note.h.
// And it asks the destination where an earlier agent has left no ending, and the VMM has gone.
class Farewells {
 public:
  // Adds that note to `ended`, before it is saved, if the destination may be left waiting.
  static void note_if_owed(const Record& record, v1::Migration& ended);
  static void note_former_destinations(std::span<const Record> routes, v1::Migration& ended);
  static void note_where_to_ask(const Record& record, v1::Migration& open);

  // Takes up all that the history still owes.
  explicit Farewells(Host& host);

  // Follows each ending. Takes up this migration, if its word is owed. Any thread may call it.
  void add(const std::string& id);
  // This migration's VMM has attached, so its ledger speaks for it, and not the note of its offer.
  void leave_to_ledger(const std::string& id);
  // Its VMM has brought the ledger.
  void stop_asking(const std::string& id);

  // These four are for a migration that is under way, and has had the other `routes`.
  //
  // Fails if any host but `chosen` answers, and shows that it has the VM or may have run it,
  // whatever an operator has stated. It waits for a few seconds at most. It also fails unless
  // the present destination shows that the attempt `left`, if any, has no copy.
  static Result<> check_others_have_no_vm(const Host& host, const Record& record,
                                          std::span<const Record> routes, std::string_view vm,
                                          std::string_view chosen, AttemptId left);
  // Fails if the host at `route` turns the migration away for good, as the source itself does.
  static Result<> check_would_answer(const Host& host, const Record& route, std::string_view vm);
  // Fails if the destination answers for that attempt, or may yet.
  static Result<> check_is_silent(const Host& host, const Record& record, std::string_view vm,
                                  AttemptId left);
  // Runs until it is stopped. Once the VM is handed over, it has the other hosts discard what they
  // have loaded, which a take-over could otherwise run.
  static void discard_other_copies(const std::stop_token& stop, const Host& host,
                                   const std::function<Record()>& record,
                                   std::span<const Record> routes, std::string_view vm);

  // It asks nobody until it has these, since a VMM may still call one of them.
  void set_former_sockets(std::vector<std::string> paths) {
    former_sockets_.store(std::move(paths));
  }

 private:
  struct Schedule {
    Instant since;
    Instant next_call;
  };
  using Schedules = std::map<std::string, Schedule>;

  void run(const std::stop_token& stop);
  bool has_attached(const v1::Migration& past);
  bool may_attach(const v1::Migration& past);
  Result<> ask(v1::Migration open, const std::stop_token& stop);
  Result<> end_as_stayed(v1::Migration open, bool was_cancelled, std::string_view proof);
  Result<> settle(v1::Migration ended, const std::stop_token& stop);
  Result<> settle_former(const v1::Migration& ended, const std::stop_token& stop);
  void note_double_run(v1::Migration& ended, std::string_view peer);
  bool has_namesake(const v1::Migration& offered) const;
  Result<> withdraw_offer(v1::Migration offered);
  Result<> settle_offer(const std::string& id, const std::stop_token& stop);
  Result<Stage> tell(const v1::Migration& ended, const std::optional<wire::Status>& word,
                     const std::stop_token& stop, AttemptId spared = {},
                     wire::Status* answer = nullptr);

  Host& host_;
  Synchronized<Schedules> owed_;
  Synchronized<std::set<std::string>> offers_;  // Those among them that have only their note.
  Synchronized<std::optional<std::vector<std::string>>> former_sockets_;
  EventFd bell_;
  std::jthread thread_;
};

}  // namespace pageferry
