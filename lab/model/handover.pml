/*
 * The handover, as src/core/handover does it, and with its names.
 * README.md says what is checked. Each BUG_ macro plants one mistake, which the checks must find.
 */

#define PREPARING   0
#define COPYING     1
#define PAUSING     2
#define PAUSED      3
#define HANDED_OVER 4
#define COMPLETED   5
#define STAYED      6 /* kCancelled or kFailed, which differ only in what the operator is told. */
#define LOST        7

#define has_ended(stage)       (stage >= COMPLETED)
#define stays_at_source(stage) (stage == STAYED)

/* A destination that has forgotten the migration may begin it again. AttemptId 0 is "none yet". */
#define ATTEMPTS 2
byte attempts;

/* The VMMs, one for each attempt. */
bool s_vmm = true, s_running = true;
bool d_vmm[ATTEMPTS + 1], d_running[ATTEMPTS + 1];
bool ran_at_destination;
#define runners (s_running + d_running[1] + d_running[2])

/* The ledgers. Each can be read only while an agent holds it, and lasts while its VMM does. */
byte s_stage, s_attempt;
bool s_left_paused;
byte d_stage[ATTEMPTS + 1];
bool d_asks_to_keep[ATTEMPTS + 1];

/* The source's keeper holds its memory and its ledger, which has the state. That may have failed. */
bool s_kept;

/*
 * An operator has named another host, where the second attempt then is. The keeper's annex vouches for that.
 * Neither matters once that attempt has been chosen.
 */
bool s_rerouted, s_vouched;

/* What dies with an agent. */
bool s_held = true, s_has_state;
bool s_vmm_gone;     /* The agent has heard so, which may be long after the kernel could tell it. */
bool s_state_unread; /* The VMM has sent it. */
bool s_has_word;     /* An operator's, that the VM has not been started elsewhere. */
byte s_peer_stage;
bool d_held[ATTEMPTS + 1];

/* The destination's history on disk: an attempt, and its ending or else PREPARING. */
byte disk_attempt, disk_stage;

/*
 * The lanes hold all that was ever said, as sets of stages, and deliver any of it at any time or
 * never. That covers loss, repeats and reordering. The source's PAUSED stands for the VM's state too.
 */
byte s_said, d_said[ATTEMPTS + 1];
#define say(set, stage)  set = set | (1 << (stage))
#define said(set, stage) ((set & (1 << (stage))) != 0)

/* An operator has given the VM up. */
bool abandoned;
/* Someone who found no VMM for it has booted it afresh, on a third host. */
bool booted_afresh;
/* A destination has told an operator that the VM stays, with no word from the source. */
bool cancel_was_confirmed;

/*
 * With -DMANAGED the VM has a manager, such as libvirt, which cannot be relied on to want it in only
 * one place. The offer is in the source's ledger. An agent hears a claim from its VMM, again and again.
 */
/* With a second attempt as well, that is too much to search. So this does without some other mishaps. */
#if defined(MANAGED_AGAIN) || defined(BUG_MANAGED_NOTE_OUTLIVES_ATTEMPT)
#undef MANAGED
#define MANAGED
#define is_pared true
#else
#define is_pared false
#endif
#ifdef MANAGED
#define is_managed true
#else
#define is_managed false
#endif
/* With -DFENCED no copy begins to run once another has, and an operator says take-back at any time. */
#if defined(FENCED) || defined(BUG_TAKE_BACK_ENDS_FIRST) || defined(BUG_TAKE_BACK_FORGETS_A_RUN)
#undef FENCED
#define FENCED
#define is_fenced true
#else
#define is_fenced false
#endif
#define has_two_attempts (!is_fenced && (!is_managed || is_pared))
bool s_offered, s_claimed;
byte s_note; /* The note of the offer, which outlives both the agent and the VMM. It names an attempt. */
byte s_note_told;
bool s_resumed;
bool s_ran_again; /* The same note, where there is no manager. */
bool wants_at_source, wants_at_destination;
bool ends_source; /* It leaves the VM paused at the destination, and so never claims it. */
bool is_alone; /* The source will never hear from the destination again. */
#define OFFERED PAUSING /* Its place in s_said, where that stage is not needed. */
#define CLAIMED PAUSING /* And in d_said. */

