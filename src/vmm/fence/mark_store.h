#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "vmm/fence/mark.h"

namespace pageferry::fence {

// One home of a VM's mark and of its lock. Each call waits for as long as the storage does. An
// error is kNotFound if this place can keep no mark, kInvalid if this process may not use it, and
// kFailed if that is not known.
class MarkStore {
 public:
  enum class Kind : uint8_t {
    kImage,
    kOwnFile,
    kBackingImage,    // It is only looked at.
    kBaseReservation  // On RBD. It has no mark, and is there only while a VMM has it reserved.
  };

  MarkStore(Kind kind, std::string path) : kind_(kind), path_(std::move(path)) {}
  virtual ~MarkStore() = default;

  Kind kind() const { return kind_; }
  const std::string& path() const { return path_; }
  // Whether the path names a file, which stays open while the lock is held.
  virtual bool is_file() const = 0;
  // It changes when another image gets this path. It is 0 if it is not known.
  virtual uint64_t identity() const = 0;

  // Whether it looks as if it could keep a mark.
  virtual Result<> probe() = 0;

  // Who is in the way of the VM's lock. A reader's lock on a whole file hides any other.
  enum class Holder : uint8_t { kNobody, kAnotherVmm, kAReader, kAWriter };
  struct Look {
    Mark mark;
    Holder holder = Holder::kNobody;
    bool is_writable = false;
  };
  // Reads it without the VM's lock, so that a reader whose storage hangs holds nobody up.
  virtual Result<Look> look(uint32_t vm) = 0;

  // Takes the VM's lock, unless that is done. The error is kRefused only if another holds that
  // lock. Where there are no locks, it goes without.
  virtual Result<> lock(uint32_t vm, bool beside_a_reader) = 0;
  // The storage may have dropped that lock, so the next lock() makes sure. A DomainStore that has
  // noted no run also reads the domain's last name again.
  virtual void doubt() {}
  virtual void unlock() = 0;
  virtual bool is_open() const = 0;

  // A reservation is a lock that only is_reserved() heeds. To take one may fail silently.
  virtual void reserve(uint32_t vm) = 0;
  virtual void end_reservation() = 0;

  // These need the VM's lock.

  // Those who share a mark take turns from reading it to writing it back.
  struct EndTurn {
    void operator()(MarkStore* store) const { store->end_turn(); }
  };
  using Turn = std::unique_ptr<MarkStore, EndTurn>;
  Result<Turn> await_turn() {
    Turn turn(this);
    PF_TRY(begin_turn());
    return turn;
  }
  virtual Result<> begin_turn() { return {}; }
  virtual void end_turn() {}

  virtual Result<Mark> read() = 0;
  virtual Result<> write(const Mark& mark) = 0;
  // Makes a run that was just noted final: it outlasts a crash of this host.
  virtual Result<> flush() = 0;
  // Follows the write that notes a run. `is_shared` if other VMs may write the image. It returns
  // true if the VM has run under another name, whose copies end_former_name() then has to make
  // stale. It tries that step's write and flush, and changes nothing of that name.
  virtual Result<bool> note_run_under_this_name(bool /*is_shared*/) { return false; }
  virtual Result<> end_former_name() { return {}; }
  // One that is no file can tell after probe() too, without the lock.
  virtual bool is_reserved(uint32_t vm) = 0;
  // Whether it could be locked and written.
  virtual Result<> check_is_sound() const = 0;

  // Only RBD has these two.

  // Whether a VMM that has lost its lock could still write, until flush().
  virtual bool has_lapsed_writer() const { return false; }
  // Whether another VMM has the VM on an overlay above this image.
  virtual bool is_reserved_as_base() { return false; }

  // Only files have the rest. See MarkFile.

  virtual int64_t file_system() const { return 0; }
  virtual bool is_unchanged_since(uint64_t /*unix_ms*/) const { return false; }
  virtual WholeLock find_whole_lock(uint32_t /*vm*/) const { return {}; }
  virtual WholeLock whole_lock(uint32_t /*vm*/) const { return {}; }
  virtual bool finds_qemus_locks() const { return false; }
  virtual bool lacks_own_qemus_lock() const { return true; }
  virtual bool is_guarded_by_qemu() const { return false; }
  virtual bool is_guarded_by_another_qemu(uint32_t /*vm*/) const { return false; }

 protected:
  MarkStore(MarkStore&&) = default;
  MarkStore& operator=(MarkStore&&) = default;

 private:
  Kind kind_;
  std::string path_;
};

// How an errno of the storage counts, by the kinds of error above.
Error::Kind kind_of_storage_error(int error);
// The error of that kind for errno, as in "opening PATH: ...".
std::unexpected<Error> fail_on_storage(const char* step, const std::string& path);

}  // namespace pageferry::fence
