#include "vmm/fence/domain_store.h"

#include <sys/xattr.h>

#include <filesystem>
#include <system_error>
#include <utility>

#include "os/library_thread.h"
#include "os/link_store.h"
#include "vmm/fence/digest.h"
#include "vmm/fence/directory.h"
#include "vmm/fence/name_table.h"

namespace pageferry::fence {
namespace {

using Error::Kind::kFailed;
using Error::Kind::kPending;

class LastNameInImage final : public LastName {
 public:
  LastNameInImage(std::string path, uint64_t domain) : path_(std::move(path)), domain_(domain) {}

  Lookup<LastRun> find() override {
    const std::optional<NameTable::Run> run = PF_TRY(read()).last_run_of(domain_);
    if (!run) return std::nullopt;
    return LastRun{{path_, run->key}, run->stamp};
  }

  Result<> note_run(const LastRun& run) override {
    NameTable table = PF_TRY(read());
    table.note_run(domain_, {run.home.key, run.stamp});
    const std::string bytes = table.bytes();
    if (::setxattr(path_.c_str(), NameTable::kAttribute, bytes.data(), bytes.size(), 0) != 0)
      return fail_on_storage("writing the mark of", path_);
    return {};
  }

 private:
  Result<NameTable> read() const {
    std::string bytes(NameTable::kMostBytes, '\0');
    const ssize_t got =
        ::getxattr(path_.c_str(), NameTable::kAttribute, bytes.data(), bytes.size());
    if (got < 0 && errno != ENODATA && errno != ERANGE)
      return fail_on_storage("reading the mark of", path_);
    bytes.resize(std::max<ssize_t>(got, 0));
    return NameTable(bytes);
  }

  const std::string path_;
  const uint64_t domain_;
};

// A link to the domain's latest file. No VM's name has a tilde.
class LastNameInDirectory final : public LastName {
 public:
  LastNameInDirectory(std::filesystem::path own_file, uint64_t domain)
      : own_file_(std::move(own_file)), link_(fmt::format("~{:016x}", domain)) {}

  Lookup<LastRun> find() override {
    PF_TRY(check_is_mounted(own_file_));
    const std::filesystem::path link = own_file_.parent_path() / link_;
    std::error_code error;
    const std::string file = std::filesystem::read_symlink(link, error).filename();
    errno = error.value();
    if (errno == ENOENT) return std::nullopt;
    if (error) return fail_on_storage("reading", link);
    return LastRun{{own_file_.parent_path() / file, key_of(file.substr(0, file.find('@')))}};
  }

  // To make the link changes the directory, which a dead host can hold up, so nobody waits for it.
  Result<> note_run(const LastRun& /*run*/) override {
    try {
      start_library_thread("pf-name", [file = own_file_, link = link_] {
        retry_if_short(
            [&] { std::ignore = LinkStore(file.parent_path()).put(link, file.filename()); });
      }).detach();
    } catch (const std::system_error& error) {
      return fail(Error::Kind::kNotFound, "starting a thread: {}", error.what());
    }
    return {};
  }

