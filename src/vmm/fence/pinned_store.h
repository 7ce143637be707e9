#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "vmm/fence/mark_store.h"

namespace pageferry::fence {

// Where a place keeps a VM's entries and its lock.
struct Pin {
  std::string path;
  uint32_t key = 0;
  bool name_is_taken = false;  // As KeyTable::Keys has it.
};

// Each returns the pin that the domain with that hash of its UUID has at the place, and makes `own`
// its pin if it has none. An error is as those of MarkStore.
Result<Pin> pin_in_image(MarkStore::Kind kind, const Pin& own, uint64_t domain);
Result<Pin> pin_in_directory(const Pin& own, uint64_t domain);

// The store of a domain, under the key that it first had at that place: see KeyTable. Its user goes
// on using the key of the present name, and sees marks in which the two keys have changed places.
// A renamed domain also takes the lock and the reservation of its present name, which are all that
// a VMM without a pin heeds.
class PinnedStore final : public MarkStore {
 public:
  using Find = std::function<Result<Pin>(const Pin& own)>;
  using Open = std::function<std::unique_ptr<MarkStore>(const Pin&)>;

  // `find` is first called when the storage is, and again until it has succeeded.
  PinnedStore(Kind kind, const Pin& own, Find find, Open open);

  const std::string& path() const override { return store().path(); }
  uint32_t stored_key(uint32_t /*vm*/) const override { return key_; }

  Result<> probe() override;
  Result<Look> look(uint32_t vm) override;
  Result<> lock(uint32_t vm, bool beside_a_reader) override;
  void doubt() override;
  void unlock() override;
  void reserve(uint32_t vm) override;
  void end_reservation() override;
  bool is_reserved(uint32_t vm) override;
  bool is_reserved_as_base() override;
  bool has_lapsed_writer() const override;
  Result<> flush() override;
  Result<Mark> read() override;
  Result<> write(const Mark& mark) override;

  bool is_file() const override { return store().is_file(); }
  uint64_t identity() const override { return store().identity(); }
  bool is_open() const override { return store().is_open(); }
  Result<> begin_turn() override { return store().begin_turn(); }
  void end_turn() override { store().end_turn(); }
  Result<> check_is_sound() const override { return store().check_is_sound(); }
  int64_t file_system() const override { return store().file_system(); }
  bool is_unchanged_since(uint64_t unix_ms) const override {
    return store().is_unchanged_since(unix_ms);
  }
  WholeLock find_whole_lock(uint32_t /*vm*/) const override {
    return store().find_whole_lock(key_);
  }
  WholeLock whole_lock(uint32_t /*vm*/) const override { return store().whole_lock(key_); }
  bool finds_qemus_locks() const override { return store().finds_qemus_locks(); }
  bool lacks_own_qemus_lock() const override { return store().lacks_own_qemus_lock(); }
  bool is_guarded_by_qemu() const override { return store().is_guarded_by_qemu(); }
  bool is_guarded_by_another_qemu(uint32_t /*vm*/) const override {
    return store().is_guarded_by_another_qemu(key_);
  }

 private:
  MarkStore& store() const { return *store_.load(); }
  Result<> settle();

  const Pin own_;
  const Find find_;
  const Open open_;
  // Both last, since other threads may ask about the place while it is being settled.
  const std::unique_ptr<MarkStore> by_own_pin_;
  std::unique_ptr<MarkStore> by_former_pin_;
  std::atomic<MarkStore*> store_;
  std::atomic<uint32_t> key_;
  MarkStore* by_name_ = nullptr;  // The first, if that is only locked beside the second.
  bool is_settled_ = false;
};

}  // namespace pageferry::fence