/* A manager may refuse what it has claimed. The destination gives the VM back, and keeps its copy. */
bool s_given_back, d_given_back; /* In the ledgers. s_resumed is the library's note there. */
#define GIVEN_BACK PREPARING /* In d_said. */
#define ONLY_COPY  COPYING   /* In s_said: the VM is handed over, and its VMM here has gone. */
#define s_is_returning      (s_given_back && s_stage == HANDED_OVER)
#ifdef BUG_MANAGED_RETURN_IS_NOT_NOTED
#define s_has_begun_to_return false
#else
#define s_has_begun_to_return (s_is_returning && s_resumed)
#endif
#define s_may_have_returned (s_has_begun_to_return || (s_is_returning && s_vmm))
#ifdef BUG_MANAGED_GIVEN_BACK_IS_FORGOTTEN
#define d_may_take(b) (s_note_told == b || d_hears(b, GO))
#else
#define d_may_take(b) (s_note_told == b || (d_given_back -> d_hears(b, ONLY_COPY) : d_hears(b, GO)))
#endif
#ifdef BUG_MANAGED_REFUSAL_DISCARDS
#define d_give_back(b) d_given_back = true; d_stage[b] = STAYED
#else
#define d_give_back(b) d_given_back = true
#endif

/* ---- The source ---- */

/* Stages before PAUSED decide nothing at the destination, and are left unsaid. */
#define s_advance(stage) s_stage = stage; s_kept = s_kept && !has_ended(stage); s_state_unread = false; say(s_said, s_stage)

#ifdef BUG_DEATH_IS_OLD_NEWS
#define s_vmm_lives (!s_vmm_gone)
#else
#define s_vmm_lives s_vmm
#endif

#ifdef BUG_LAST_ANSWER_IS_DROPPED
#define s_may_hear_of_death true
#else
#define s_may_hear_of_death (!s_state_unread)
#endif

/* An agent that has no state of its own waits until the destination says that it has none either. */
#define s_is_left_without_state (s_vmm_gone && !s_has_state && s_stage == PAUSED && s_peer_stage < PAUSED)
#ifdef BUG_UNHEARD_IS_UNLOADED
#define peer_lacks_state true
#else
#define peer_lacks_state (!is_alone && d_held[s_attempt] && d_stage[s_attempt] == COPYING)
#endif
#define state_is_somewhere (s_has_state || s_kept || s_state_unread || (d_vmm[s_attempt] && d_stage[s_attempt] == PAUSED))

#ifdef BUG_ALL_GOES_WITH_THE_AGENT
#define s_keeper_calls false
#else
#define s_keeper_calls (s_kept && (!s_rerouted || s_vouched))
#endif

/* A resume that fails is tried again. The world heals before the tries are used up. */
#ifdef BUG_RESUME_IS_TRIED_ONCE
#define s_stops_trying true
#else
#define s_stops_trying false
#endif
#define s_wants_resume (s_held && (stays_at_source(s_stage) || s_is_returning) && s_vmm && !s_running && \
                        !s_left_paused && !(is_fenced && ran_at_destination))

/* A take-back ends the migration only once the resume has begun. No lane is up until it has ended or is called off. */
#define s_is_taking_back (is_fenced && s_is_returning)
#ifdef BUG_TAKE_BACK_ENDS_FIRST
#define s_take_back() s_advance(STAYED)
#else
#define s_take_back() s_given_back = true
#endif
#ifdef BUG_TAKE_BACK_FORGETS_A_RUN
#define s_may_call_take_back_off (s_held && s_is_taking_back)
#else
#define s_may_call_take_back_off (s_held && s_is_taking_back && !s_resumed)
#endif

#ifdef BUG_ANY_ATTEMPT_COUNTS
#define is_ours(b) true
#else
#define is_ours(b) (s_attempt == 0 || s_attempt == b)
#endif
#define s_calls(b) (!s_rerouted || b == 2)

#ifdef BUG_LOST_COUNTS_AS_REFUSAL
#define is_refusal(stage) true
#else
#define is_refusal(stage) stays_at_source(stage)
#endif

