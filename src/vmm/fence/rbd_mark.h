#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/units.h"
#include "vmm/fence/mark_store.h"
#include "vmm/fence/rbd_record.h"

namespace pageferry::fence {

// The header object of an RBD image that this process has open. Each call that returns a Result
// waits for as long as Ceph does.
class RbdHeader {
 public:
  virtual ~RbdHeader() = default;

  // The client through which this process writes to the image.
  virtual RbdClient own_client() const = 0;
  // Stands for the cluster, the pool and the image. It is the same on each host, and never 0.
  virtual uint64_t origin() const = 0;

  virtual Result<RbdStrings> get(const RbdStrings& keys) = 0;
  // Sets both keys at once if they have the values `before`, and returns whether they had. If both
  // values are empty, it removes the keys.
  virtual Result<bool> replace(const RbdStrings& keys, const RbdStrings& before,
                               const RbdStrings& after) = 0;
  // Has `step` called once just before the image is closed. It cancels the last such order for
  // that key.
  virtual void call_at_close(const std::string& key, std::function<void(RbdHeader&)> step) = 0;

  // Returns the ids of the clients that watch the header, and has own_client() watch it again if
  // Ceph has dropped that watch. It fails while that client is blocklisted.
  virtual Result<std::set<uint64_t>> keep_watching() = 0;
  // A client is silent from its death until Ceph drops its watch, 30 s later by default.
  enum class Presence : uint8_t { kAnswers, kSilent, kGone };
  virtual Result<Presence> call(uint64_t client) = 0;
  // Once this returns, no write of that client lands after one of ours, for the time that it gives.
  // That is years, unless the client had an entry already, which Ceph does not lengthen.
  virtual Result<Duration> blocklist(const RbdClient& client) = 0;
};

// A VM's mark and lock in an RBD image. Both are in the header's RbdRecord, which clones do not
// get, and each change to it is a compare-and-swap. A client's lock or reservation counts for as
// long as that client watches the header. Each VM has its own record, so VMs that share an image
// never wait for each other.
class RbdMark final : public MarkStore {
 public:
  // Returns the image that has the path at the moment. Any thread may call it, and it does not
  // wait.
  using FindHeader = std::function<Result<std::shared_ptr<RbdHeader>>()>;

  // A holder that has just stopped its guest lets go in the background.
  static constexpr Duration kPatienceForLock = 1s;

  RbdMark(Kind kind, std::string path, uint32_t vm, FindHeader find,
          Duration patience_for_lock = kPatienceForLock);

  bool is_file() const override { return false; }
  // It changes whenever QEMU opens the image anew, since the lock does not outlast its client.
  uint64_t identity() const override;
  // Does all the waiting of a renewal. While the lock is held, lock() and read() then answer from
  // what this call has read or the last change has written, without asking Ceph.
  Result<> probe() override;
  // These two wait until a silent holder answers, or its lease ends.
  Result<Look> look(uint32_t vm) override;
  Result<> lock(uint32_t vm, bool beside_a_reader) override;
  void unlock() override;
  bool is_open() const override { return is_locked_; }
  // A backing image is reserved as the VM's base, and only if it has the VM's mark. That is what
  // the adapter of fa98b1fa heeds. A store of the kind kBaseReservation reserves any base.
  void reserve(uint32_t vm) override;
  void end_reservation() override;
  Result<Mark> read() override;
  Result<> write(const Mark& mark) override;
  bool has_lapsed_writer() const override { return !writers_to_blocklist().empty(); }
  // Blocklists each of those. One that Ceph refuses to blocklist stays listed for the next VMM. So
  // does one whose entry ends soon, until probe() has replaced that.
  Result<> flush() override;
  bool is_reserved(uint32_t /*vm*/) override { return has_reserver(Reservation::kOfTheVm); }
  bool is_reserved_as_base() override { return has_reserver(Reservation::kOfTheBase); }
  Result<> check_is_sound() const override;

 private:
  using Reservation = RbdRecord::Reservation;

  bool is_of_a_base() const { return kind() != Kind::kImage; }
  bool may_reserve(const RbdRecord& record) const;
  Reservation own_reservation() const;
  Result<> refresh();
  Result<> fetch();
  Result<bool> replace(const RbdRecord& record);
  Result<> change(const std::function<void(RbdRecord&)>& how);
  Result<bool> is_alive(uint64_t client);
  Result<bool> is_held_by_another();
  bool has_reserver(Reservation kind);
  void renew_watch();
  Result<> blocklist(const RbdClient& writer);
  void renew_blocklist();
  std::vector<RbdClient> writers_to_blocklist() const;

  const uint32_t vm_;
  const RbdStrings keys_;
  const FindHeader find_;
  const Duration patience_for_lock_;
  std::shared_ptr<RbdHeader> header_;  // As of the last refresh(), like the next.
  RbdClient own_;
  RbdStrings values_;  // As last read or written, like the next.
  RbdRecord record_;
  bool is_record_known_ = false;  // No call has failed since then.
  bool wants_lock_ = false;
  bool wants_reservation_ = false;
  bool is_locked_ = false;
  bool has_just_locked_ = false;
  uint64_t gone_holder_ = 0;                  // It is not waited for to let go, but asked at once.
  std::set<uint64_t> refused_;                // Ceph would not blocklist these.
  std::map<uint64_t, Instant> listed_until_;  // Those whose entries end soon.
  Result<> locking_, watching_, blocklisting_;
};

}  // namespace pageferry::fence
