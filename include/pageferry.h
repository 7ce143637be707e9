/* libpageferry: how a VMM makes its VM movable.
 *
 * A VMM maps guest memory from shared files, describes it to pageferry_attach(), and answers five
 * callbacks. The host's agent does the rest. The library keeps what must outlive an agent, and
 * reattaches by itself to one that was restarted.
 *
 *   source:       pause, save ............... ended(PAGEFERRY_MOVED)
 *   destination:               load, resume ........... ended(PAGEFERRY_ARRIVED)
 *
 * If a migration is given up after pause, the source gets resume instead. */
#ifndef PAGEFERRY_H_
#define PAGEFERRY_H_

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct pageferry_vm pageferry_vm;
typedef struct pageferry_state pageferry_state;

/* One stretch of guest memory: a MAP_SHARED mapping of a memfd, or of a file on tmpfs or
 * hugetlbfs. The file decides the page size, and address, length and offset are multiples of it.
 * Both hosts list regions of the same lengths and page sizes, in the same order. */
typedef struct pageferry_region {
  void* address;
  uint64_t length;
  int fd; /* The library keeps a copy of its own. */
  uint64_t offset;
} pageferry_region;

typedef enum pageferry_ending {
  /* Source: the destination has confirmed all memory. Never run this copy again; exit. */
  PAGEFERRY_MOVED = 1,
  /* Source: the migration was cancelled or failed. The VM runs on here, and can move later. */
  PAGEFERRY_STAYED = 2,
  /* Destination: all memory is here. The VM is an ordinary one now, and can move again. */
  PAGEFERRY_ARRIVED = 3,
  /* Either side: this copy will never be whole or run again, and a thread that waits for its
   * memory waits for ever. Exit without joining such threads. */
  PAGEFERRY_DISCARDED = 4
} pageferry_ending;

/* The library calls these on threads of its own, one at a time, and never repeats a step that is
 * done. The one exception is ended(PAGEFERRY_DISCARDED), which may overlap a load or resume that
 * is waiting for memory. Those that return int return 0 for success. They may start before
 * pageferry_attach() has returned. They run with signals blocked, and so do threads that they
 * start. */
typedef struct pageferry_callbacks {
  /* Stops everything that writes guest memory: vCPUs, device threads and I/O in flight. It is
   * also called outside a migration, if the fence shows that the VM has been started elsewhere. */
  int (*pause)(void* context);
  /* Writes all of the paused VM that is not memory, with pageferry_state_append(). */
  int (*save)(void* context, pageferry_state* state);
  /* Takes in what the source saved. It may touch guest memory, but the VM is not ours yet: it must
   * not run, or be seen from outside. If this fails, the VM runs on at the source. If the VMM there
   * has died, the VM waits for `pageferry retry` and another VMM here. */
  int (*load)(void* context, const void* state, size_t length);
  /* Runs the VM. If this fails at the destination, it is called again every second, until it
   * succeeds or an operator gives the VM up. */
  int (*resume)(void* context);
  /* A migration is over. */
  void (*ended)(void* context, pageferry_ending ending);
} pageferry_callbacks;

/* A VMM's log of written blocks of 4 KiB, such as KVM keeps, with the writes of devices added. With
 * one, only those blocks are looked at again, and a VM on huge pages has far less left for
 * postcopy. These are called like the callbacks above, and one at a time with them. */
typedef struct pageferry_dirty_log {
  /* Turns the log on. It need know nothing of earlier writes. If this or collect fails, the
   * migration does without the log for a while, and then calls this again. */
  int (*start)(void* context);
  /* Sets bit i of `bitmap`, which comes zeroed, if the block at `offset` + i * 4096 of the region
   * was written since start or since it was last reported. Later writes to those blocks must be
   * logged anew, and a hole that is punched counts as a write. It may report too much. While the VM
   * runs it may leave blocks for a later call, but once it is paused it must report all. `offset`
   * is a multiple of 256 KiB, and `length` is at most 1 GiB.
   *
   * Fail if the log may have missed a write since start. All memory is then compared again. */
  int (*collect)(void* context, size_t region, uint64_t offset, uint64_t length, uint64_t* bitmap);
  /* Turns it off: when collect has failed, the agent has gone, or the migration ends. */
  void (*stop)(void* context);
} pageferry_dirty_log;

/* How a VMM slows its guest, which it is asked to do only if an operator has capped postcopy, or
 * its manager allows it. Set `lift` and one of the limits, or nothing. They are called like the
 * callbacks above, one at a time with them, and never while the VM is paused. A limit is called
 * again about every 50 ms, and replaces the one before. */
