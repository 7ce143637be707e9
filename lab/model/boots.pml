/*
 * The guards against boots of one VM without a fence, on three hosts. It follows
 * src/agent/boot_guard and src/vmm/boot_guard. The handover is a single step here, and every
 * operator's word is true. Each BUG_ macro plants one mistake, which the checks must find.
 */

#define HOSTS  3
#define MOVES  3
#define NOBODY 255

/* What each host has. */
bool runs[HOSTS], has_copy[HOSTS], has_notice[HOSTS], boot_is_noted[HOSTS];
byte went_to[HOSTS] = NOBODY, went_by[HOSTS];
bool is_firm[HOSTS];
byte restarting = NOBODY; /* That host's agent has yet to hear of its VMM. */

/* The latest move, until it is decided, and one whose source has yet to hear of the arrival. */
byte moves, source = NOBODY, destination = NOBODY;
bool has_paused;
byte late_source = NOBODY, late_destination, late_move;

/* The truth. No host can know of a cold boot on another, so that ends is_answerable. */
bool is_answerable[HOSTS], has_refused[HOSTS], is_outdated[HOSTS];

#define runners (runs[0] + runs[1] + runs[2])
#define copies  (has_copy[0] + has_copy[1] + has_copy[2])
#define is_in_move(h) (source == h || destination == h)

inline forget(h) { went_to[h] = NOBODY; went_by[h] = 0; is_firm[h] = false }
inline note(h, to, move) { went_to[h] = to; went_by[h] = move; is_firm[h] = false }
inline decide() { source = NOBODY; destination = NOBODY; has_paused = false }
inline drop_copy(h) { has_copy[h] = false; boot_is_noted[h] = false; is_outdated[h] = false }

inline refuse(h) {
  has_refused[h] = has_refused[h] || went_to[h] != NOBODY;
#ifndef BUG_REFUSAL_IS_FORGOTTEN
  is_firm[h] = (went_to[h] != NOBODY)
#endif
}

inline boot(h) {
  assert(runners + copies == 0 || !(is_answerable[h] || has_refused[h] || is_in_move(h)));
  if
  :: runners + copies == 0 && source == NOBODY ->
     runs[h] = true;
     is_answerable[0] = false; is_answerable[1] = false; is_answerable[2] = false
  :: else
  fi
}

inline begin_move(h, to) {
  d_step {
    runs[h] && source == NOBODY && copies == 0 && moves < MOVES ->
    moves++; source = h; destination = to;
    has_notice[h] = true; is_answerable[h] = true;
#ifndef BUG_NO_NOTICE_AT_THE_DESTINATION
    has_notice[to] = true;
#endif
#ifndef BUG_NOTED_ONLY_AT_THE_END
    note(h, to, moves)
#endif
  }
}

inline start_copy(h) {
  assert(runners == 0 && !is_outdated[h]);
  drop_copy(source); drop_copy(destination);
  runs[h] = true; has_refused[h] = false; is_answerable[h] = false;
#ifdef BUG_RECORD_OUTLIVES_A_RETURN
  if :: h == source -> forget(h) :: else fi;
#else
  forget(h);
#endif
  assert(went_to[h] == NOBODY); /* A shutdown and a boot here would need another host's word. */
  decide()
}

#ifdef BUG_GUARD_GOES_BY_THE_PHASE_SHOWN
#define may_start(h) true /* A second attempt is shown in postcopy, which has no such check. */
#else
#define may_start(h) !boot_is_noted[h]
#endif

#ifdef BUG_NOTICE_GOES_WITH_THE_VMM
#define needs_notice(h) (is_in_move(h) && runs[h])
#else
#define needs_notice(h) is_in_move(h)
#endif

