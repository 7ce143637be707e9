/*
 * The fence, as src/vmm/fence does it, and with its names: one VM, and one place for its mark. There
 * are no agents: whatever they or an operator may decide, any VMM here may boot the VM, load any
 * state that was ever saved, stop, start, or die. Each BUG_ macro plants one mistake, which the
 * checks must find.
 */

#define NOBODY  255
#define ENTRIES 3
#define DRAWS   5
#define STATES  3
#define OPENED  9 /* Copy::kOpenedDisks. */

/*
 * With -DFAILING, the storage may drop a running VMM's lock, and either go or have its mark come
 * back old. To keep that search small, it has no boots that wait and no streams.
 */
#if defined(FAILING) || defined(BUG_MISSING_ENTRY_REFUSES) || defined(BUG_ENTRY_IS_ADDED_AT_STOP)
#define is_failing true
#define VMMS       2
#else
#define is_failing false
#define VMMS       3
#endif

/* The storage. The latest entry comes first, and a number is all serial. */
byte locker = NOBODY;
byte numbers[ENTRIES], digests[ENTRIES], old_numbers[ENTRIES], old_digests[ENTRIES];
bool stale[ENTRIES], old_stale[ENTRIES];
bool is_lent; /* The entry Copy::kLentLock is fresh. */
/*
 * A bit for each source that lives, and whose VM has not run since its pause. With -DFAILING there
 * are none, as if the storage had dropped them or the sources were of the last release.
 */
byte reservations;

/* The truth. Copies 0 to VMMS - 1 are in the VMMs, and the others are the saved states. */
byte draws, states, runners;
bool has_lost_lock, was_restored, was_unfenced;
bool is_outdated[VMMS + STATES]; /* The VM has run since. */
bool is_given_up[VMMS + STATES]; /* Or a VMM has gone past the last step before that. */
/* The fence's limit: pauses have filled the whole mark, or one that had come back old has grown. */
bool was_crowded_out;

hidden byte i, at;

#define for_each(count, statement) i = 0; do :: i < count -> statement; i++ :: else -> break od
#define set_for_others(truth) for_each(VMMS + states, truth[i] = truth[i] || i != _pid)
#define give_others_up() set_for_others(is_given_up); is_given_up[_pid] = false
#define end_reservation() reservations = reservations & ~(1 << _pid)
#ifdef BUG_BOOT_IGNORES_RESERVATION
#define may_boot true
#else
#define may_boot (reservations == 0)
#endif
#define unlock() locker = (locker == _pid -> NOBODY : locker)
#ifdef BUG_MARK_WITHOUT_LOCK
#define may_lock true
#else
#define may_lock (locker == NOBODY || locker == _pid)
#endif
#ifdef BUG_MISSING_ENTRY_REFUSES
#define has_gained true
#else
#define has_gained (numbers[0] > last_serial)
#endif

/* OwnEntry::follow, and Fence::learn. */
inline follow() {
  at = 0;
  do
  :: at < ENTRIES && (number != 0 -> numbers[at] != number : digest == 0 || digests[at] != digest)
     -> at++
  :: else -> break
  od;
  if
  :: at < ENTRIES ->
     number = numbers[at]; is_stale = is_stale || stale[at];
     last_serial = (last_serial == 0 -> numbers[0] : last_serial)
  :: at == ENTRIES && !is_stale && last_serial != 0 && numbers[ENTRIES - 1] != 0 && has_gained ->
     is_stale = true; is_pushed_out = true
  :: else
  fi;
  assert(!is_stale || is_given_up[_pid] || (is_pushed_out && was_crowded_out))
}

#define is_needless(entry) \
  (numbers[entry] == 0 || (stale[entry] && (digests[entry] == 0 || digests[entry] == OPENED)))

