#pragma once

#include <optional>
#include <string>

#include "os/fd.h"
#include "vmm/fence/mark_store.h"
#include "vmm/fence/turn_token.h"

namespace pageferry::fence {

// Whether the file is known to be on a file system that only this host can mount.
bool is_on_local_file_system(const std::string& path);

// A mark in an extended attribute of a disk's image, or in a file of the fence's directory.
class MarkFile final : public MarkStore {
 public:
  static constexpr char kAttribute[] = "user.pageferry.fence";

  using MarkStore::MarkStore;

  bool is_file() const override { return true; }
  uint64_t identity() const override;

  // A file without a mark is given an empty one, since that needs room.
  Result<> probe() override;

  // The type of its file system, or 0. An unmounted directory has that of its mount point.
  int64_t file_system() const override;

  // Whether it is known that neither the file nor its mark has changed. Only on a local file system
  // are its times by this host's clock.
  bool is_unchanged_since(uint64_t unix_ms) const override;

  // Whether a writer has locked all of it, as some VMMs do while their VM runs.
  WholeLock find_whole_lock(uint32_t vm) const override;

  // As is_guarded_by_qemu(), without the VM's lock.
  bool finds_qemus_locks() const override;
  // Whether it is known that this process's QEMU has no lock on it for writing.
  bool lacks_own_qemus_lock() const override;

  void reserve(uint32_t vm) override;
  void end_reservation() override { reservation_ = {}; }

  Result<Look> look(uint32_t vm) override;
  // An image's mark, which may be a little old, or an empty one. It neither opens nor locks the
  // file.
  Mark peek() const;

  // It opens the file, and an NFS client then reads that afresh.
  Result<> lock(uint32_t vm, bool beside_a_reader) override;
  void doubt() override { is_doubted_ = true; }
  void unlock() override;
  bool is_open() const override { return static_cast<bool>(file_); }

  // VMs that share an image share its mark. So do copies that share the VM's lock, beside a reader.
  Result<> begin_turn() override;
  void end_turn() override;

  Result<Mark> read() override;
  Result<> write(const Mark& mark) override;
  Result<> flush() override;
  bool is_reserved(uint32_t vm) override;
  Result<> check_is_sound() const override;
  // Whether a QEMU keeps other writers off it. With `share-rw` or `locking=off` none does.
  bool is_guarded_by_qemu() const override;
  // These two may read the whole table of the process's files.
  bool is_guarded_by_another_qemu(uint32_t vm) const override;
  WholeLock whole_lock(uint32_t vm) const override;

 private:
  Result<MarkFile> open() const;
  TurnToken turn_token() const;
  void remove_dead_token();
  Result<> take_lock(uint32_t vm, bool beside_a_reader);
  bool keeps_lock(uint32_t vm);
  Holder find_holder(uint32_t vm) const;
  off_t reserved_byte(uint32_t vm) const;
  Result<Mark> read_attribute() const;
  std::unexpected<Error> fail_at(const char* step) const;

  Fd file_;
  Fd reservation_;
  std::optional<int> lock_type_;  // That it has, or lacks only for the reason below.
  Result<> locking_;
  bool is_doubted_ = false;
  enum class TurnBy : uint8_t { kNothing, kLock, kToken } turn_by_ = TurnBy::kNothing;
};

}  // namespace pageferry::fence