typedef struct pageferry_throttle {
  /* The better way: keeps all vCPUs together from dirtying more than this, by holding back only
   * those that dirty most. A block counts when it enters the dirty log. */
  int (*limit_dirty_rate)(void* context, uint64_t bytes_per_second);
  /* Lets every vCPU run for only this share of the time, from 1 to 99. It is not called if the
   * other is set. */
  int (*limit_cpu)(void* context, unsigned percent);
  /* Follows a limit: when that has failed, when the migration ends or the VM is resumed here, when
   * the agent has gone, and when it has not renewed the limit for a second. */
  void (*lift)(void* context);
} pageferry_throttle;

enum {
  /* This VMM waits for a VM. Whatever its regions held is dropped, and nothing may touch them
   * before load. */
  PAGEFERRY_INCOMING = 1 << 0,
  /* Memory may change behind the kernel's write tracking, as it does with O_DIRECT reads or
   * through a second mapping. Every page is then compared after the pause, rather than trusted,
   * unless a dirty log vouches for it. That is the default, and this flag overrules
   * PAGEFERRY_TRACKED_WRITES. */
  PAGEFERRY_UNTRACKED_WRITES = 1 << 1,
  /* A migration to this VMM may lend it small pages while its huge pages are on their way. The
   * library then replaces the regions' mappings, at the same addresses. Until PAGEFERRY_ARRIVED the
   * VMM must not pin guest memory for long, nor change its mappings in any way. Afterwards it has
   * to repeat any madvise(), mbind() or mlock(). Meanwhile the library handles SIGSEGV, and passes
   * on what is not its own. Map the regions at a low address. See docs/lending.md.
   *
   * Lending cut the p99 of 300 faults at once from 192 ms to 3.8 ms, but halved a database's
   * operations in postcopy. This is off because of those rules. Set it if the VMM can keep them:
   * each migration still has to ask for lending. See journal/decisions/page-lending.md. */
  PAGEFERRY_ALLOW_LENDING = 1 << 2,
  /* The VMM vouches that memory changes only in ways that the kernel's write tracking sees.
   *
   * Without a dirty log, it spares comparing all memory after the pause, which took 0.5 to 0.9 s
   * for 2 GiB on four busy cores. It is off because a write that is missed arrives stale, and
   * nothing tells. Set it if every write goes through the attached mapping, as docs/vmm.md lists.
   * See journal/bugs/fleet/write-tracking-believed-unasked.md. */
  PAGEFERRY_TRACKED_WRITES = 1 << 3,
  /* The VMM calls pageferry_will_run(). Otherwise it counts as having run the VM from the moment
   * that its `resume` is called. A destination also does once `resume` has succeeded.
   *
   * With it, a VM that was to stay can still move if `resume` hangs, waits or keeps failing here
   * and the VMM then dies. It gains no speed. It is off because a call that is left out can have a
   * stale copy run. Set it if every start and reset passes one place. See
   * journal/bugs/ownership/only-copy-refused-over-a-disk.md. */
  PAGEFERRY_TELLS_OF_RUN = 1 << 4,
  /* Only for a boot with `why_no_fence`. That fence does not show the VM's last run, and so cannot
   * tell whether it has ended. A host that the VM has left then treats it as one without a fence.
   */
  PAGEFERRY_FENCE_MISSED_A_RUN = 1 << 5
};

/* The rest, up to pageferry_options, is only for a VM whose migrations a manager such as libvirt
 * orders through the VMM. Such a VM is loaded at the destination and then offered. It is handed
 * over only once the destination says PAGEFERRY_WANT_VM or the source's VMM exits, and stays if the
 * source says PAGEFERRY_WANT_VM first. */
