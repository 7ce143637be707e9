#pragma once

#include <functional>
#include <optional>

#include "core/handover/ending.h"
#include "core/settings.h"

namespace pageferry {

// The source's stages, which say whether it may run the VM. lab/model checks them against the
// destination's. Its owner moves memory, and says when it would like to pause and to hand over.
//
// Until it hands the VM over, the source may end the migration and run the VM on. From then on, it
// takes the VM back only if the destination promises never to run it, or on an operator's word. No
// timeout does so.
//
// A VM with a manager is first offered. It is handed over only at a step that the manager cannot
// take back: it claims the VM in order to run it at the destination, or it ends the VMM here. Until
// then the manager can keep it here without a word from the other host. If it does both, whichever
// is heard here first wins.
//
// A destination may give such a VM back, and then keeps its copy. So the source stays in its stage
// until its VMM has answered the resume. If that VMM goes without having run the VM, the
// destination is asked to keep it after all. A take-back waits for that answer in the same way,
// since the operator may be wrong, and the destination then needs the rest of the memory.
//
// A source whose VMM has gone cannot take a VM back. Where it otherwise would, or has
// meant to, it keeps the memory
// and the state, leaves that attempt, and is replaced by a source that can begin another. The VM
// then has no VMM anywhere, and no host can know that nobody has booted it afresh. So each further
// attempt takes an operator's word.
class SourceHandover {
 public:
  // Carries on from wherever the ledger stands. `on_ending` is called once an ending is in it,
  // or the attempt has been left.
  SourceHandover(Ledger& ledger, const Settings& settings, Wakeups& wakeups,
                 std::function<void()> on_ending);

  void watch_vmm(HasExited has_exited) { has_exited_ = std::move(has_exited); }
  // handle_namesake() may come late to an agent that was away, so this is asked before a handover.
  void watch_for_namesake(FindNamesake look) { find_namesake_ = std::move(look); }
  // The same while the VMM lives, which is asked before a refusal makes that resume the VM.
  void watch_for_later_run(std::function<bool()> look) { has_run_here_ = std::move(look); }

  Stage stage() const { return ledger_.stage(); }
  // An attempt that is never chosen must be free to time out, so none hears of the pause sooner.
  Stage stage_to_tell() const { return is_between_attempts() ? Stage::kPreparing : stage(); }
  bool is_over() const { return has_ended(stage()) || has_left_attempt_; }
  Stage peer_stage() const { return peer_stage_; }
  // When it first heard that the destination owns the VM, or kNever.
  Instant peer_resumed() const { return peer_resumed_; }

  // Whether a destination that does not know the migration may begin it.
  bool may_begin(Instant now) const {
    return ledger_.record().attempt == AttemptId{} && !is_over() && !waits_for_operator(now);
  }
  bool is_between_attempts() const { return ledger_.record().is_between_attempts(); }
  bool waits_for_operator(Instant now) const {
    return is_between_attempts() && now >= word_lapses_;
  }
  // This attempt, if any, may still hold a copy that a take-over could run, so the VM must go to no
  // other host until that has said otherwise, or take_back() has been told that it is off.
  AttemptId left_unheard() const {
    return is_between_attempts() ? ledger_.marks().left_unheard : AttemptId{};
  }
  // For Hello::after.
  std::optional<AttemptId> attempt_to_follow() const;
  bool would_begin_again() const { return vmm_gone_ && could_begin_again(); }
  // The VM is to stay, but would be kept for another attempt if its VMM died first. Its
  // state may yet come.
  bool may_take_ending_back() const { return has_to_resume(); }
  bool has_left_attempt() const { return has_left_attempt_; }
  // Why the last attempt has failed, while there is none.
  std::string_view last_failure() const { return last_failure_.view(); }
  // Fails if the status is from another attempt than the one that has our memory, or cannot be
  // true, or needs an operator. Only one that has passed goes to handle_status().
  Result<> admit_status(const wire::Status& status, Instant now);
  void handle_status(const wire::Status& status, Instant now);
  // The status claims the VM. That counts only for kClaimLease from when it is known to have been
  // so: since then the manager may have given up, or its host may have gone.
  void handle_claim(const wire::Status& status, Instant now);

  // The destination answers without the ledger, and a VMM that may have that lives there.
  void handle_vmm_may_return(Instant now) { peer_vmm_seen_ = now; }

