#pragma once

#include <memory>
#include <string>

#include "os/fd.h"
#include "vmm/fence/mark.h"

namespace pageferry::fence {

// One home of a mark: an extended attribute of a disk's image, or a file in the fence's directory.
// Each call waits for as long as the storage does.
class MarkFile {
 public:
  enum class Kind : bool { kImage, kOwnFile };
  static constexpr char kAttribute[] = "user.pageferry.fence";

  MarkFile(Kind kind, std::string path) : kind_(kind), path_(std::move(path)) {}

  Kind kind() const { return kind_; }
  const std::string& path() const { return path_; }

  // Whether it looks as if it could keep a mark.
  Result<> probe() const;

  // The type of its file system, or 0. An unmounted directory has that of its mount point.
  int64_t file_system() const;

  // Reads it without the VM's lock, so that a reader whose storage hangs holds nobody up.
  struct Look {
    Mark mark;
    bool is_locked = false;
  };
  Result<Look> look(uint32_t vm) const;

  // Opens it and takes the VM's lock, unless that is done. An NFS client then reads it afresh. The
  // error is kRefused only if another holds that lock. Where there are no locks, it goes without.
  Result<> lock(uint32_t vm);
  void unlock();
  bool is_open() const { return static_cast<bool>(file_); }

  // The rest need that lock.

  // VMs that share an image share its mark, and take turns from reading it to writing it back.
  using Turn = std::unique_ptr<const Fd, void (*)(const Fd*)>;
  Result<Turn> await_turn() const;

  Result<Mark> read() const;
  Result<> write(const Mark& mark) const;
  // Whether it could be locked, and opened for writing.
  Result<> check_is_sound() const;

 private:
  Result<Fd> open() const;

  Kind kind_;
  std::string path_;
  Fd file_;
  Result<> locking_;
};

}  // namespace pageferry::fence