enum {
  PAGEFERRY_WANT_VM = 1 << 0,
  /* Without this, the VM is offered only when all its memory is at the destination. With it, that
   * is still so until PAGEFERRY_START_POSTCOPY.
   *
   * It lets a guest move that writes faster than the link carries. No gain was measured for this
   * flag alone. It is off because in postcopy the loss of either host loses the VM. Set it if
   * the manager's user has allowed postcopy. See journal/decisions/libvirt-handover.md. */
  PAGEFERRY_ALLOW_POSTCOPY = 1 << 1,
  PAGEFERRY_START_POSTCOPY = 1 << 2,
  /* The guest may be slowed down until the rest of its memory fits in the downtime.
   *
   * It lets such a guest move without postcopy. No gain was measured for this flag alone. It is
   * off because the guest's writers pay for it. Set it if the manager's user has allowed that,
   * as with --auto-converge. See journal/decisions/postcopy-cap.md. */
  PAGEFERRY_ALLOW_THROTTLE = 1 << 3,
  /* An agent that runs without TLS refuses to begin.
   *
   * It keeps a promise of encryption whatever the agent's flags are, and has no cost to measure.
   * It is off because only the manager knows whether its user has asked for TLS. Set it then.
   * See journal/decisions/libvirt-proxy.md. */
  PAGEFERRY_REQUIRE_TLS = 1 << 4,
  /* At the destination, PAGEFERRY_WANT_VM stands until the next orders. With this it also lapses,
   * however late the agent reads it, when CLOCK_MONOTONIC reaches `max_downtime_ms`.
   *
   * It keeps a claim that was given up from taking the VM later, and has no gain in speed to
   * measure. It is off because the claim then has to be repeated, with a time. Set it if the
   * manager can stop waiting for the VM. See journal/bugs/libvirt/stale-claim.md. */
  PAGEFERRY_CLAIM_LAPSES = 1 << 5,
  /* The destination stops at PAGEFERRY_PHASE_PROMISED until orders come without this. An agent that
   * is older or has just restarted, or whose source has no VMM, may take the VM without stopping.
   *
   * It gives a moment at which the disks are safe to take, and the VM can still go back. It has no
   * gain in speed to measure, and is off because the VM waits for the answer. Set it if the VMM
   * may find that it cannot run the VM. See journal/bugs/libvirt/claim-wrote-the-disks.md. */
  PAGEFERRY_ASK_FIRST = 1 << 6,
  /* In that phase, the VM goes back to the source. It is discarded here once that has answered its
   * resume, and is resumed here all the same if the source's VMM exits first. */
  PAGEFERRY_REFUSE_VM = 1 << 7,
  /* At the source, this is PAGEFERRY_WANT_VM until the VM is offered with all its memory, and from
   * then on it is nothing. An older agent passes over it.
   *
   * It has no gain in speed to measure, and is off because it cancels. Set it in place of
   * PAGEFERRY_WANT_VM while the manager may hear of that offer first, and then end the source's
   * VMM. See journal/bugs/libvirt/abort-crossed-the-offer.md. */
  PAGEFERRY_WANT_VM_UNLESS_WHOLE = 1 << 8,
  /* As `migrate --verify`, if the first orders have it. An older agent passes over it, which
   * pageferry_move_verifies() shows.
   *
   * The VM then arrives whole whatever its log has missed. It is off because all memory is compared
   * after the pause. Set it until the log has proved itself. See
   * journal/decisions/unknown-qemus.md. */
  PAGEFERRY_VERIFY = 1 << 9
};

typedef struct pageferry_orders {
  unsigned flags;
  /* At the destination, `request` is 0. At the source, a new number begins a migration. */
  uint64_t request;
  const char* destination; /* An IP address. */
  uint64_t max_downtime_ms;
  uint64_t max_bytes_per_second; /* 0: no limit. */
} pageferry_orders;

typedef enum pageferry_phase {
  /* Nothing was begun on either host, so the VM may be moved by other means. */
  PAGEFERRY_PHASE_REFUSED = 1,
  PAGEFERRY_PHASE_COPYING = 2,
  PAGEFERRY_PHASE_OFFERED = 3,
  /* The source says so only when it hears that the destination owns the VM. After a
   * restart, its agent may go back to PAGEFERRY_PHASE_OFFERED until it has heard that again. */
  PAGEFERRY_PHASE_HANDED_OVER = 4,
  PAGEFERRY_PHASE_COMPLETED = 5,
  /* It was cancelled, or has failed. A pause that is under way should give up. */
  PAGEFERRY_PHASE_FAILING = 6,
  /* And the source has been resumed, if it was paused. */
  PAGEFERRY_PHASE_STAYED = 7,
  /* Only after PAGEFERRY_ASK_FIRST. The source runs the VM again only if it is refused here, so its
   * disks may now be taken. */
  PAGEFERRY_PHASE_PROMISED = 8
} pageferry_phase;

typedef struct pageferry_figures {
  uint64_t memory_bytes;
  uint64_t transferred_bytes;
  uint64_t remaining_bytes;
  uint64_t expected_downtime_ms; /* Without postcopy. 0 until the first pass has ended. */
  uint64_t passes;
  uint64_t bytes_per_second;
  uint64_t dirty_bytes_per_second;
  uint64_t faults;
  uint64_t throttle_percent; /* The share of their time that all vCPUs are kept from running. */
} pageferry_figures;

