#pragma once

#include <memory>
#include <optional>
#include <string>

#include "os/fd.h"
#include "vmm/fence/mark.h"
#include "vmm/fence/turn_token.h"

namespace pageferry::fence {

// One home of a mark: an extended attribute of a disk's image, or a file in the fence's directory.
// Each call waits for as long as the storage does. An error is kNotFound if this place can keep no
// mark, kInvalid if this process may not use it, and kFailed if that is not known.
class MarkFile {
 public:
  enum class Kind : uint8_t { kImage, kOwnFile, kBackingImage };  // The last is only looked at.
  static constexpr char kAttribute[] = "user.pageferry.fence";

  MarkFile(Kind kind, std::string path) : kind_(kind), path_(std::move(path)) {}

  Kind kind() const { return kind_; }
  const std::string& path() const { return path_; }

  // Whether it looks as if it could keep a mark. A file without one is given an empty one, since
  // that needs room.
  Result<> probe() const;

  // The type of its file system, or 0. An unmounted directory has that of its mount point.
  int64_t file_system() const;

  // Whether it is known that neither the file nor its mark has changed. Only on a local file system
  // are its times by this host's clock.
  bool is_unchanged_since(uint64_t unix_ms) const;

  // Who is in the way of the VM's lock. A reader's lock on the whole file hides any other.
  enum class Holder : uint8_t { kNobody, kAnotherVmm, kAReader, kAWriter };

  // Whether a writer has locked all of it, as some VMMs do while their VM runs.
  WholeLock find_whole_lock(uint32_t vm) const;

  // As is_guarded_by_qemu(), without the VM's lock.
  bool finds_qemus_locks() const;
  // Whether it is known that this process's QEMU has no lock on it for writing.
  bool lacks_own_qemus_lock() const;

  // Takes a shared lock that only is_reserved() heeds. It lasts as long as the descriptor, which is
  // empty if that has failed.
  Fd reserve(uint32_t vm) const;

  // Reads it without the VM's lock, so that a reader whose storage hangs holds nobody up.
  struct Look {
    Mark mark;
    Holder holder = Holder::kNobody;
    bool is_writable = false;
  };
  Result<Look> look(uint32_t vm) const;
  // An image's mark, which may be a little old, or an empty one. It neither opens nor locks the
  // file.
  Mark peek() const;

  // Opens it and takes the VM's lock, unless that is done. An NFS client then reads it afresh. The
  // error is kRefused only if another holds that lock. Where there are no locks, it goes without.
  Result<> lock(uint32_t vm, bool beside_a_reader = false);
  // The storage may have dropped that lock or the open file, so the next lock() makes sure.
  void doubt() { is_doubted_ = true; }
  void unlock();
  bool is_open() const { return static_cast<bool>(file_); }

  // The rest need that lock.

  // VMs that share an image share its mark, and take turns from reading it to writing it back. So
  // do copies that share the VM's lock, beside a reader.
  struct EndTurn {
    std::optional<TurnToken> token;
    void operator()(const Fd* file) const;
  };
  using Turn = std::unique_ptr<const Fd, EndTurn>;
  Result<Turn> await_turn() const;

  Result<Mark> read() const;
  Result<> write(const Mark& mark) const;
  // Makes what was written outlast a crash of this host.
  Result<> flush() const;
  bool is_reserved(uint32_t vm) const;
  // Whether it could be locked, and opened for writing.
  Result<> check_is_sound() const;
  // Whether a QEMU keeps other writers off it. With `share-rw` or `locking=off` none does.
  bool is_guarded_by_qemu() const;
  // These two may read the whole table of the process's files.
  bool is_guarded_by_another_qemu(uint32_t vm) const;
  WholeLock whole_lock(uint32_t vm) const;

 private:
  Result<MarkFile> open() const;
  TurnToken turn_token() const;
  void remove_dead_token() const;
  Result<> take_lock(uint32_t vm, bool beside_a_reader);
  bool keeps_lock(uint32_t vm);
  Holder find_holder(uint32_t vm) const;
  off_t reserved_byte(uint32_t vm) const;
  Result<Mark> read_attribute() const;
  std::unexpected<Error> fail_at(const char* step) const;

  Kind kind_;
  std::string path_;
  Fd file_;
  std::optional<int> lock_type_;  // That it has, or lacks only for the reason below.
  Result<> locking_;
  bool is_doubted_ = false;
};

}  // namespace pageferry::fence