 private:
  const std::filesystem::path own_file_;
  const std::string link_;
};

// Any other error says that the place can keep no such record, and so refuses nothing.
Result<> unless_it_keeps_none(const Result<>& step) {
  return !step && (step.error().kind == kFailed || step.error().kind == kPending) ? step
                                                                                  : Result<>();
}

}  // namespace

std::unique_ptr<LastName> last_name_in_image(const std::string& path, uint64_t domain) {
  return std::make_unique<LastNameInImage>(path, domain);
}

std::unique_ptr<LastName> last_name_in_directory(const std::string& own_file, uint64_t domain) {
  return std::make_unique<LastNameInDirectory>(own_file, domain);
}

DomainStore::DomainStore(Kind kind, Home own, std::unique_ptr<LastName> last_name, Open open)
    : MarkStore(kind, own.path),
      own_(std::move(own)),
      last_name_(std::move(last_name)),
      open_(std::move(open)),
      store_(open_(own_)) {}

// No pause waits for this once the record has this name: a later run under another name then makes
// this name's copies stale. A boot may have no entry to be made stale, and calls doubt().
Result<> DomainStore::find_former_name() {
  const bool is_settled = has_run_ || (!is_doubted_ && last_run_ && last_run_->home == own_);
  if (has_looked_ && (is_settled || store_->is_open())) return {};
  const Lookup<LastRun> last = last_name_->find();
  if (last.is_unknown()) return unless_it_keeps_none(std::unexpected(last.doubt()));
  std::optional<FormerName> former;
  std::unique_ptr<MarkStore> store;
  if (former_store_) former_store_->unlock();
  if (last.is_found() && last->home != own_) {
    store = open_(last->home);
    const Result<Look> seen = store->look(last->home.key);
    if (!seen) PF_TRY(unless_it_keeps_none(std::unexpected(seen.error())));
    // A VMM that keeps no record of names has come to a shared disk under that name since. Nothing
    // says that it is this domain.
    const uint32_t stamp = seen ? seen->mark.entry_stamp(last->home.key) : 0;
    if (seen && (last->stamp == 0 || stamp == 0 || stamp == last->stamp))
      former = {last->home, seen->mark.only_copies(), seen->holder};
  }
  former_store_ = former ? std::move(store) : nullptr;
  former_ = std::move(former);
  last_run_ = *last.known();
  if (!std::exchange(has_looked_, true)) former_at_write_ = former_;
  is_doubted_ = false;
  return {};
}

// As with any stale copy, an operator clears this one by removing its mark.
Mark DomainStore::with_run_under_former_name(Mark mark) {
  stamp_ = mark.entry_stamp(own_.key);
  if (mark.latest(own_.key) == nullptr) former_at_write_ = former_;
  if (former_ && (!former_at_write_ || former_at_write_->home != former_->home ||
                  former_->mark.shows_run_since(former_->home.key, former_at_write_->mark)))
    mark.make_stale_but(own_.key, 0);
  return mark;
}

Result<> DomainStore::probe() {
  if (!has_looked_) PF_TRY(find_former_name());
  return store_->probe();
}

Result<MarkStore::Look> DomainStore::look(uint32_t vm) {
  PF_TRY(find_former_name());
  Look seen = PF_TRY(store_->look(vm));
  seen.mark = with_run_under_former_name(seen.mark);
  if (former_ && !store_->is_open() && seen.holder == Holder::kNobody)
    seen.holder = former_->holder;
  return seen;
}

Result<> DomainStore::lock(uint32_t vm, bool beside_a_reader) {
  PF_TRY(find_former_name());
  if (former_) {
    const Result<> locked = former_store_->lock(former_->home.key, beside_a_reader);
    if (!locked && locked.error().kind == Error::Kind::kRefused) return locked;
    PF_TRY(unless_it_keeps_none(locked));
  }
  return store_->lock(vm, beside_a_reader);
}

void DomainStore::doubt() {
  is_doubted_ = true;
  store_->doubt();
  if (former_) former_store_->doubt();
}

void DomainStore::unlock() {
  store_->unlock();
  if (former_) former_store_->unlock();
}

bool DomainStore::is_reserved(uint32_t vm) {
  return store_->is_reserved(vm) ||
         (former_ && former_store_->is_open() && former_store_->is_reserved(former_->home.key));
}

bool DomainStore::is_reserved_as_base() {
  return store_->is_reserved_as_base() || (former_ && former_store_->is_reserved_as_base());
}

Result<Mark> DomainStore::read() { return with_run_under_former_name(PF_TRY(store_->read())); }

// A copy that arrives paused changes the stamp, and must not pass for another domain.
Result<> DomainStore::write(const Mark& mark) {
  PF_TRY(store_->write(mark));
  former_at_write_ = former_;
  stamp_ = mark.entry_stamp(own_.key);
  if (!last_run_ || last_run_->home != own_ || last_run_->stamp == 0) return {};
  is_shared_ = true;
  return note_last_run();
}

Result<> DomainStore::note_last_run() {
  const LastRun run{own_, is_shared_ ? stamp_ : 0};
  if (last_run_ != run) PF_TRY(unless_it_keeps_none(last_name_->note_run(run)));
  last_run_ = run;
  return {};
}

Result<> DomainStore::rewrite_former_mark(const std::function<void(Mark&)>& change) {
  if (!former_store_->is_open()) return {};
  Turn turn = PF_TRY(former_store_->await_turn());
  Mark mark = PF_TRY(former_store_->read());
  change(mark);
  PF_TRY(former_store_->write(mark));
  turn.reset();
  return former_store_->flush();
}

Result<bool> DomainStore::note_run_under_this_name(bool is_shared) {
  if (!has_looked_) return false;
  is_shared_ = is_shared;
  if (former_) {
    PF_TRY(unless_it_keeps_none(rewrite_former_mark([](Mark&) {})));
    return true;
  }
  PF_TRY(note_last_run());
  has_run_ = true;
  return false;
}

// A copy whose entry has been dropped, or that has the image as a base, goes by the added entry.
Result<> DomainStore::end_former_name() {
  if (!former_) return {};
  PF_TRY(unless_it_keeps_none(rewrite_former_mark([key = former_->home.key](Mark& mark) {
    mark.note(key, {mark.draw_number(1, {})});
    mark.make_stale_but(key, 0);
  })));
  PF_TRY(note_last_run());
  has_run_ = true;
  former_.reset();
  std::exchange(former_store_, nullptr)->unlock();
  return {};
}

}  // namespace pageferry::fence