/* Mark::least_needed, and OwnEntry::add. */
inline add() {
  at = ENTRIES - 1;
  for_each(ENTRIES, at = (stale[i] -> i : at));
  for_each(ENTRIES, at = (is_needless(i) -> i : at));
  was_crowded_out = was_crowded_out || was_restored || !is_needless(at);
#ifdef BUG_OLDEST_ENTRY_IS_DROPPED
  at = ENTRIES - 1;
#endif
  do
  :: at > 0 ->
     numbers[at] = numbers[at - 1]; digests[at] = digests[at - 1]; stale[at] = stale[at - 1]; at--
  :: else -> break
  od;
  draws++; numbers[0] = draws; digests[0] = 0; stale[0] = false;
  number = draws; digest = 0; last_serial = draws
}

inline note_pause() { if :: at == ENTRIES || digest != 0 -> add() :: else fi }
#define make_others_stale() \
  for_each(ENTRIES, stale[i] = numbers[i] != 0 && (numbers[i] != number || digest != 0))

inline run_guest() {
  assert(runners == 0 || has_lost_lock || was_unfenced);
  assert(is_boot || !is_outdated[_pid] || was_restored || was_unfenced);
  set_for_others(is_outdated); is_outdated[_pid] = false; is_boot = false
}

inline save() {
  is_outdated[VMMS + states] = is_outdated[_pid];
  is_given_up[VMMS + states] = is_given_up[_pid];
  states++
}

/* Mark::shows_save_since, with clocks that agree. */
#ifdef BUG_FORGOTTEN_STATE_RUNS
#define knows_age false
#else
#define knows_age true
#endif

#define load(state) \
  d_step { \
    step == dead && state < states -> \
    step = stopped; digest = state + 1; \
    is_outdated[_pid] = is_outdated[VMMS + state]; is_given_up[_pid] = is_given_up[VMMS + state]; \
    follow(); \
    is_boot = number == 0 && was_crowded_out; \
    if \
    :: is_boot && !is_failing && state + 1 < states -> is_boot = false; is_stale = knows_age; \
       is_pushed_out = true \
    :: else \
    fi \
  }

mtype = { dead, stopped, taken, noted, lending, running, pausing, unfenced };