#ifdef BUG_SOURCE_TIMES_OUT
#define s_may_give_up (s_stage <= HANDED_OVER)
#elif defined(BUG_MANAGED_OFFER_NEEDS_STATE) /* A restarted agent asks for it, and that fails. */
#define s_may_give_up (s_stage < HANDED_OVER && !(s_offered && s_has_state))
#else
#define s_may_give_up (s_stage < HANDED_OVER && !s_offered)
#endif

#ifdef BUG_MANAGED_NEEDS_NO_CLAIM
#define s_may_hand_over (!is_managed || s_offered)
#else
#define s_may_hand_over (!is_managed || (s_offered && s_claimed))
#endif

#ifdef BUG_MANAGED_KEEPS_AFTER_HANDOVER
#define s_may_keep (s_stage <= HANDED_OVER && s_vmm_lives)
#else
#define s_may_keep (s_stage < HANDED_OVER && s_vmm_lives)
#endif

#ifdef BUG_MANAGED_EXIT_DECIDES_NOTHING
#define s_exit_hands_over false
#else
#define s_exit_hands_over (s_stage == PAUSED && s_offered)
#endif

#ifdef BUG_MANAGED_NOTE_OUTLIVES_RESUME
#define s_before_resume() s_resumed = is_managed
#else
#define s_before_resume() s_resumed = is_managed || is_fenced; s_note = 0
#endif

#ifdef BUG_STATE_NOT_SAVED_AGAIN
#define s_wants_state (s_stage == PAUSING)
#else
#define s_wants_state ((s_stage == PAUSING || s_stage == PAUSED) && !s_has_state && !s_offered)
#endif

#ifdef BUG_CANCEL_NEEDS_NO_VMM
#define s_may_cancel (s_stage < HANDED_OVER)
#else
#define s_may_cancel (s_stage < HANDED_OVER && s_vmm_lives)
#endif

/* No cancel, from either side, and no timeout ends a migration that is the VM's only way to live on. */
#define cancel_is_safe s_vmm

/* A source without a VMM leaves an attempt that has refused the VM. Its lanes go with it. */
#define s_is_between_attempts (s_stage == PAUSED && s_attempt == 0)
#ifdef BUG_NO_SECOND_ATTEMPT
#define s_could_begin_again false
#else
#define s_could_begin_again (!s_has_begun_to_return && s_vmm_gone && s_has_state && (s_stage == PAUSED || s_stage == HANDED_OVER))
#endif
#ifdef BUG_A_LOST_VM_BEGINS_AGAIN
#define lets_begin_again(stage) true
#else
#define lets_begin_again(stage) stays_at_source(stage)
#endif
#ifdef BUG_ATTEMPT_BEGINS_UNASKED
#define s_waits_for_operator false
#else
#define s_waits_for_operator (s_is_between_attempts && !s_has_word)
#endif
/* What an operator states for a retry. A take-over is a start elsewhere too. */
#define not_started_elsewhere (!booted_afresh && !ran_at_destination && !(d_vmm[1] && d_stage[1] == HANDED_OVER) && \
                               !(d_vmm[2] && d_stage[2] == HANDED_OVER))
#ifdef BUG_MANAGED_NOTE_OUTLIVES_ATTEMPT
#define s_drops_note false
#else
#define s_drops_note (s_is_between_attempts && s_note)
#endif
#define s_may_be_retried (s_held && s_is_between_attempts && !s_drops_note && !s_has_word && not_started_elsewhere)
/* That comes with the same word, in two steps, between which the agent may die. */
#define s_may_be_rerouted (!is_fenced && !is_managed && s_may_be_retried && attempts == 1 && !s_rerouted)
#ifdef BUG_ROUTE_CHANGES_BEFORE_ITS_KEEPER
#define s_has_new_keeper true
#else
#define s_has_new_keeper s_vouched
#endif
#ifdef BUG_RESUMED_VM_BEGINS_AGAIN
#define s_may_leave_ending true
#else
#define s_may_leave_ending (!s_ran_again && !s_resumed)
#endif
#define s_forget_offer() s_offered = false; s_claimed = false; s_given_back = false
#define s_leave_attempt() assert(!ran_at_destination); d_said[s_attempt] = 0; s_said = 0; s_attempt = 0; s_stage = PAUSED; s_peer_stage = 0; \
                          s_forget_offer()