typedef struct pageferry_progress {
  uint64_t request;
  pageferry_phase phase;
  int with_postcopy; /* It was offered before all its memory had arrived. */
  pageferry_figures figures;
  const char* reason; /* Why it was refused or has failed. */
} pageferry_progress;

typedef struct pageferry_manager {
  /* Not 0, and the same in both VMMs. It tells VMs of one name apart, and is no secret. Only orders
   * move such a VM. If it is incoming, its regions are left alone until a migration begins, and
   * until then it may be detached and filled by other means. */
  uint64_t ticket;
  /* Answers orders, and tells of each new phase. It may overlap the callbacks, and must not wait.
   */
  void (*progress)(void* context, const pageferry_progress* progress);
} pageferry_manager;

typedef struct pageferry_options {
  size_t size;        /* sizeof(pageferry_options), so that the struct can grow. */
  const char* socket; /* NULL: $PAGEFERRY_VMM_SOCKET, or else /run/pageferry/vmm.sock. */
  const char* name;   /* Up to 63 of [A-Za-z0-9._-], starting with a letter or digit. */
  const pageferry_region* regions;
  size_t region_count; /* 1 to 128. */
  unsigned flags;
  pageferry_callbacks callbacks;
  void* context;
  /* With PAGEFERRY_INCOMING: the only host that may send the VM, by the first name in its
   * certificate. NULL: $PAGEFERRY_SOURCE, or else any host that the agent trusts. */
  const char* source;
  pageferry_dirty_log dirty_log; /* Set all three, or none. */
  pageferry_throttle throttle;
  pageferry_manager manager; /* Set both, or neither. */
  /* Optional, for a VMM whose guest runs on for a part of `pause`. It is called after that, and
   * returns when the vCPUs stopped, in nanoseconds of CLOCK_MONOTONIC. This serves only to explain
   * the blackout, and an earlier time says that a `pause` which failed has stopped nothing. */
  uint64_t (*stopped_at)(void* context);
  /* Optional. It returns what the guest relies on in this machine, as lines of `name=value`, or
   * NULL. The value of `cpu` is the vCPUs' features, separated by spaces, and a destination has to
   * have them all. It has to have each other line just as the source has it. Otherwise the move
   * fails before any memory is sent, with a reason that names the difference. See docs/vmm.md.
   *
   * It is called like the callbacks, in any state of the VM, and must not wait for guest memory.
   * The text has at most 16 KiB, and has to last until the next call. */
  const char* (*describe)(void* context);
  /* Optional. It returns the paths of the disks that the VM may write, and then NULL. The library
   * keeps its fence on them, so that no copy of the VM starts once the VM has run elsewhere: see
   * docs/fence.md. It is called in pageferry_attach(), and before each `pause` and `load`. The
   * paths are copied at once. The library locks a byte beyond 2^62 in each. It lets go of that
   * during `resume`, so that a VMM can lock a whole image there. That is done only for an image
   * which was so locked, for writing, when the VM's first VMM named it here. */
  const char* const* (*disks)(void* context);
  /* Only for a VMM that keeps that fence by itself, as the adapter for QEMU does. The library then
   * leaves it alone. This returns why the VM has no fence, or "". It is called like the callbacks,
   * and must not wait. */
  const char* (*why_no_fence)(void* context);
} pageferry_options;

/* Attaches a VM to the host's agent. Returns NULL on failure; see pageferry_last_error().
 *
 * If the memory is a named file, neither write nor truncate it before this has succeeded. It may
 * still hold the only copy of a VM whose VMM died in a migration, and that VM would be lost.
 *
 * If there is no agent, or none answers within 10 s, it still succeeds, and the library goes on
 * trying. pageferry_last_error() then says so, and is empty after any other success. Only a VM that
 * is incoming or names a source fails without an agent, or one without a manager of which
 * this host holds a copy for a move, unless the VMM can write to the agent's directory.
 *
 * A boot without a manager also fails if it would be a second copy: the fence shows that the VM
 * runs elsewhere, or this host has a move of it whose VMM lives or that has handed it over. */
pageferry_vm* pageferry_attach(const pageferry_options* options);

/* Detaches and frees `vm`. Do not call it from a callback. If the VM is still arriving, its regions
 * are made inaccessible first, so that nothing can read memory that never came. If it is paused for
 * a migration, it moves on without this VMM, which must neither run it again nor change its memory.

 * A dirty log that is on is stopped, and a throttle lifted, on the calling thread. */
