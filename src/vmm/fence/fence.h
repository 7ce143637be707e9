#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "base/synchronized.h"
#include "base/units.h"
#include "vmm/fence/bounded_store.h"
#include "vmm/fence/directory.h"
#include "vmm/fence/mark_file.h"
#include "vmm/fence/own_entry.h"

// Keeps a copy of a VM from running once the VM has run elsewhere, by marks on storage that the
// hosts share. No agent takes part. docs/ownership.md has the rules, and lab/model/fence.pml
// checks them.
namespace pageferry::fence {

// One VMM's part. Any thread may use it. All methods but why_none() wait for the storage: for an
// image file however slow it is, and for any other as BoundedStore does. They pass over a place
// that can keep no mark, but fail at one whose mark cannot be read, or would go on calling another
// copy fresh.
//
// A Fence is in one of three states, and begins as stopped.
//
// | state   | the guest          | the locks                                                    |
// | ------- | ------------------ | ------------------------------------------------------------ |
// | stopped | does not run       | None. A source, or a copy with fragile disks, reserves them  |
// | taken   | may be started     | All, so no other copy can start                              |
// | running | runs               | Those that the VMM's own locks do not stand in for           |
//
// | from    | to      | by                                                                     |
// | ------- | ------- | ---------------------------------------------------------------------- |
// | stopped | taken   | take(), take_to_boot(), take_to_open(), take_to_restore()              |
// | stopped | running | start(). If it takes the locks but cannot mark the run, it stays taken |
// | taken   | running | start(), handle_start(). Both make every other copy stale              |
// | taken   | taken   | handle_start_ahead(), which marks the run and then ignores let_go()    |
// | taken   | stopped | let_go(), handle_arrival(), stop_awaiting_start(); reclaim_images() if |
// |         |         | the copy is stale; take() or handle_start() after give_up()            |
// | running | taken   | handle_stop() after begin_pause(), and handle_guest_end()              |
// | any     | stopped | handle_saved(), and any other handle_stop()                            |
// | any     | running | handle_boot()                                                          |
//
// A move calls begin_pause(), handle_stop(), handle_saved() and handle_ending() at its source, and
// expect(), take(), handle_start() or handle_resumed(), and let_go() at its destination.
class Fence {
 public:
  // Who keeps a second VMM from booting on the images while the VM runs.
  enum class ImageLocks : bool { kOurs, kTheVmms };

  // Returns the store of an image that is no file, and null for a file.
  using OpenStore = std::function<std::unique_ptr<MarkStore>(MarkStore::Kind,
                                                             const std::string& path, uint32_t vm)>;

  // `ticket` tells apart VMs of one name in `directory`, if it is not 0. `domain` is a hash of the
  // UUID of a VM that may have had another name, and else 0.
  Fence(std::string name, uint64_t ticket, ImageLocks locks, const std::string& directory,
        OpenStore open_other = nullptr, uint64_t domain = 0);

  // What stands for the VM in a mark.
  uint32_t vm() const { return vm_; }
  uint64_t domain() const { return domain_; }

  // The disks that the VM may write, and the images below them. A boot from a definition that is
  // older than a snapshot marks one of those. `shared` has the disks that other VMs may write too.
  void set_disks(const std::vector<std::string>& paths,
                 const std::vector<std::string>& backing = {},
                 const std::vector<std::string>& shared = {});
  // set_disks() notes in the background that the VM has left an image. Call this before the VMM
  // closes that image, or its manager takes it away.
  void await_notes_on_left_images(Instant deadline);
  // Whether no boot may so much as open the disks beside this copy. If so, it reserves them while
  // it stands still, from its next step on. The second is such a step.
  void set_fragile(bool are_fragile) { has_fragile_disks_ = are_fragile; }
  void update_reservations();
  // take() for a boot. Nobody has the lock in a blackout, or once the storage has dropped it. So
  // a copy that the mark calls fresh first gets this long to take it, which is more than a renewal.
  // It fails if the VM is still reserved after that.
  static constexpr Duration kPatienceForHolder = 3s;
  Result<> take_to_boot();
  // The same before it opens that image, or any if this is empty.
  Result<> take_to_open(const std::string& image = "");
  // For such a boot, once set_disks() has said which of those images it writes. It fails if one is
  // the base of another copy.
  Result<> check_opened_disks();
  // take() for a restore from a file, before the load. The file outlasts this VMM, and no lock can
  // stand in for the mark that makes it stale. So until this copy has run, the steps that would run
  // it or hand it on fail while no such mark takes a write. The second method tells only that.
  Result<> take_to_restore();
  Result<> check_restore_can_be_marked();
  // Why some run could go unmarked, as of the latest look at the storage. Empty if none could.
  std::string why_none() const { return why_none_.load(); }
  // Takes such a look.
  void probe();