/* Source::handle_status and Source::follow_peer. */
inline follow_peer(b, stage) {
  if
  :: s_attempt == 0 && !has_ended(stage) -> s_attempt = b; s_has_word = false; s_rerouted = false; s_vouched = false
  :: else
  fi;
  if
  :: s_stage == PAUSED && (stage == HANDED_OVER || stage == COMPLETED) -> s_advance(HANDED_OVER)
  :: s_may_have_returned && stage > PAUSED -> s_advance(STAYED)
  :: else
  fi;
  if
  :: has_ended(s_stage) || !has_ended(stage)
  :: !has_ended(s_stage) && stage == COMPLETED -> s_advance(COMPLETED)
  :: else ->
    if
    :: !s_vmm_lives && lets_begin_again(stage) /* It decides once it has heard of the death. */
    :: !s_vmm_lives && !lets_begin_again(stage) -> s_advance(LOST)
    :: s_vmm_lives && s_stage == HANDED_OVER && !is_refusal(stage) -> s_advance(LOST)
    :: else -> s_advance(STAYED)
    fi
  fi;
  s_peer_stage = stage
}

#define s_hears(b, stage) \
  :: d_step { s_held && !is_alone && !s_is_taking_back && said(d_said[b], stage) && is_ours(b) && s_calls(b) && \
              !(s_is_between_attempts && stage > COMPLETED) && !s_waits_for_operator && \
              stage > s_peer_stage && !has_ended(s_peer_stage) -> follow_peer(b, stage) }

#define s_hears_attempt(b) \
  s_hears(b, COPYING) s_hears(b, PAUSED) s_hears(b, HANDED_OVER) s_hears(b, COMPLETED) \
  s_hears(b, STAYED) s_hears(b, LOST) \
  :: d_step { s_held && !is_alone && d_asks_to_keep[b] && is_ours(b) && s_calls(b) && s_may_cancel && !s_offered -> \
              assert(cancel_is_safe); s_advance(STAYED) }

active proctype source() {
end:
  do
  s_hears_attempt(1)
  s_hears_attempt(2)
  :: d_step { s_held && (s_stage > PAUSED || s_has_state) && !s_is_between_attempts && !said(s_said, s_stage) ->
              say(s_said, s_stage) }
  :: d_step { s_held && s_vmm_gone && has_ended(s_peer_stage) && !has_ended(s_stage) ->
              if
              :: s_could_begin_again -> s_leave_attempt()
              :: else -> s_advance(LOST)
              fi }
  :: d_step { s_may_be_retried -> s_has_word = true; s_vouched = s_vouched && s_rerouted }
  :: d_step { s_held && s_stage == PREPARING && s_peer_stage == COPYING -> s_stage = COPYING }
  :: d_step { s_held && s_stage == COPYING -> s_stage = PAUSING }
  :: d_step { s_held && s_wants_state && s_running -> s_running = false }
  :: d_step { s_held && s_stage == PAUSING && s_vmm && !s_running && !s_state_unread -> s_state_unread = true }
  :: d_step { s_state_unread || (s_held && s_wants_state && s_stage == PAUSED && s_vmm) ->
              s_has_state = true; s_kept = true; s_advance(PAUSED) }
  :: d_step { s_held && s_is_left_without_state && peer_lacks_state ->
              assert(!state_is_somewhere); s_advance(LOST) }
#ifdef BUG_HANDOVER_NOT_IN_LEDGER
  :: d_step { s_held && s_stage == PAUSED && s_peer_stage == PAUSED &&
              !said(s_said, HANDED_OVER) -> say(s_said, HANDED_OVER) }
#else
  :: d_step { s_held && s_stage == PAUSED && s_peer_stage == PAUSED && s_may_hand_over ->
              assert(!is_managed || wants_at_destination); s_advance(HANDED_OVER) }
#endif
#ifdef MANAGED
  :: d_step { s_held && s_stage == PAUSED && s_peer_stage == PAUSED && !s_offered ->
              s_offered = true; s_note = s_attempt;
              if
              :: s_vmm_gone && s_exit_hands_over -> s_advance(HANDED_OVER)
              :: else
              fi }
  :: d_step { !s_held && !s_vmm && !s_kept && s_note && s_note_told != s_note ->
              assert(!s_resumed); s_note_told = s_note }
  :: d_step { s_held && s_drops_note -> s_note = 0 }
  :: d_step { s_held && s_offered && !said(s_said, OFFERED) -> say(s_said, OFFERED) }
  :: d_step { s_held && s_attempt != 0 && said(d_said[s_attempt], CLAIMED) && !s_claimed ->
              s_claimed = true }
  :: d_step { s_held && s_vmm && wants_at_source && s_may_keep -> s_advance(STAYED) }
  :: d_step { s_held && !is_alone && s_stage == HANDED_OVER && said(d_said[s_attempt], GIVEN_BACK) &&
              s_peer_stage < HANDED_OVER && s_vmm && !s_given_back -> s_given_back = true }
  :: d_step { s_held && s_stage == HANDED_OVER && !s_vmm && !s_has_begun_to_return &&
              !said(s_said, ONLY_COPY) -> say(s_said, ONLY_COPY) }
#endif
#ifdef FENCED
  :: d_step { s_may_call_take_back_off && (ran_at_destination || !s_vmm) -> s_given_back = false }
#endif
  :: d_step { s_held && s_has_begun_to_return -> s_advance(STAYED) }
  :: d_step { s_wants_resume -> assert(!ran_at_destination); s_before_resume(); s_running = true;
              s_ran_again = !is_managed }
  :: d_step { s_held && !s_vmm && !s_vmm_gone && s_may_hear_of_death ->
              s_vmm_gone = true;
              s_has_state = s_has_state || s_kept;
              if
              :: s_exit_hands_over -> s_advance(HANDED_OVER)
              :: stays_at_source(s_stage) && s_has_state && s_may_leave_ending ->
                 assert(!s_ran_again); s_stage = PAUSED; s_said = 0; s_attempt = 0; s_peer_stage = 0; s_forget_offer()
              :: !s_exit_hands_over && s_stage < PAUSED -> assert(!state_is_somewhere); s_advance(LOST)
              :: else
              fi }
  :: d_step { !s_held && (s_vmm || s_keeper_calls) -> s_held = true }
  od
}

