/*
 * The fence's lock on RBD, as src/vmm/fence/rbd_record.cc and rbd_mark.cc keep it: its holders,
 * their watches and Ceph's blocklist. fence.pml has the mark, which here only tells which copy has
 * run last. Each process is one QEMU with one Ceph client. Each BUG_ macro plants one mistake, which
 * the checks must find.
 */

#define VMMS   3
#define NOBODY 255
#define me     (1 << _pid)
#define bit_of(client) (client == NOBODY -> 0 : 1 << client)

/* The record. Each set has a bit for each client. */
byte holder = NOBODY;
byte lockers, lapsed; /* The list of clients. */
byte last_run = NOBODY;

/* Ceph. */
byte watchers, blocklisted;
byte fenced_off; /* The clients that the fence has blocklisted, and not an operator. */

/* The truth. */
byte cut_off, queued; /* `queued` have a write on its way, which may outlast its QEMU. */
byte renewed;         /* These have renewed their lock since Ceph last kept them from watching. */
byte runners, last_started = NOBODY;

hidden byte i;

#define reaches_ceph ((cut_off & me) == 0)
/* RbdRecord::rivals_of. A silent rival is waited for, which is no step. */
#define rivals (holder == NOBODY || holder == _pid -> 0 : (lockers | bit_of(holder)) & ~me)
#define may_lock (reaches_ceph && (rivals & watchers) == 0)

/* RbdRecord::lock. */
inline lock() {
#ifdef BUG_LAPSED_HOLDER_IS_KEPT_IN_MEMORY
  known = (holder == _pid -> known : bit_of(holder)); lockers = me;
#else
  if
  :: holder == NOBODY -> lapsed = lapsed | lockers; lockers = 0
  :: else -> lockers = lockers | bit_of(holder)
  fi;
  lapsed = lapsed & ~me; lockers = lockers | me;
#endif
  holder = _pid
}

/* RbdRecord::unlock. The code gives the lock back to the oldest, and this to any. */
inline unlock() {
  lockers = lockers & ~me; lapsed = lapsed & ~me;
#ifdef BUG_LAPSED_HOLDER_IS_KEPT_IN_MEMORY
  lockers = lockers | (holder == _pid -> known : 0); known = 0;
#endif
  if
  :: holder == _pid && lockers == 0 -> holder = NOBODY
  :: holder == _pid && (lockers & 1) != 0 -> holder = 0
  :: holder == _pid && (lockers & 2) != 0 -> holder = 1
  :: holder == _pid && (lockers & 4) != 0 -> holder = 2
  :: else
  fi
}

/* RbdImage::keep_watching. */
inline keep_watching() {
#ifndef BUG_WATCH_IS_TAKEN_ON_TRUST
  watchers = watchers | (me & ~blocklisted);
#endif
  renewed = renewed | (me & ~blocklisted)
}

#ifdef BUG_LOCK_GOES_BEFORE_THE_FLUSH
#define has_flushed true
#else
#define has_flushed ((queued & me) == 0)
#endif
#define is_stale (has_run && last_run != _pid)

mtype = { unborn, stopped, taken, noted, running, stopping, dead };

active [VMMS] proctype vmm() {
  mtype step = unborn;
  bool has_run;
  byte known; /* Only for the first bug. */

end:
  do
  :: d_step { step == unborn -> step = stopped; watchers = watchers | me }

  /* Fence::take. Nobody takes the lock from a guest that runs, and has renewed it. */
  :: d_step { step == stopped && may_lock && !is_stale ->
       assert((rivals & runners & renewed) == 0);
       lock(); step = taken }
  /* A start that fails, and lets go before it exits. */
  :: atomic { step == taken && reaches_ceph -> unlock(); step = stopped }

  /* RbdMark::write, and RbdMark::flush for each former writer. */
  :: d_step { step == taken && reaches_ceph && holder == _pid ->
       last_run = _pid; has_run = true; step = noted }
  :: d_step { (step == noted || step == running) && reaches_ceph && holder == _pid && !is_stale ->
       i = (lockers | lapsed | known) & ~me; known = 0;
       blocklisted = blocklisted | i; fenced_off = fenced_off | i;
       watchers = watchers & ~i; renewed = renewed & ~i;
       lockers = me; lapsed = 0;
       if
       :: step == noted -> step = running; runners = runners | me; last_started = _pid
       :: else
       fi }

  :: d_step { step == running -> queued = queued | me }
  /* No write lands once another copy has started. */
  :: d_step { (queued & me) != 0 && reaches_ceph ->
       assert((blocklisted & me) != 0 || last_started == _pid);
       queued = queued & ~me }

  /* Fence::renew. A client that is blocklisted uses a second one for the record. */
  :: d_step { step == running && reaches_ceph ->
       keep_watching();
       if
       :: is_stale -> step = stopping; runners = runners & ~me
       :: !is_stale && may_lock -> lock()
       :: else
       fi }

  /* RunFence::note_stop. */
  :: d_step { step == running -> step = stopping; runners = runners & ~me }
  :: atomic { step == stopping && has_flushed && reaches_ceph -> unlock(); step = stopped }

  /* The QEMU is killed, or exits with the lock. Its watch lasts for a lease. */
  :: d_step { step != unborn && step != dead ->
       step = dead; runners = runners & ~me; renewed = renewed & ~me; has_run = false; known = 0 }
  :: d_step { (step == dead || !reaches_ceph) && (watchers & me) != 0 ->
       watchers = watchers & ~me; renewed = renewed & ~me }
  :: d_step { step != unborn && reaches_ceph -> cut_off = cut_off | me }
  :: d_step { !reaches_ceph -> cut_off = cut_off & ~me }

  /* An operator blocklists the client, and lifts that. librbd does not watch again. */
  :: d_step { step != unborn && (blocklisted & me) == 0 ->
       blocklisted = blocklisted | me; watchers = watchers & ~me; renewed = renewed & ~me }
#ifdef BUG_BLOCKLIST_EXPIRES
  :: d_step { (blocklisted & me) != 0 -> blocklisted = blocklisted & ~me }
#else
  :: d_step { (blocklisted & ~fenced_off & me) != 0 -> blocklisted = blocklisted & ~me }
#endif
  od
}
