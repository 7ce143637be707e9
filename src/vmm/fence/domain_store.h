#pragma once

#include <functional>
#include <memory>

#include "base/lookup.h"
#include "vmm/fence/mark_store.h"

namespace pageferry::fence {

// Where a place keeps the entries and the lock of one name.
struct Home {
  std::string path;
  uint32_t key = 0;

  bool operator==(const Home&) const = default;
};

// One place's record of the name under which a domain last ran. Errors are as those of MarkStore.
class LastName {
 public:
  virtual ~LastName() = default;
  virtual Lookup<Home> find() = 0;
  virtual Result<> note_run(const Home& own) = 0;
};

// `domain` is the hash of its UUID.
std::unique_ptr<LastName> last_name_in_image(const std::string& path, uint64_t domain);
std::unique_ptr<LastName> last_name_in_directory(const std::string& own_file, uint64_t domain);

// The store of a domain, which goes by its present name as every release does. If the domain last
// ran here under another name, this also takes and heeds that name's lock, until it has run and has
// made that name's copies stale.
class DomainStore final : public MarkStore {
 public:
  using Open = std::function<std::unique_ptr<MarkStore>(const Home&)>;

  DomainStore(Kind kind, Home own, std::unique_ptr<LastName> last_name, Open open);

  Result<> probe() override;
  Result<Look> look(uint32_t vm) override;
  Result<> lock(uint32_t vm, bool beside_a_reader) override;
  void doubt() override;
  void unlock() override;
  bool is_reserved(uint32_t vm) override;
  bool is_reserved_as_base() override;
  Result<> note_run_under_this_name() override;

  bool is_file() const override { return store_->is_file(); }
  uint64_t identity() const override { return store_->identity(); }
  bool is_open() const override { return store_->is_open(); }
  void reserve(uint32_t vm) override { store_->reserve(vm); }
  void end_reservation() override { store_->end_reservation(); }
  Result<> begin_turn() override { return store_->begin_turn(); }
  void end_turn() override { store_->end_turn(); }
  Result<Mark> read() override { return store_->read(); }
  Result<> write(const Mark& mark) override { return store_->write(mark); }
  bool has_lapsed_writer() const override { return store_->has_lapsed_writer(); }
  Result<> flush() override { return store_->flush(); }
  Result<> check_is_sound() const override { return store_->check_is_sound(); }
  int64_t file_system() const override { return store_->file_system(); }
  bool is_unchanged_since(uint64_t unix_ms) const override {
    return store_->is_unchanged_since(unix_ms);
  }
  WholeLock find_whole_lock(uint32_t vm) const override { return store_->find_whole_lock(vm); }
  WholeLock whole_lock(uint32_t vm) const override { return store_->whole_lock(vm); }
  bool finds_qemus_locks() const override { return store_->finds_qemus_locks(); }
  bool lacks_own_qemus_lock() const override { return store_->lacks_own_qemus_lock(); }
  bool is_guarded_by_qemu() const override { return store_->is_guarded_by_qemu(); }
  bool is_guarded_by_another_qemu(uint32_t vm) const override {
    return store_->is_guarded_by_another_qemu(vm);
  }

 private:
  Result<> find_former_name();
  Result<> make_former_copies_stale();

  const Home own_;
  const std::unique_ptr<LastName> last_name_;
  const Open open_;
  const std::unique_ptr<MarkStore> store_;
  std::unique_ptr<MarkStore> former_;
  uint32_t former_key_ = 0;
  bool has_looked_ = false;
  bool is_last_name_ = false;  // Or the place can keep no such record.
};

}  // namespace pageferry::fence