/* ---- The destination ---- */

/* The source closes a lane on which another attempt answers. An ending is told only when wound up. */
#define d_hears(b, stage)   (is_ours(b) && said(s_said, stage))
#define d_advance(b, stage) d_stage[b] = stage; say(d_said[b], stage)
/* A manager's VM that is not claimed may wait long for its resume, and can be taken back until then. */
#define d_hides_ownership(b) (is_managed && d_stage[b] == HANDED_OVER && !d_running[b] && !wants_at_destination)

#ifdef BUG_RUNS_WITHOUT_HANDOVER
#define GO PAUSED
#else
#define GO HANDED_OVER
#endif

#ifdef BUG_REFUSAL_AFTER_HANDOVER
#define d_may_refuse(b) (d_stage[b] <= HANDED_OVER)
#elif defined(MANAGED) && !defined(BUG_MANAGED_OFFER_IS_ABANDONED)
#define d_may_refuse(b) (d_stage[b] < PAUSED)
#else
#define d_may_refuse(b) (d_stage[b] < HANDED_OVER)
#endif

#ifdef BUG_DESTINATION_CANCELS_ALONE
#define d_cancels_alone(b) (d_stage[b] < HANDED_OVER)
#elif defined(BUG_PREPARING_CANCELS_ALONE)
#define d_cancels_alone(b) (d_stage[b] == PREPARING)
#else
#define d_cancels_alone(b) false
#endif

#ifdef BUG_DEAD_VMM_IS_GIVEN_THE_VM
#define d_vmm_lives(b) true
#else
#define d_vmm_lives(b) d_vmm[b]
#endif

/*
 * What an operator states for a take-over: the source is powered off, or has said that it lost the
 * VM. A source that is only cut off, but has handed the VM over or has no VMM, does no harm either,
 * unless it has been told to retry.
 */
#ifdef BUG_SOURCE_WAS_NOT_OFF
#define source_is_off(b) true
#else
#define source_is_off(b) ((!s_vmm || s_stage == LOST || s_stage == HANDED_OVER) && !booted_afresh && \
                          (s_attempt == b || (s_attempt == 0 && !s_has_word)))
#endif

