#pragma once

#include <string>

#include "os/fd.h"
#include "vmm/fence/mark_store.h"

namespace pageferry::fence {

// A second lock for a VM without writable disks: one byte of a file that all such VMs share in the
// fence's directory. It keeps a second boot away while the VM's own file is slow to be made. It
// keeps no mark. The file is only ever opened for reading, so a dead host has no rights to it that
// the storage would have to take back.
class CommonLock final : public MarkStore {
 public:
  // No VM's name has a tilde.
  static constexpr char kFileName[] = "~locks";

  // `key` tells the VM apart from the others in that directory.
  CommonLock(const std::string& directory, uint32_t key);

  bool is_file() const override { return true; }
  uint64_t identity() const override { return 0; }
  Result<> probe() override;
  Result<Look> look(uint32_t vm) override;
  Result<> lock(uint32_t vm, bool beside_a_reader) override;
  void doubt() override { is_doubted_ = true; }
  void unlock() override;
  bool is_open() const override { return static_cast<bool>(file_); }
  void reserve(uint32_t /*vm*/) override {}
  void end_reservation() override {}
  Result<Mark> read() override { return Mark(); }
  Result<> write(const Mark& /*mark*/) override { return {}; }
  Result<> flush() override { return {}; }
  bool is_reserved(uint32_t /*vm*/) override { return false; }
  Result<> check_is_sound() const override { return {}; }

 private:
  Result<Fd> open() const;
  bool is_held_by_another(const Fd& file) const;

  const off_t byte_;
  Fd file_;
  bool is_doubted_ = false;
};

}  // namespace pageferry::fence