  // The steps forward. Each may be taken only while its condition holds.
  bool may_start_copying() const {
    return is_ready_in(Stage::kPreparing) && prepared_ && peer_stage_ == Stage::kCopying;
  }
  void start_copying(Instant now);
  bool is_prepared() const { return prepared_; }
  bool may_pause() const { return is_ready_in(Stage::kCopying) && prepared_; }
  // The VMM may die in the pause, so that has to wait until the destination has noted that it
  // comes, and will not time out. announce_pause() returns whether that is news.
  bool peer_awaits_pause() const { return peer_awaits_pause_; }
  bool announce_pause();
  void pause(Instant now);
  // The VM is loaded at the destination, and has been neither offered nor handed over.
  bool may_let_go() const { return is_loaded() && !is_offered(); }
  // With the VMM gone, one that has yet to attach may have booted the VM afresh. This is true while
  // such a one is waited for, which has a bound, since any user can pose as one.
  bool awaits_other_vmm(Instant now);
  void watch_for_unheard_vmm(std::function<bool()> look) { sees_unheard_vmm_ = std::move(look); }
  // Hands the VM over, or offers it if it has a manager. `whole` is whether all memory has arrived.
  void let_go(bool whole, Instant now);
  bool is_offered() const { return ledger_.record().offer != wire::Offer::kNone; }
  void hand_over_if_claimed(Instant now);
  // The destination could still refuse the VM that was offered, and the VMM here has exited.
  bool cannot_take_offer_back() {
    return stage() == Stage::kHandedOver && is_offered() && peer_resumed_ == kNever &&
           !vmm_lives() && !may_have_returned();
  }

  // The VMM's tasks, and their results. Each result may come late, and is then ignored.
  Task next_task() const;
  void handle_prepared(const Result<>& result, Instant now);
  void handle_paused(const Result<uint64_t>& state_bytes, Instant now);
  // A resume that fails is tried again for a while. Then the VM is left paused.
  void handle_resumed(const Result<>& result, Instant now);
  void handle_done(Task task);
  // The VMM has gone, and every answer that it gave has been handed in.
  void handle_vmm_gone(Instant now);
  void handle_memory_lost(Instant now);
  // Another VMM has run a VM of this name here. If ours has gone, that is the VM booted afresh, and
  // this copy is handed over no more.
  // If its manager calls it another VM, the handover waits for an operator's retry or abandon.
  void handle_namesake(Instant now);
  bool is_held_in_doubt() const {
    return ledger_.marks().is_doubted != 0 && stage() == Stage::kPaused && is_offered();
  }
  // Returns when to call it again.
  Instant handle_time(Instant now);
  Resumption resumption() const { return resumption_; }
  // Why the last resume failed, while it is being tried again.
  const std::optional<wire::Reason>& resume_failure() const { return resume_failure_; }
  // The VMM has gone, and the VM's state was with an earlier agent. Only the destination can have
  // it.
  bool is_left_without_state() const {
    return vmm_gone_ && !state_bytes_ && stage() == Stage::kPaused && peer_stage_ < Stage::kPaused;
  }
  bool may_need_state() const {
    return (stage() >= Stage::kPausing && !has_ended(stage())) || has_to_resume();
  }
  // Without a size, the ledger could not be read just now.
  void handle_kept_state(std::optional<uint64_t> state_bytes) {
    kept_state_bytes_ = state_bytes;
    may_have_kept_state_ = true;
  }
  // The size of the state that an earlier agent has kept, if this one is waiting for the VMM's.
  std::optional<uint64_t> state_to_fall_back_on() const {
    bool is_wanted = next_task() == Task::kPause && !has_only_unmarked_state();
    return is_wanted ? kept_state_bytes_ : std::nullopt;
  }
  // The size of the VM's state, once this agent has it.
  std::optional<uint64_t> state_bytes() const { return state_bytes_; }

  // Ends the migration if the destination has asked for that, and the VM can still run here.
  void keep_if_asked(Instant now);
  // The VM can still stay here, and its manager has not been offered it.
  bool may_give_up() const { return stage() < Stage::kHandedOver && !vmm_exited_ && !is_offered(); }
  // Ends the migration, unless the VM has been handed over or offered with all its memory, or that
  // is its only way to live on.
  void give_up(std::string_view reason, Instant now);
  // When to give up, if the destination's silence will be too long at `unreachable_at`.
  // A manager may allow the paused VM `max_downtime` on top of the usual timeout.
  Instant give_up_at(Instant unreachable_at, Duration max_downtime) const;

  // The operator.
  Result<> cancel(Instant now);
  Result<> abandon(Instant silent_since, Instant now);
  // Runs the VM here again after the handover, on the operator's word that the destination is
  // powered off and never ran it. `silent_since` is when the last lane went down, or kNever if one
  // is up. Without a VMM, it only leaves that attempt. If the VMM will not begin to resume the VM,
  // as when its fence refuses, the migration goes on.
  Result<> take_back(Instant silent_since, Instant now);
  const std::optional<wire::Reason>& take_back_failure() const { return take_back_failure_; }
  // The operator's word that the VM has not been started elsewhere. It is good for one attempt, and
  // lapses with this agent, or if the destination is silent for too long before that is chosen.
  Result<> retry(Instant now);
  Result<> check_may_retry() const {
    return is_held_in_doubt() ? Result<>() : check_is_between_attempts();
  }
  // Makes way for a source that calls another host. That is safe only between attempts, when no
  // destination has the VM, or can be handed it.
  Result<> check_is_between_attempts() const;
  Result<> leave_destination();
  // The manager. This ends the migration, unless the VM has been handed over.
  void keep(Instant now);