#ifdef BUG_MANAGED_GIVEN_BACK_IS_TAKEN_OVER
#define d_may_take_over(b) true
#else
#define d_may_take_over(b) (!d_given_back || d_hears(b, LOST))
#endif

#ifdef BUG_OWNER_FAILS
#define d_give_up(b) d_stage[b] = STAYED
#else
#define d_give_up(b) d_stage[b] = (d_stage[b] == HANDED_OVER -> LOST : STAYED)
#endif

/* The library notes in the ledger that a resume begins, and that outlives it. */
#ifdef BUG_EVERY_DEATH_LOSES_THE_VM
#define d_may_have_run true
#elif defined(BUG_RESUME_IS_NOT_NOTED)
#define d_may_have_run false
#else
#define d_may_have_run ran_at_destination
#endif

/* What an operator states for a take-back: the destination is powered off, and never ran the VM. */
#ifdef BUG_DESTINATION_WAS_NOT_OFF
#define destination_is_off (!ran_at_destination)
#else
#define destination_is_off (!d_vmm[s_attempt] && !d_held[s_attempt] && !ran_at_destination)
#endif

#ifdef BUG_OLD_DISK_IS_BELIEVED
#define disk_word (has_ended(disk_stage) -> disk_stage : STAYED)
#else
#define disk_word disk_stage
#endif

#define d_follows(b, stage) \
  :: d_step { d_held[b] && d_stage[b] < HANDED_OVER && d_hears(b, stage) -> d_stage[b] = stage }

proctype destination(byte b) {
end:
  do
  /* A hello that lets it begin can come at any time, however late. A manager starts a second VMM only for a retry. */
  :: d_step { attempts == b - 1 && ((!d_held[b - 1] && disk_attempt == 0 && (b == 1 || !is_managed)) ||
                (s_held && s_is_between_attempts && !s_waits_for_operator &&
                 (s_rerouted || !d_held[b - 1] || has_ended(d_stage[b - 1])))) ->
              attempts++; d_held[b] = true; d_vmm[b] = true }
  :: d_step { d_held[b] && d_stage[b] == PREPARING && d_vmm[b] ->
              d_advance(b, COPYING); disk_attempt = b; disk_stage = PREPARING }
  :: d_step { d_held[b] && d_stage[b] == COPYING && d_vmm[b] && d_hears(b, PAUSED) ->
              d_advance(b, PAUSED) }
  :: d_step { d_held[b] && d_stage[b] == PAUSED && d_may_take(b) && d_vmm_lives(b) ->
              assert(d_vmm[b] && (is_fenced || !s_resumed)); d_stage[b] = HANDED_OVER;
              say(d_said[b], (d_hides_ownership(b) -> PAUSED : HANDED_OVER)) }
  :: d_step { d_held[b] && d_stage[b] == HANDED_OVER && d_vmm[b] && !d_running[b] && !(is_fenced && s_resumed) ->
              assert(!cancel_was_confirmed && !ran_at_destination && !booted_afresh);
              d_running[b] = true; ran_at_destination = true }
  :: d_step { d_held[b] && d_stage[b] == HANDED_OVER && d_running[b] -> d_stage[b] = COMPLETED }
#ifdef MANAGED
  /* A manager that has not given up claims what is offered. */
  :: d_step { d_held[b] && d_vmm[b] && d_stage[b] == PAUSED && d_hears(b, OFFERED) &&
              !wants_at_source && !wants_at_destination && !ends_source ->
              wants_at_destination = true }
  :: d_step { b == 1 && d_held[b] && d_vmm[b] && d_stage[b] == PAUSED && wants_at_destination &&
              !said(d_said[b], CLAIMED) -> say(d_said[b], CLAIMED) }
  :: d_step { d_held[b] && d_stage[b] == PAUSED && d_given_back && !said(d_said[b], GIVEN_BACK) ->
              say(d_said[b], GIVEN_BACK) }
#endif
#ifdef FENCED
  :: d_step { d_held[b] && d_stage[b] == HANDED_OVER && !d_may_have_run && d_hears(b, STAYED) -> d_stage[b] = STAYED }
#endif
  d_follows(b, STAYED)
  d_follows(b, LOST)
  :: d_step { d_held[b] && !d_vmm[b] && !has_ended(d_stage[b]) ->
              d_stage[b] = (d_stage[b] == HANDED_OVER && d_may_have_run -> LOST : STAYED) }
  :: d_step { d_held[b] && has_ended(d_stage[b]) && !said(d_said[b], d_stage[b]) ->
              disk_attempt = b; disk_stage = d_stage[b]; say(d_said[b], d_stage[b]);
              d_running[b] = d_running[b] && d_stage[b] == COMPLETED }
  :: d_step { d_held[b] && d_stage[b] > PREPARING && !has_ended(d_stage[b]) && !d_hides_ownership(b) &&
              !said(d_said[b], d_stage[b]) -> say(d_said[b], d_stage[b]) }
  /* Without the ledger, only an ending on disk is passed on. */
  :: d_step { !d_held[b] && disk_attempt == b && has_ended(disk_word) && !said(d_said[b], disk_word) ->
              say(d_said[b], disk_word) }
  :: d_step { !d_held[b] && d_vmm[b] -> d_held[b] = true }
  od
}

