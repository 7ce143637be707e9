#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <thread>

#include "base/units.h"
#include "vmm/fence/mark_store.h"

namespace pageferry::fence {

struct Patience {
  // Until the lock has first been taken. That is a boot, which has to outlast the 90 s in which
  // storage frees what a dead host held.
  Duration at_first = 120s;
  // Ceph takes up to 25 s to replace an OSD that has died.
  Duration later = 30s;
  // For unlock(), which goes on in the background afterwards.
  Duration to_let_go = 0s;
  // See may_go_without().
  Duration for_a_new_file = 1s;
};

// Has a thread of its own use another store, so that no caller waits for storage without end. A
// call that is not answered in time fails with kFailed, and may still take effect. Later calls then
// fail at once, until the storage has answered. Any thread may use it.
class BoundedStore final : public MarkStore {
 public:
  BoundedStore(std::unique_ptr<MarkStore> store, Patience patience);
  ~BoundedStore() override;

  // For the VM's file in the directory. To make a file changes the directory, which any dead host
  // can hold up. But a file that is not there can refuse nothing. So while this is set, a file that
  // is slow to be made counts as a place that can keep no mark.
  void may_go_without(bool may) { may_go_without_ = may; }

  bool is_file() const override { return store_->is_file(); }
  uint64_t identity() const override { return store_->identity(); }
  Result<> probe() override;
  Result<Look> look(uint32_t vm) override;
  Result<> lock(uint32_t vm, bool beside_a_reader) override;
  void doubt() override { is_doubted_ = true; }
  void unlock() override;
  bool is_open() const override { return is_open_; }
  void reserve(uint32_t vm) override;
  void end_reservation() override;
  Result<> begin_turn() override;
  void end_turn() override;
  Result<Mark> read() override;
  Result<> write(const Mark& mark) override;
  Result<> flush() override;
  Result<bool> note_run_under_this_name(bool is_shared) override;
  Result<> end_former_name() override;
  bool is_reserved(uint32_t vm) override;
  Result<> check_is_sound() const override;
  bool has_lapsed_writer() const override;
  bool is_reserved_as_base() override;
  int64_t file_system() const override;

 private:
  class Worker;

  auto ask(auto question) const -> decltype(question(std::declval<MarkStore&>()));
  bool is_spared() const;

  const std::shared_ptr<MarkStore> store_;
  const Patience patience_;
  const std::shared_ptr<Worker> worker_;
  std::atomic<bool> may_go_without_ = false;
  std::atomic<bool> is_doubted_ = false;
  std::atomic<bool> is_open_ = false;
  std::atomic<bool> has_been_open_ = false;
  std::atomic<bool> may_be_reserved_ = false;
};

}  // namespace pageferry::fence
