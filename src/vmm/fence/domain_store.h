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

struct LastRun {
  Home home;
  uint32_t stamp = 0;  // As NameTable::Run has it.

  bool operator==(const LastRun&) const = default;
};

// One place's record of the name under which a domain last ran. Errors are as those of MarkStore.
class LastName {
 public:
  virtual ~LastName() = default;
  virtual Lookup<LastRun> find() = 0;
  virtual Result<> note_run(const LastRun& run) = 0;
};

// `domain` is the hash of its UUID.
std::unique_ptr<LastName> last_name_in_image(const std::string& path, uint64_t domain);
std::unique_ptr<LastName> last_name_in_directory(const std::string& own_file, uint64_t domain);

// The store of a domain, which goes by its present name as every release does. If the domain last
// ran here under another name, this also takes and heeds that name's lock, until it has run and has
// made that name's copies stale. A run under another name cannot know of a copy that has yet to run
// under this one, so such a copy looks for that run itself, and then reads its own entries as
// stale.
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
  Result<Mark> read() override;
  Result<> write(const Mark& mark) override;
  Result<bool> note_run_under_this_name(bool is_shared) override;
  Result<> end_former_name() override;

  bool is_file() const override { return store_->is_file(); }
  uint64_t identity() const override { return store_->identity(); }
  bool is_open() const override { return store_->is_open(); }
  void reserve(uint32_t vm) override { store_->reserve(vm); }
  void end_reservation() override { store_->end_reservation(); }
  Result<> begin_turn() override { return store_->begin_turn(); }
  void end_turn() override { store_->end_turn(); }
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
  struct FormerName {
    Home home;
    Mark mark;
    Holder holder = Holder::kNobody;
  };

  Result<> find_former_name();
  Mark with_run_under_former_name(Mark mark);
  Result<> rewrite_former_mark(const std::function<void(Mark&)>& change);
  Result<> note_last_run();

  const Home own_;
  const std::unique_ptr<LastName> last_name_;
  const Open open_;
  const std::unique_ptr<MarkStore> store_;
  std::optional<LastRun> last_run_;  // As last read or written.
  std::unique_ptr<MarkStore> former_store_;
  std::optional<FormerName> former_;           // As last read, if there is such a store.
  std::optional<FormerName> former_at_write_;  // What that was at this copy's latest write.
  uint32_t stamp_ = 0;                         // Of this name, as last read or written.
  bool has_looked_ = false;
  bool is_doubted_ = false;
  bool is_shared_ = false;
  bool has_run_ = false;
};

}  // namespace pageferry::fence