void pageferry_detach(pageferry_vm* vm);

/* Gives the agent a manager's orders for this VM, without waiting. Orders and progress are lost
 * when an agent dies, so repeat the orders several times a second until the migration is over.
 * Returns 0 if they were sent, and fails if no agent is there. */
int pageferry_steer(pageferry_vm* vm, const pageferry_orders* orders);

/* With PAGEFERRY_TELLS_OF_RUN: call this each time before the vCPUs or devices start or are reset,
 * from any thread. It does not wait for the agent. If the fence has refused the VM's last resume,
 * this waits until the fence lets the VM run, which it never does for a stale copy. */
void pageferry_will_run(pageferry_vm* vm);

/* Parts of a callback that `pageferry explain` can tell from the rest of it. */
typedef enum pageferry_step {
  PAGEFERRY_STEP_SAVING = 0,         /* In `pause`: saving devices, until `pause` returns. */
  PAGEFERRY_STEP_MANAGER = 1,        /* In `pause`: waiting for the VM's manager. */
  PAGEFERRY_STEP_CHECKING_DISKS = 2, /* In `pause` or `load`. */
  PAGEFERRY_STEP_MARKING_DISKS = 3,  /* In `save`: writing the marks of a fence. */
} pageferry_step;

/* Optional. Call it within a callback, on its thread, with nanoseconds of CLOCK_MONOTONIC. It
 * serves only to explain the blackout, and does nothing elsewhere. The last call for a step counts.
 */
void pageferry_note_step(pageferry_step step, uint64_t from_ns, uint64_t until_ns);

/* Adds bytes to the VM's saved state, which holds up to 64 MiB. Returns 0 for success. */
int pageferry_state_append(pageferry_state* state, const void* data, size_t length);

/* All that has been appended, which is what `load` will get. It lasts until the next append. */
const void* pageferry_state_data(const pageferry_state* state, size_t* length);

/* For a `save` that waits for a fence of the VMM's own. With 1: the state is complete. If the VMM
 * dies before `save` has returned, the VM is then kept for an operator's `retry`, and is not lost.
 * With 2: the fence has marked it too, so the move goes on by itself. With 0: that state must never
 * run after all. */
void pageferry_state_keep(pageferry_state* state, int keeps);

/* What such a fence needs to know in `save`, `load` and `resume`. Each is 0 if it is not known. */
typedef struct pageferry_move {
  uint64_t id;               /* It tells apart two pauses with the same state. */
  uint64_t resuming_attempt; /* At a destination that has been told to resume. */
  uint64_t
      attempt_that_never_ran; /* Once a destination has proved that, at its source or itself. */
  uint64_t began_unix_ms;     /* At a destination, by its own clock. */
} pageferry_move;
pageferry_move pageferry_latest_move(pageferry_vm* vm);

/* Returns 1 if the whole page at `address` is on this host and known to be good, and 0 if touching
 * it would wait for the source. It takes no lock and makes no system call, so any thread may ask
 * before any touch. */
int pageferry_page_is_here(const pageferry_vm* vm, const void* address);

/* For a VMM whose user can start the VM too. With 0, in a `resume` at the destination that is about
 * to succeed: the VM could not be started, and is left to that user. With 1, whenever the VM
 * starts: a `resume` that had failed or left it so is made good. Operators are told of both. Any
 * thread may call it, and it does not wait. */
void pageferry_note_running(pageferry_vm* vm, int runs);

/* With 1: the guest has powered off, or the VMM has been told to exit. If it does exit, the VM is
 * not called lost: a migration that has yet to save it is cancelled, and one that has resumed it
 * here is completed. So do not say it of an exit that a failing migration has caused. With 0: the
 * VM starts again after all. Any thread may call it, and it does not wait. */
void pageferry_note_shutdown(pageferry_vm* vm, int is_shut_down);

/* Returns 0 if the migration that started the dirty log has ended or lost its agent, even if `stop`
 * has yet to be called. A VMM that needs the log for something else may then take it, and has to
 * fail any `collect` that still comes. Any thread may call it, and it does not wait. */
int pageferry_wants_log(pageferry_vm* vm);

/* Returns 1 if the latest migration from here is known to compare all memory after the pause. A VMM
 * whose dirty log may miss writes fails `start` otherwise. Any thread may call it. */
int pageferry_move_verifies(pageferry_vm* vm);

/* Why this thread's last call failed, and what to do about it. */
const char* pageferry_last_error(void);

#ifdef __cplusplus
}
#endif

#endif /* PAGEFERRY_H_ */
