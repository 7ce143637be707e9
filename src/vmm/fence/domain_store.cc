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

  Lookup<Home> find() override {
    const std::optional<uint32_t> key = PF_TRY(read()).last_key_of(domain_);
    if (!key) return std::nullopt;
    return Home{path_, *key};
  }

  Result<> note_run(const Home& own) override {
    NameTable table = PF_TRY(read());
    table.note_run(domain_, own.key);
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

  Lookup<Home> find() override {
    PF_TRY(check_is_mounted(own_file_));
    const std::filesystem::path link = own_file_.parent_path() / link_;
    std::error_code error;
    const std::string file = std::filesystem::read_symlink(link, error).filename();
    errno = error.value();
    if (errno == ENOENT) return std::nullopt;
    if (error) return fail_on_storage("reading", link);
    return Home{own_file_.parent_path() / file, key_of(file.substr(0, file.find('@')))};
  }

  // To make the link changes the directory, which a dead host can hold up, so nobody waits for it.
  Result<> note_run(const Home& /*own*/) override {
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

// It is read only once, so that no pause waits for it. A later run under another name makes this
// name's copies stale.
Result<> DomainStore::find_former_name() {
  if (has_looked_) return {};
  const Lookup<Home> last = last_name_->find();
  if (last.is_unknown()) return unless_it_keeps_none(std::unexpected(last.doubt()));
  has_looked_ = true;
  is_last_name_ = last.is_found() && *last == own_;
  if (last.is_found() && !is_last_name_) {
    former_ = open_(*last);
    former_key_ = last->key;
  }
  return {};
}

Result<> DomainStore::probe() {
  PF_TRY(find_former_name());
  return store_->probe();
}

Result<MarkStore::Look> DomainStore::look(uint32_t vm) {
  PF_TRY(find_former_name());
  Look seen = PF_TRY(store_->look(vm));
  if (former_ && seen.holder == Holder::kNobody) {
    const Result<Look> former = former_->look(former_key_);
    if (!former) PF_TRY(unless_it_keeps_none(std::unexpected(former.error())));
    if (former) seen.holder = former->holder;
  }
  return seen;
}

Result<> DomainStore::lock(uint32_t vm, bool beside_a_reader) {
  PF_TRY(find_former_name());
  if (former_) {
    const Result<> locked = former_->lock(former_key_, beside_a_reader);
    if (!locked && locked.error().kind == Error::Kind::kRefused) return locked;
    PF_TRY(unless_it_keeps_none(locked));
  }
  return store_->lock(vm, beside_a_reader);
}

void DomainStore::doubt() {
  store_->doubt();
  if (former_) former_->doubt();
}

void DomainStore::unlock() {
  store_->unlock();
  if (former_) former_->unlock();
}

bool DomainStore::is_reserved(uint32_t vm) {
  return store_->is_reserved(vm) ||
         (former_ && former_->is_open() && former_->is_reserved(former_key_));
}

bool DomainStore::is_reserved_as_base() {
  return store_->is_reserved_as_base() || (former_ && former_->is_reserved_as_base());
}

Result<> DomainStore::make_former_copies_stale() {
  Turn turn = PF_TRY(former_->await_turn());
  Mark mark = PF_TRY(former_->read());
  mark.make_stale_but(former_key_, 0);
  PF_TRY(former_->write(mark));
  turn.reset();
  return former_->flush();
}

Result<> DomainStore::note_run_under_this_name() {
  if (is_last_name_ || !has_looked_) return {};
  if (former_ && former_->is_open()) PF_TRY(unless_it_keeps_none(make_former_copies_stale()));
  PF_TRY(unless_it_keeps_none(last_name_->note_run(own_)));
  is_last_name_ = true;
  if (former_) std::exchange(former_, nullptr)->unlock();
  return {};
}

}  // namespace pageferry::fence