/* ---- All that can go wrong, any number of times, until the world heals ---- */

#define kill_destination_agent() d_held[1] = false; d_held[2] = false

#define d_suffers(b) \
  :: d_step { d_held[b] && d_may_refuse(b) -> d_stage[b] = STAYED } \
  :: d_step { d_held[b] && d_cancels_alone(b) -> \
              d_stage[b] = STAYED; cancel_was_confirmed = true } \
  :: d_step { !is_pared && d_held[b] && d_stage[b] < HANDED_OVER -> \
              d_asks_to_keep[b] = true } \
  :: d_step { d_held[b] && d_stage[b] == PAUSED && source_is_off(b) && d_may_take_over(b) -> \
              assert(!d_given_back || !s_resumed); d_advance(b, HANDED_OVER) } \
  :: d_step { d_held[b] && d_stage[b] == HANDED_OVER -> d_give_up(b); abandoned = true } \
  :: d_step { d_vmm[b] -> d_vmm[b] = false; d_running[b] = false } \
  :: d_step { !is_pared && b <= attempts -> kill_destination_agent(); disk_attempt = b; disk_stage = PREPARING }

/* A claim is a lease, so none that was made counts any more once its manager has given up. */
#ifdef BUG_MANAGED_CLAIM_NEVER_LAPSES
#define claims_lapse() skip
#else
#define claims_lapse() s_claimed = false; d_said[1] = d_said[1] & ~(1 << CLAIMED)
#endif

#define both_vmms_live (s_vmm && (s_attempt == 0 || d_vmm[s_attempt]))
/* With one VMM dead, its agent or its keeper has to be there still. */
#define can_go_on (!s_vmm && (s_held || s_kept) && d_vmm[s_attempt] && !has_ended(s_stage) && d_stage[s_attempt] < STAYED && \
                   state_is_somewhere && !wants_at_source && !s_resumed)
#define can_go_back (s_vmm && d_held[s_attempt] && !d_vmm[s_attempt] && d_stage[s_attempt] <= HANDED_OVER && \
                     !ran_at_destination)
#define can_begin_again (has_two_attempts && !s_resumed && !s_vmm && (s_kept || s_has_state || s_state_unread) && !has_ended(s_stage) && \
                         attempts == 1 && !ran_at_destination && d_held[1] && \
                         (d_stage[1] == STAYED || (!d_vmm[1] && d_stage[1] <= HANDED_OVER)))
/* Whatever has become of the first host. */
#define can_go_elsewhere (s_rerouted && (s_kept || s_has_state) && !has_ended(s_stage) && attempts == 1 && not_started_elsewhere)
#define can_live (!abandoned && !booted_afresh && \
                  (both_vmms_live || can_go_on || can_go_back || can_begin_again || can_go_elsewhere))