  // Whether no mark showed the last run of a VM that has left this host by that move, as of the
  // latest check() or take().
  bool has_missed_last_run(const Move& departure);
  // The same for a VM with a manager, which may have made its disks anew. So it also takes a sign
  // that the VM has gone on elsewhere from these: a disk that keeps no mark, or a mark that it has
  // left behind. This includes probe().
  bool cannot_tell_of(const Move& departure);

  // Call it before a save, a load and a resume. It does not wait.
  void set_move(const Move& move) { move_.store(move); }
  // At a source, before the VM stops and once it is saved. The second includes handle_stop(). From
  // the first on, the VM is reserved, until it has run anywhere or the third tells of the move's
  // end.
  Result<> begin_pause();
  Result<> handle_saved(std::span<const std::byte> state);
  void handle_ending();
  // At a destination, before the state is loaded.
  Result<> expect(std::span<const std::byte> state);
  // For a VM that has come without that, by the VMM's own means. Any later run makes it stale.
  // This includes let_go().
  void handle_arrival();
  // Such a stream gets an entry of its own, by bytes that tell it from all others. If its source
  // runs on, it is a snapshot, which comes with its own disks, and is forgotten.
  // A boot on a backing image outdates only one that goes to a file, since a destination's bases
  // may be other files.
  void note_stream(std::span<const std::byte> name, bool is_to_file = false);
  void forget_stream();
  // For a stream that goes to a file, after note_stream(). It fails if an image's mark has had no
  // room for the entry and no other has it, since nothing would ever make that file stale.
  Result<> check_stream_is_named();
  // Makes this copy stale if the stream is that it came by. It does nothing after expect().
  Result<> follow_stream(std::span<const std::byte> name);
  // For a boot that keeps something of what it has read from its disks, such as a qcow2's tables.
  // Any later run makes it stale too. It fails as start() would.
  Result<> handle_opening();

  // Fails only if a mark shows a later run, or has shown one.
  Result<> check_not_stale();
  // Whether a QEMU may write its tables to the images as it exits.
  Result<> check_may_close();
  // Whether our locks or QEMU's keep other writers off every image. It leaves the directory alone.
  bool are_images_guarded();
  // Whether this copy could start now.
  Result<> check();
  // The same, and it tries each write that a start would need. Call it where a start can still be
  // refused.
  Result<> rehearse_start();
  // As check(), and if so, nothing else can start before let_go() or handle_stop(). A copy that the
  // mark calls fresh waits for the lock, whose holder has not run the VM and may only be slow.
  Result<> take();
  void let_go();
  bool is_taken();
  // Call it before let_go(), if a move has left the VM to this VMM. It may not have started it.
  void handle_resumed();
  // This copy will never start. It does not wait, and ends the waits of take() and handle_start().
  void give_up() { is_given_up_ = true; }
  // take(), without that wait, and then makes every other copy stale. Call it no sooner than it
  // must be: a copy that dies after this takes the VM with it. It does nothing if the VM runs.
  Result<> start();
  // That second half, which does nothing unless the VM has been taken. It waits until it may.
  void handle_start();
  // The same for a guest that a manager may start at once, or never. The VM stays taken, whatever
  // let_go() says, so that such a start need not take it again. The second method ends that wait.
  void handle_start_ahead();
  void stop_awaiting_start();
  // handle_start() for a VM that runs already, whoever holds the lock.
  void handle_boot();
  // After begin_pause(), the VM stays taken until it is saved.
  void handle_stop();
  // The same for a guest that has powered off or crashed, which a manager may reset and start again
  // at once. Until stop_awaiting_start() the VM keeps its locks, and start() needs no storage.
  void handle_guest_end();
  // For images that this VMM or an earlier one of the VM was seen to lock whole. Our lock is in the
  // way of that one. The first lets go of ours until the second, which has to follow even if it
  // fails. Once the run is noted, an entry in the mark keeps boots off meanwhile.
  Result<> lend_images();
  void reclaim_images();
  // Call it after set_disks() has added one. A VM that stands still gets only its entry there.
  void handle_plug();