active [HOSTS] proctype host() {
end:
  do
  :: begin_move(_pid, (_pid + 1) % HOSTS)
  :: begin_move(_pid, (_pid + 2) % HOSTS)
  :: d_step { source == _pid && runs[_pid] && !has_paused ->
       runs[_pid] = false; has_paused = true; has_copy[source] = true; has_copy[destination] = true }
  /* A cancel, or a take-back. The source hears of a boot on either host. */
  :: d_step { source == _pid && has_copy[_pid] && may_start(_pid) && !boot_is_noted[destination] ->
       start_copy(_pid) }
  /* The handover, or a take-over. */
  :: d_step { destination == _pid && has_copy[_pid] && may_start(_pid) ->
       late_source = source; late_destination = _pid; late_move = moves;
       start_copy(_pid) }
  :: d_step { late_source == _pid ->
#if defined(BUG_NOTED_ONLY_AT_THE_END) || defined(BUG_LATE_ENDING_WRITES)
       note(_pid, late_destination, late_move);
#endif
       late_source = NOBODY; late_destination = 0; late_move = 0 }
  /* The move fails before the pause, or both copies have gone. */
  :: d_step { source == _pid && !has_paused -> forget(_pid); has_refused[_pid] = false; decide() }
  :: d_step { source == _pid && has_paused && copies == 0 -> decide() }
  :: d_step { has_notice[_pid] && !needs_notice(_pid) -> has_notice[_pid] = false }

  :: d_step { runs[_pid] -> runs[_pid] = false }
  :: d_step { has_copy[_pid] -> has_copy[_pid] = false }
  :: d_step { !is_in_move(_pid) && boot_is_noted[_pid] -> drop_copy(_pid) }
  /* A reboot. A destination that has lost its copy knows nothing of the move any more. */
  :: d_step { destination != _pid ->
       runs[_pid] = false; has_copy[_pid] = false; has_notice[_pid] = false;
#ifdef BUG_REBOOT_FORGETS
       forget(_pid)
#endif
     }
  :: d_step { restarting == NOBODY && (runs[_pid] || has_copy[_pid]) -> restarting = _pid }
  :: d_step { restarting == _pid -> restarting = NOBODY }
  :: d_step { runners + copies == 0 && source == NOBODY -> forget(_pid); has_refused[_pid] = false }
  /* A second boot is refused while the one below asks. */
  :: d_step { !has_notice[_pid] -> refuse(_pid) }
  /* A VMM that misses the notice boots the VM beside the loaded copy, and ends. */
  :: d_step { destination == _pid && has_copy[_pid] -> boot_is_noted[_pid] = true; is_outdated[_pid] = true }
  od
}

#if defined(BUG_UNHEARD_VMM_IS_DENIED)
#define may_have_it(h) (restarting != h && (runs[h] || has_copy[h]))
#elif defined(BUG_PAUSED_COPY_IS_DENIED)
#define may_have_it(h) (restarting == h || runs[h])
#else
#define may_have_it(h) (restarting == h || runs[h] || has_copy[h])
#endif

/* Anything may happen between two of its questions, and before the admission. */
active proctype booter() {
  byte here, asked, seen, followed;
end:
  do
  :: atomic {
       if
       :: !runs[0] && !has_notice[0] && !is_firm[0] -> here = 0
       :: !runs[1] && !has_notice[1] && !is_firm[1] -> here = 1
       :: !runs[2] && !has_notice[2] && !is_firm[2] -> here = 2
       fi;
       asked = went_to[here]; seen = went_by[here]
     }
     do
     :: asked == NOBODY -> break
#ifdef BUG_SILENCE_IS_A_DENIAL
     :: asked = NOBODY
#endif
     :: atomic { asked != NOBODY -> refuse(here); goto done }
     :: d_step { asked != NOBODY && !may_have_it(asked) ->
          if
#if defined(BUG_ONLY_THE_FIRST_HOST_IS_ASKED)
          :: true -> asked = NOBODY
#elif defined(BUG_CIRCLE_ENDS_AT_A_HOST)
          :: went_to[asked] != NOBODY && (followed & 1 << went_to[asked]) -> asked = NOBODY
          :: else -> followed = followed | 1 << asked; asked = went_to[asked]
#else
          :: followed & 1 << went_by[asked] -> asked = NOBODY
          :: else -> followed = followed | 1 << went_by[asked]; asked = went_to[asked]
#endif
          fi }
     od;
     /* The registry's lock is held, and it has any VMM of a move. */
     atomic {
       if
       :: runs[here] || (is_in_move(here) && has_notice[here])
#ifndef BUG_NO_LAST_LOOK
       :: went_to[here] != NOBODY && (went_by[here] != seen || is_firm[here])
#endif
       :: else -> forget(here); boot(here)
       fi
     }
done:
     atomic { here = 0; asked = 0; seen = 0; followed = 0 }
  od
}