active [VMMS] proctype vmm() {
  mtype step = dead;
  byte number, digest, last_serial;
  bool is_stale, is_pushed_out, is_boot;
  bool is_new; /* Fence::is_booting_. */

end:
  do
  :: d_step { step != dead ->
       runners = runners - (step == running); step = dead; unlock(); end_reservation(); is_new = false;
       number = 0; digest = 0; last_serial = 0;
       is_stale = false; is_pushed_out = false; is_boot = false }
  :: d_step { step == dead -> step = stopped; is_boot = true; is_new = true }
  :: load(0)
  :: load(1)
  :: load(2)
#ifdef BUG_MARK_AT_LOAD
  :: d_step { step == stopped && digest != 0 -> make_others_stale(); skip }
#endif

  /* Fence::take, and let_go(). A step at which the storage fails is not taken. */
  :: d_step { step == stopped && may_lock ->
       follow();
       if
       :: !is_stale && (at < ENTRIES || !is_lent) && (!is_new || may_boot) ->
          locker = _pid; step = taken
       :: else
       fi }
  :: d_step { step == taken -> step = stopped; unlock() }

  /* Fence::handle_opening. What a boot has read of the disks is a copy like any other. */
  :: d_step { !is_failing && step == taken && is_boot && digest == 0 && draws < DRAWS ->
#ifndef BUG_WAITING_BOOT_HAS_NO_ENTRY
       for_each(ENTRIES, number = (digests[i] == OPENED && !stale[i] -> numbers[i] : number));
       if :: number == 0 -> add(); digests[0] = OPENED :: else fi;
       digest = OPENED; last_serial = numbers[0];
#endif
       is_boot = false; is_outdated[_pid] = false; is_given_up[_pid] = false;
       step = stopped; unlock() }

  /* QEMU's own stream, which is loaded at once: check_not_stale() and handle_arrival(). */
  :: d_step { !is_failing && step == stopped && !is_boot && may_lock && draws < DRAWS ->
       follow();
#ifdef BUG_STALE_COPY_IS_STREAMED
       is_stale = false;
#endif
       if :: !is_stale -> add() :: else fi }

  /* Fence::lend_images. The VMM has a lock of its own before its guest runs. */
  :: d_step { step == noted && locker == _pid ->
#ifndef BUG_LOAN_HAS_NO_ENTRY
       is_lent = true;
#endif
       step = lending; unlock() }
  :: d_step { step == lending && may_lock -> is_lent = false; locker = _pid; step = noted }

  /* Fence::handle_start. Whoever dies just after this has made the other copies stale. */
  :: d_step { step == taken && draws < DRAWS ->
       follow();
       if
#ifdef BUG_BOOT_LEAVES_NO_MARK
       :: is_boot -> step = noted
#endif
       :: !is_stale ->
          assert(!is_new || reservations == 0); is_new = false; reservations = 0;
          give_others_up();
          /* A run that makes another copy stale gets a new entry. */
          for_each(ENTRIES, at = (numbers[i] != 0 && numbers[i] != number && !stale[i] -> ENTRIES : at));
          number = (at == ENTRIES -> 0 : number);
          make_others_stale(); is_lent = false; step = noted;
#ifdef BUG_ENTRY_IS_ADDED_AT_STOP
          number = 0; digest = 0; last_serial = 0
#else
          note_pause()
#endif
       :: else
       fi }
  :: d_step { step == noted -> run_guest(); runners++; step = running }

  /* Fence::handle_stop. */
  :: d_step { step == running ->
#ifdef BUG_ENTRY_IS_ADDED_AT_STOP
       add();
#endif
       runners--; step = stopped; unlock() }

  /* Fence::begin_pause. QEMU lets go of its locks as it stops. The save may fail. */
  :: d_step { (step == running || (step == stopped && !is_boot)) && may_lock && draws < DRAWS ->
       follow();
#ifdef BUG_STALE_COPY_MOVES_ON
       is_stale = false;
#endif
       if
       :: !is_stale ->
          note_pause(); runners = runners - (step == running); step = pausing; unlock();
          is_new = false; reservations = reservations | (!is_failing << _pid)
       :: else
       fi }
  :: d_step { step == pausing -> step = stopped }
  /* Fence::handle_ending. */
  :: d_step { step == stopped && (reservations & 1 << _pid) != 0 -> end_reservation() }

  /* Fence::handle_saved. */
  :: d_step { step == pausing && may_lock && states < STATES ->
       follow();
       if
       :: !is_stale ->
          note_pause();
          save(); digest = states;
#ifndef BUG_SAVE_GOES_ON_WITHOUT_DIGEST
          digests[at] = digest
#endif
       :: else
       fi;
       step = stopped }

  :: d_step { is_failing && step == running && locker == _pid ->
       locker = NOBODY; has_lost_lock = true }

  /* Its storage has gone, so it runs and saves without a lock or a mark. */
  :: d_step { is_failing && step == stopped && !is_stale && old_numbers[0] == 0 ->
       step = unfenced; was_unfenced = true; number = 0; digest = 0; last_serial = 0 }
  :: d_step { step == unfenced -> give_others_up(); run_guest() }
  :: d_step { step == unfenced && !is_boot && states < STATES -> save() }
  od
}

active proctype backup() {
end:
  d_step { is_failing && numbers[ENTRIES - 1] != 0 && !was_unfenced ->
    for_each(ENTRIES, old_numbers[i] = numbers[i]; old_digests[i] = digests[i]; old_stale[i] = stale[i]);
    skip }
  d_step {
    for_each(ENTRIES, numbers[i] = old_numbers[i]; digests[i] = old_digests[i]; stale[i] = old_stale[i]);
    was_restored = true; has_lost_lock = has_lost_lock || is_lent; is_lent = false }
}