  // Storage may drop a lock without a word, so call this at that interval. While the VM runs, it
  // takes such a lock again. It fails only if the VM has been started elsewhere meanwhile.
  static constexpr Duration kRenewalInterval = 2s;
  Result<> renew();
  // The VMM's own locks cannot be renewed. This says whether an image that they should guard seems
  // to show a later run. If so, name the disks anew, and the next renew() makes sure.
  bool suspects_later_run();
  // Whether it keeps a file of that kind open and locked.
  bool holds_lock_on(MarkStore::Kind kind);
  // Whether a stop would let go of any lock.
  bool holds_any_lock();

 private:
  struct Place {
    std::shared_ptr<MarkStore> file;
    OwnEntry entry;
    std::shared_ptr<MarkStore> base_reservation;  // Of a backing image that is no file.
    std::optional<Mark> first_seen;  // Of a backing image, which need not name the copy.
    uint64_t identity = 0;
    std::optional<Mark> probed;  // Of an image, once those below it had been read.
    // From a save or a load until the VM is taken, a write after that time makes this copy stale.
    bool watches_for_writes = false;
    std::optional<ImageTime> saved_at;
    bool was_written = false;
    bool is_exclusive = false;  // As its pause began, QEMU's locks kept other writers off.
    Mark last_seen;
    bool names_copy = false;
    bool is_shared = false;
    bool owes_flush = false;
    bool has_former_name = false;  // A run has been noted, but not yet for that name's copies.
    bool owes_run = false;         // The mark calls others fresh although this copy has run.
    // Until a restored copy has run: the digest of the saved state that the mark calls fresh.
    uint64_t save_to_outdate = 0;
    bool has_refused_write = false;  // At the latest update(), though its storage works.
    bool is_lent = false;
    bool is_reserved = false;  // Or that has been tried.
    bool is_suspected = false;
    bool is_left_unguarded = false;   // By a VMM that usually locks its images.
    std::optional<int64_t> stale_on;  // The file system on which the mark has shown a later run.
    std::string trouble;

    void note(const Result<>& use) { trouble = use ? "" : use.error().message; }
  };

  // Takes the step at all places, and fails as the first that stands in the way does. One that may
  // lock or write goes from place to place until it has an image's lock, which decides between two
  // VMMs, and only then takes the others side by side. A step may change nothing but its place.
  enum class Access : uint8_t { kLooks, kWrites, kFlushes };
  Result<> at_each_place(const std::function<Result<>(Place&)>& step,
                         Access access = Access::kWrites) PF_REQUIRES(mutex_);
  Result<> judge(Place& place, const Result<>& step) const;

  // The steps. A lock that one takes is left to unlock_unheld().
  Result<> look_at(Place& place) const;
  enum class Purpose : uint8_t { kPause, kRehearsal, kRun };
  Result<> update(Place& place, Purpose purpose, const std::function<void(Mark&)>& change) const;
  bool may_go_without_room(const Place& place, Purpose purpose) const;
  Result<> look_below(Place& place) const;
  Result<> learn_below(Place& place, const Mark& mark) const;
  Result<> take_at(Place& place) const;
  Result<> note_pause_at(Place& place) const;
  enum class Flush : bool { kAtOnce, kLater };
  Result<> note_run_at(Place& place, Flush flush = Flush::kAtOnce) const;
  static Result<> flush_at(Place& place);
  static Result<> end_former_name_at(Place& place);
  static void note_if_run_is_owed(Place& place, bool is_noted);

