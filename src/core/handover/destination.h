#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "core/handover/observation.h"
#include "core/handover/summary.h"
#include "core/lending/lending.h"
#include "core/link/lane_status.h"
#include "core/transfer/pending_faults.h"
#include "core/transfer/receiver.h"
#include "core/transfer/state_parts.h"

namespace pageferry {

// A lane's next step at the destination.
using DestinationStep = std::variant<Wait, HangUp, wire::Frame>;

// The destination's side of one migration. core/driving.h says how to drive it.
//
// It runs the VM only after the source has said that it gave the VM up, or an operator that the
// source is powered off. Until then it may refuse the VM, for good, which lets the source run it
// on. But a source whose VMM has died cannot do that. So once the source has paused, no timeout
// ends the destination, and after a cancel or a failed load it only asks the source to keep the VM.
class Destination {
 public:
  // Carries on from wherever the ledger stands.
  Destination(Ledger& ledger, const Settings& settings, Instant now);

  // Lanes. A lane's last connection is closed, and reported as down, before its next says hello. An
  // error ends the connection.
  Result<> handle_hello(const wire::Hello& hello, Instant now);
  void handle_lane_down(LaneId lane, Instant now);
  DestinationStep poll_lane(LaneId lane, Instant now);

  // Each frame is begun when it has been decoded, and finished once its payload is in and checked.
  // A chunk's payload is written between begin_write() and end_write(), in any number of goes.
  // `unread_for` is how long it lay in this host before that, for which the link is not to blame.
  Result<> begin_frame(LaneId lane, const wire::Frame& frame, Instant now,
                       Duration unread_for = {});
  std::optional<BlockMask> begin_write(LaneId lane) { return receiver_.begin_write(lane); }
  void end_write(LaneId lane);
  // How allocating small pages for a chunk went. A shortage ends precopy. Once the VM is paused it
  // is waited out: the lane goes down, and its chunk comes again. kInvalid is no shortage: the
  // memory was cut short.
  void handle_allocated(const Result<>& result, Instant now);
  // While this is true, a lane stores a StatePart's payload before it finishes the frame.
  bool wants_state() const { return stage() == Stage::kCopying && !has_state_; }
  // Fills `sealed` with runs of pages that have to be placed.
  Result<> finish_frame(LaneId lane, const wire::Frame& frame, std::vector<PageRange>& sealed,
                        Instant now);

  // News from Intake, which goes to the source at once.
  void handle_rivals(const wire::Rivals& rivals);

  // Returns true if the page is sealed already. Then it only has to be placed.
  bool handle_fault(PageIndex page, Instant now, ThreadId thread = {});
  size_t waiting_pages() const { return faults_.waiting_pages(); }
  // For Task::kPlace: fills `runs` with a few of the pages that lanes have left unplaced.
  void take_unplaced(std::vector<PageRange>& runs);
  uint64_t missing_bytes() const { return receiver_.missing_bytes(); }
  // Follows each placing, however it went. `mapped` is true if the kernel mapped all of them anew,
  // which it also does for a page that it has unmapped meanwhile, as when it swaps.
  void handle_placed(PageRange pages, bool mapped, Instant now);

  // Only if the migration lends pages; see core/lending/lending.h. Faults on huge pages then come
  // here, with their offset in the page. After each of these calls and each frame there may be
  // loans and recalls to see to.
  void handle_block_fault(PageIndex page, uint64_t offset, Instant now, ThreadId thread = {});
  std::optional<Loan> poll_loan() { return is_lending() ? lending_->poll_loan() : std::nullopt; }
  void handle_lent(const Loan& loan, Instant now);
  bool has_recall() const { return is_lending() && lending_->has_recall(); }
  Instant plan_recalls(Instant now) { return is_lending() ? lending_->plan_recalls(now) : kNever; }
  std::optional<Recall> poll_recall() {
    return is_lending() ? lending_->poll_recall() : std::nullopt;
  }
  void handle_taken_back(PageRange pages, Instant now);