  // The lanes stay up until the destination has said an ending too, or has been waited for enough.
  bool needs_lanes() const { return needs_lanes_; }
  bool is_cleaned_up() const { return clean_up_.is_done(); }

 private:
  bool agrees_to_keep() const {
    return asked_to_keep_ && stage() < Stage::kHandedOver && !vmm_exited_ && !is_offered();
  }
  bool vmm_lives();
  Result<> check_peer_is_gone(Instant silent_since, Instant now) const;
  bool could_begin_again() const;
  bool has_all_of_the_vm() const;
  bool may_have_been_saved() const;
  // A boot elsewhere would not make this copy stale, so it goes on only on an operator's word.
  bool has_only_unmarked_state() const {
    return stage() == Stage::kPausing && ledger_.unmarked_state_bytes().has_value();
  }
  bool may_be_stale() const { return ledger_.marks().peer_has_owned != 0; }
  void hand_over(Instant now);
  void end_without_state(std::string_view why, Instant now);
  void end_if_superseded(Instant now);
  void follow_refusal(Instant now);
  void leave_attempt(std::string_view why);
  void make_way();
  void give_copy_up(std::string_view why, Instant now);
  bool is_returning() const { return stage() == Stage::kHandedOver && ledger_.is_given_back(); }
  bool was_asked_back() const {
    return stage() == Stage::kHandedOver && ledger_.marks().was_asked_back != 0;
  }
  bool is_taking_back() const { return was_asked_back() && is_returning(); }
  bool has_never_resumed() const { return ledger_.resume_note().load() == ResumeNote::kNotBegun; }
  void call_take_back_off(std::string_view why);
  void end_if_run_after_refusal(Instant now);
  bool may_have_returned();
  void finish_return(Instant now);
  bool has_to_resume() const;
  void give_up_resuming();
  void end_resuming(Resumption how, std::string_view why = {});
  Instant expire_lanes(Instant now);
  bool is_ready_in(Stage wanted) const { return stage() == wanted && !agrees_to_keep(); }
  Result<> check_has_not_run_since(const wire::Status& refusal) const;
  bool is_possible(const wire::Status& status) const;
  bool is_loaded() const { return is_ready_in(Stage::kPaused) && peer_stage_ == Stage::kPaused; }
  void advance(Stage stage, Instant now, std::string_view reason = {}, Remark remark = {});
  std::string_view how_to_keep() const {
    return is_offered() ? "only its manager can keep it here now" : "use cancel instead";
  }
  std::string_view peer() const { return ledger_.record().peer.view(); }

  Ledger& ledger_;
  const Settings& settings_;
  Wakeups& wakeups_;
  const std::function<void()> on_ending_;

  bool prepared_ = false;
  std::optional<uint64_t> state_bytes_;
  std::optional<uint64_t> kept_state_bytes_;
  bool may_have_kept_state_ = false;
  Instant saved_ = kNever;  // When this agent got the state.
  HasExited has_exited_;
  FindNamesake find_namesake_ = [](bool) { return Namesake::kNone; };
  std::function<bool()> has_run_here_;
  bool has_had_word_ = false;
  std::function<bool()> sees_unheard_vmm_;
  unsigned looks_for_vmm_ = 0;
  Instant next_look_for_vmm_;
  bool vmm_exited_ = false;  // Its last answer may still be on its way.
  bool vmm_gone_ = false;
  Resumption resumption_ = ledger_.marks().resumption;
  unsigned failed_resumes_ = 0;
  Instant resume_failed_;
  std::optional<wire::Reason> resume_failure_;
  Instant resume_at_ = kNever;
  CleanUp clean_up_;
  bool needs_lanes_ = stage() != Stage::kCompleted;

  Stage peer_stage_ = Stage::kPreparing;
  bool is_taken_back_ = false;
  std::optional<wire::Reason> take_back_failure_;
  bool peer_lacks_state_ = false;
  std::optional<wire::Reason> asked_to_keep_;
  Instant claim_lapses_;
  Instant peer_resumed_ = kNever;
  bool peer_awaits_pause_ = false;
  std::optional<Instant> peer_vmm_seen_;

  std::optional<wire::Reason> refusal_;  // It came after the VMM had exited.
  bool has_left_attempt_ = false;
  Instant word_lapses_;
  wire::Reason last_failure_ = ledger_.record().reason;
};

}  // namespace pageferry
