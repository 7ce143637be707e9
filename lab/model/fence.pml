/*
 * The fence, as src/vmm/fence does it, and with its names. There are no agents: whatever they or an
 * operator may decide, any VMM here may boot the VM, load any state that was ever saved, or be told
 * to start. Each BUG_ macro plants one mistake, which the checks must find.
 */

#define NOBODY 255

/* With -DFAILING, any use of the storage may fail, and any VMM may keep no fence at all. */
#if defined(FAILING) || defined(BUG_MISSING_MARK_REFUSES)
#define may_fail true
#define VMMS     2
#define PAUSES   2
#else
#define may_fail false
#define VMMS     3
#define PAUSES   3
#endif

/* The storage. Each pause has its place in the mark, and a state has the number of its pause. */
byte locker = NOBODY;
bool noted[PAUSES + 1], has_digest[PAUSES + 1], has_run_since[PAUSES + 1];

/* The truth. */
byte pauses, runners;
bool was_saved[PAUSES + 1];
bool is_outdated[PAUSES + 1]; /* The VM has run since. */
bool is_given_up[PAUSES + 1]; /* Or a VMM has gone past the last step before that. */

#define for_pauses(statement) i = 1; do :: i <= pauses -> statement; i++ :: else -> break od; i = 0

#ifdef BUG_MARK_WITHOUT_LOCK
#define may_lock true
#else
#define may_lock (locker == NOBODY || locker == _pid)
#endif
#define unlock() locker = (locker == _pid -> NOBODY : locker)

/* A destination finds its pause by the digest alone. */
#define is_named (is_source -> noted[copy] : has_digest[copy])
#ifdef BUG_MISSING_MARK_REFUSES
#define is_stale (copy != 0 && (!is_named || has_run_since[copy]))
#else
#define is_stale (copy != 0 && is_named && has_run_since[copy])
#endif

/* Fence::check_all. It goes on with the lock, or without if the storage fails. */
#define check_or(refused) \
  if \
  :: atomic { may_lock -> locker = _pid; \
              if :: is_stale -> assert(is_given_up[copy]); unlock(); goto refused :: else fi } \
  :: !may_lock -> goto refused \
  :: may_fail -> skip \
  fi
#define write(change) if :: atomic { change } :: may_fail -> skip fi
#define may_die() if :: true :: goto dead fi

#ifdef BUG_BOOT_LEAVES_NO_MARK
#define leaves_mark (copy != 0)
#else
#define leaves_mark true
#endif
#define note_run() for_pauses(has_run_since[i] = has_run_since[i] || (noted[i] && leaves_mark))

active [VMMS] proctype vmm() {
  byte copy, i;
  bool is_source, runs;

dead:
  atomic { runners = runners - runs; runs = false; copy = 0; is_source = false; unlock() }
end:
  if
  :: goto stopped /* It would boot the VM. */
  :: atomic { select (copy : 1 .. PAUSES); if :: !was_saved[copy] -> goto dead :: else fi }
  fi;
  /* Fence::expect. */
  check_or(dead);
#ifdef BUG_MARK_AT_LOAD
  write(note_run());
#endif
  unlock();

stopped:
  if
  :: goto dead
  :: copy != 0 && pauses < PAUSES -> /* It moves on, though it has not run here. */
#ifndef BUG_STALE_COPY_MOVES_ON
     check_or(stopped);
#endif
     goto pause
  :: check_or(stopped) /* Fence::take. */
  fi;
  may_die();
  /* Fence::handle_start. Whoever dies just after this has made the other copies stale. */
  atomic { for_pauses(is_given_up[i] = true); write(note_run()) }
  may_die();
  atomic { assert(may_fail || (runners == 0 && !is_outdated[copy]));
           runners++; runs = true; copy = 0; for_pauses(is_outdated[i] = true) }
  if
  :: goto dead
  :: pauses < PAUSES
  fi;

pause:
  /* Fence::begin_pause. */
  atomic {
    if :: pauses == PAUSES -> goto dead :: else fi;
    pauses++; is_outdated[pauses] = is_outdated[copy]; is_given_up[pauses] = is_given_up[copy];
    copy = pauses; is_source = true
  }
#ifndef BUG_PAUSE_IS_NOTED_LATE
  write(noted[copy] = true);
#endif
  /* QEMU lets go of its locks as it stops, and any other VMM only once it has saved the VM. */
  atomic { runners = runners - runs; runs = false }
  if :: unlock() :: skip fi;
  may_die();
  /* Fence::handle_saved. */
#ifdef BUG_SAVE_GOES_ON_WITHOUT_LOCK
  if :: !may_lock -> was_saved[copy] = true; goto stopped :: else fi;
#endif
  check_or(stopped);
  write(noted[copy] = true; has_digest[copy] = true);
  unlock();
  was_saved[copy] = true;
  goto stopped
}