  Result<> lock(Place& place) const;
  void note_time_at(Place& place, Mark& mark, uint64_t digest) const;
  Result<> learn(Place& place, const Mark& mark) const;
  Result<> check_fresh(const Place& place) const;
  Result<> check_no_other_lock(const Place& place, const Mark& mark) const;
  Result<> check_none_reserved() const PF_REQUIRES(mutex_);
  Result<> check_writes_no_base() const PF_REQUIRES(mutex_);
  Result<> refuse_as_reserved() const;
  // The error is kPending if the lock is all that stands in the way of a copy that is fresh.
  Result<> refuse_as_locked(const Place& place) const;

  std::shared_ptr<MarkStore> open_image(MarkStore::Kind kind, const std::string& path) const;
  std::shared_ptr<MarkStore> open_base_reservation(const std::string& path) const;
  void keep_base_reserved(Place& place, bool is_needed) const;
  Place& add_image(MarkStore::Kind kind, const std::string& path) PF_REQUIRES(mutex_);
  void use_common_lock(bool is_needed) PF_REQUIRES(mutex_);
  bool is_common_lock(const Place& place) const;
  std::vector<std::shared_ptr<MarkStore>> stores_to_renew();
  void await_remote_images();
  bool knows_image(const std::string& path) const PF_REQUIRES(mutex_);
  Result<> take_image(const std::string& image);
  bool has_met_new_holder();
  Result<> try_to_take();
  Result<> check_not_given_up() PF_REQUIRES(mutex_);
  std::optional<uint32_t> count_copies_below(uint64_t saved_above = 0) const PF_REQUIRES(mutex_);
  Result<> check_below_as_saved(uint64_t digest) PF_REQUIRES(mutex_);
  Result<> check_can_outdate_save() const PF_REQUIRES(mutex_);
  void doubt_if_booting() PF_REQUIRES(mutex_);
  Result<> look_at_all() PF_REQUIRES(mutex_);
  Result<> take_all() PF_REQUIRES(mutex_);
  void note_run_until_done(bool awaits_start);
  void end_wait_for_start() PF_REQUIRES(mutex_);
  Result<> note_run() PF_REQUIRES(mutex_);
  void name_copy_where_missing() PF_REQUIRES(mutex_);
  bool holds(const Place& place) const PF_REQUIRES(mutex_);
  // Whether this copy has been paused or streamed for another VMM, and is not known to be stale.
  bool awaits_hand_over() const PF_REQUIRES(mutex_);
  void unlock_unheld() PF_REQUIRES(mutex_);
  void sum_up_troubles() PF_REQUIRES(mutex_);

  const std::string name_;
  const uint32_t vm_;
  const uint64_t domain_;
  const ImageLocks image_locks_;
  const OpenStore open_other_;
  const std::shared_ptr<BoundedStore> own_file_;  // In the directory, if there is one.
  Synchronized<std::string> why_none_;
  Synchronized<Move> move_;
  std::atomic<bool> is_given_up_ = false;
  std::atomic<bool> is_booting_ = false;  // From take_to_open() until the VM has run.
  std::atomic<bool> is_leaving_ = false;
  std::atomic<bool> has_fragile_disks_ = false;

  CheckedMutex mutex_;
  std::vector<Place> places_ PF_GUARDED_BY(mutex_);
  enum class State { kStopped, kTaken, kRunning } state_ PF_GUARDED_BY(mutex_) = State::kStopped;
  bool has_copy_ PF_GUARDED_BY(mutex_) = false;  // The VM has run or arrived here.
  uint64_t stream_ PF_GUARDED_BY(mutex_) = 0;    // The digest of the one that it has noted.
  std::vector<std::shared_future<void>> notes_on_left_images_ PF_GUARDED_BY(mutex_);
  std::set<uint64_t> met_holders_ PF_GUARDED_BY(mutex_);
  bool came_unnamed_ PF_GUARDED_BY(mutex_) = false;  // No mark had the state that was loaded.
  bool knows_origin_ PF_GUARDED_BY(mutex_) = false;
  bool is_pausing_ PF_GUARDED_BY(mutex_) = false;  // The next stop is that of a move.
  bool awaits_start_ PF_GUARDED_BY(mutex_) = false;
  bool has_kept_locks_ PF_GUARDED_BY(mutex_) = false;  // Since the guest last ran.
  bool is_source_ PF_GUARDED_BY(mutex_) = false;
};

}  // namespace pageferry::fence