  // Tasks.
  Task next_task() const;
  void handle_prepared(const Result<>& result, Instant now);
  void handle_loaded(const Result<>& result, Instant now);
  void handle_resumed(const Result<>& result, Instant now);
  void handle_wound_up();
  void handle_vmm_gone(Instant now);
  void handle_memory_lost(Instant now);
  // Returns when to call it again.
  Instant handle_time(Instant now);

  // The operator. These are in destination_operator.cc. cancel() fails with kPending until the
  // source has decided, and may be repeated to learn what it did.
  Result<> cancel(Instant now);
  Result<> abandon(Instant now);
  // Runs a VM that is all here, on the operator's word that the source is powered off.
  Result<> take_over(Instant now);
  Summary summary(Instant now) const;
  void observe(Observation& into, Instant now) const;

  Wakeups poll_wakeups();
  Stage stage() const { return ledger_.stage(); }
  // From the pause to the end, unless the source is out of reach.
  bool expects_faults() const {
    return receiver_.frozen() && !has_ended(stage()) && !lane_status_.up().empty();
  }
  // A source that has yet to hear any other ending gets it from the host's history.
  bool is_finished() const { return wound_up_ && lane_status_.up().empty(); }

 private:
  struct Lane {
    Instant greeted;
    Instant arrival;  // Of the frame that has begun, or of the first of its batch.
    bool in_batch = false;
    std::optional<wire::Ack> ack;
  };

  Result<> handle_status(const wire::Status& status, Instant now);
  wire::Status status_for(LaneId lane, Stage told);
  void finish_state(Instant now);
  void leave_unplaced(ChunkRange chunks, std::vector<PageRange>& sealed);
  void drop(LaneId lane, Instant now);
  void retry_later(const Error& failure, Instant now);
  void step(Instant now);
  void take_ownership(Instant now, std::string_view reason = {});
  void advance(Stage stage, Instant now, std::string_view reason = {});
  void give_up(std::string_view reason, Instant now);
  Result<> check_source_may_be_off(Instant now) const;
  std::string waiting_for(Instant now) const;
  bool knows_of_pause() const {
    return ledger_.record().source_has_paused != 0 || receiver_.frozen();
  }
  bool holds_whole_vm() const {
    return (has_state_ || stage() >= Stage::kPaused) && receiver_.missing_bytes() == 0;
  }
  bool asks_to_keep() const {
    return (ledger_.record().wants_cancel != 0 || vmm_failure_) && stage() < Stage::kHandedOver;
  }
  bool is_lending() const {
    return lending_ && stage() != Stage::kPreparing && !has_ended(stage());
  }
  std::optional<wire::LendingFigures> lending_figures() const;
  std::string_view peer() const { return ledger_.record().peer.view(); }

  Ledger& ledger_;
  const Settings settings_;
  Wakeups wakeups_;
  LaneStatus lane_status_;
  Receiver receiver_;
  PendingFaults faults_;
  Stalls stalls_;
  std::optional<Lending> lending_;
  std::array<Lane, LaneId::kCount> lanes_;
  Epoch epoch_;

  std::optional<wire::Rivals> news_;
  ArrivingState state_parts_;
  bool has_state_ = false;
  Instant resumed_ = kNever;
  const bool began_after_handover_ = stage() >= Stage::kHandedOver;
  std::optional<wire::Reason> vmm_failure_;  // Of the last load or resume, which is tried again.
  Instant retry_at_ = kNever;
  bool wound_up_ = false;

  uint64_t placing_ = 0;
  std::vector<ChunkRange> unplaced_;  // Each has sealed pages that nobody is placing.
  std::vector<bool> mapped_;          // By page. It may lack some that are.
  uint64_t placed_twice_ = 0;         // Pages that a frame sealed after they had been mapped.
  uint64_t received_bytes_ = 0;
  wire::Progress progress_;
  std::optional<wire::Reason> source_lost_;
  std::optional<wire::Reason> shortage_;
};

}  // namespace pageferry