init {
  atomic { run destination(1); if :: has_two_attempts -> run destination(2) :: else fi }
progress:
  do
  /* Timeouts and tasks that fail; cancel; abandon. */
  :: d_step { s_held && s_may_give_up && s_vmm_lives -> assert(cancel_is_safe); s_advance(STAYED) }
  :: d_step { s_held && s_stage < HANDED_OVER && s_vmm_gone -> s_advance(LOST) }
  :: d_step { s_wants_resume -> s_left_paused = s_stops_trying }
  :: d_step { s_held && s_stage == HANDED_OVER && !s_may_have_returned -> s_advance(LOST); abandoned = true }
  :: d_step { s_held && s_stage == HANDED_OVER && s_peer_stage < HANDED_OVER && s_vmm &&
              destination_is_off -> s_advance(STAYED) }
#ifdef FENCED
  :: d_step { s_held && s_stage == HANDED_OVER && s_peer_stage < HANDED_OVER && s_vmm -> s_take_back() }
  :: d_step { s_may_call_take_back_off -> s_given_back = false } /* Its resume has failed. */
#endif
  :: d_step { s_vmm -> s_vmm = false; s_running = false }
  :: d_step { s_kept && !s_held -> s_kept = false }
  :: d_step { s_held && s_could_begin_again && s_attempt != 0 && s_peer_stage < HANDED_OVER &&
              destination_is_off -> s_leave_attempt() }
  :: d_step { s_held -> s_held = false; s_vmm_gone = false; s_has_state = false; s_peer_stage = 0;
              s_claimed = false; s_state_unread = false; s_has_word = false; s_vouched = s_vouched && s_rerouted }
  /* The word lapses. And while the source waits for one, whoever finds the VM nowhere may boot it afresh. */
  :: d_step { s_has_word -> s_has_word = false }
  :: d_step { s_may_be_rerouted && !s_vouched -> s_vouched = true; s_kept = true }
  :: d_step { s_may_be_rerouted && s_has_new_keeper -> s_rerouted = true }
  :: d_step { s_is_between_attempts && !s_drops_note && !s_has_word && not_started_elsewhere -> booted_afresh = true }
#ifdef MANAGED
  :: d_step { !is_pared -> wants_at_source = true }
  :: d_step { is_pared && s_held && s_may_keep -> wants_at_source = true; s_advance(STAYED) }
  :: d_step { wants_at_destination && s_stage == PAUSED -> wants_at_destination = false; claims_lapse() }
  :: d_step { d_held[1] && d_vmm[1] && d_stage[1] == PAUSED && wants_at_destination && d_hears(1, HANDED_OVER) ->
              d_give_back(1); assert(d_stage[1] == PAUSED || s_stage != HANDED_OVER) }
  :: d_step { s_held && s_is_returning && s_vmm -> s_advance(STAYED) } /* Its resume has failed. */
#endif
  /* For each attempt: a failure or abandon, a cancel, a take-over, and deaths. Then an old disk. */
  d_suffers(1)
  d_suffers(2)
  :: d_step { kill_destination_agent() }
  :: d_step { !is_pared -> kill_destination_agent(); disk_attempt = 0; disk_stage = PREPARING }
  /* An operator abandons a migration whose VMM seems to have gone, and may be wrong about that. */
  :: d_step { disk_attempt != 0 && !d_held[disk_attempt] && !has_ended(disk_stage) ->
              disk_stage = LOST; abandoned = true }
  /* What was under way is lost, so recovery rests on what each side repeats. */
  :: atomic { can_live -> s_said = 0; d_said[1] = 0; d_said[2] = 0; break }
#ifdef MANAGED
  /* Until it has claimed the VM, a manager gets it back with no help from the other host, ever. */
  :: atomic { s_vmm && !wants_at_destination -> wants_at_source = true; is_alone = true; break }
  /* Or it ends the source's VMM, having seen the offer and a VMM at the destination. Or that dies just before. */
  :: atomic { (s_offered || (s_kept && s_stage == PAUSED && d_stage[1] == PAUSED)) && !abandoned && both_vmms_live &&
              !wants_at_source && !wants_at_destination ->
              s_vmm = false; ends_source = true; break }
#endif
  od;
  timeout ->
  assert((is_alone -> s_running : runners == 1))
}

/* A source never cuts off a VM that runs elsewhere, and never serves the memory of one that runs here. */
#define is_served_wrongly (is_fenced && ((stays_at_source(s_stage) && s_vmm && ran_at_destination) || \
                                         (s_stage == HANDED_OVER && !s_is_taking_back && s_running)))

active proctype watch() {
end:
  atomic { runners > 1 || is_served_wrongly -> assert(runners <= 1 && !is_served_wrongly) }
}
