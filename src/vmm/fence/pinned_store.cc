#include "vmm/fence/pinned_store.h"

#include <sys/xattr.h>
#include <unistd.h>

#include <filesystem>
#include <system_error>

#include "os/library_thread.h"
#include "vmm/fence/digest.h"
#include "vmm/fence/directory.h"
#include "vmm/fence/key_table.h"

namespace pageferry::fence {

using Error::Kind::kFailed;

// A table that finds no room costs only the guard against a later change of name.
Result<Pin> pin_in_image(MarkStore::Kind kind, const Pin& own, uint64_t domain) {
  std::string bytes(KeyTable::kMostBytes, '\0');
  const char* path = own.path.c_str();
  const ssize_t got = ::getxattr(path, KeyTable::kAttribute, bytes.data(), bytes.size());
  if (got < 0 && errno != ENODATA && errno != ERANGE)
    return fail_on_storage("reading the mark of", own.path);
  bytes.resize(std::max<ssize_t>(got, 0));
  KeyTable table(bytes);
  const KeyTable::Keys keys = table.enter(domain, own.key);
  if (const std::string now = table.bytes(); now != bytes && kind == MarkStore::Kind::kImage)
    ::setxattr(path, KeyTable::kAttribute, now.data(), now.size(), 0);
  return Pin{own.path, keys.key, keys.name_is_taken};
}

// The pin is a link to the domain's first file. To make it changes the directory, which a dead host
// can hold up, so nobody waits for that. No VM's name has a tilde.
Result<Pin> pin_in_directory(const Pin& own, uint64_t domain) {
  PF_TRY(check_is_mounted(own.path));
  const std::filesystem::path file(own.path);
  const std::filesystem::path link = file.parent_path() / fmt::format("~{:016x}", domain);
  std::error_code error;
  const std::string first = std::filesystem::read_symlink(link, error).filename();
  if (!error) {
    return Pin{file.parent_path() / first,
               key_of(std::string_view(first).substr(0, first.find('@')))};
  }
  errno = error.value();
  if (errno != ENOENT) return fail_on_storage("reading", link);
  try {
    start_library_thread("pf-pin", [link, name = file.filename()] {
      std::ignore = ::symlink(name.c_str(), link.c_str());
    }).detach();
  } catch (const std::system_error&) {
    return own;  // The domain's next QEMU tries again.
  }
  return own;
}

PinnedStore::PinnedStore(Kind kind, const Pin& own, Find find, Open open)
    : MarkStore(kind, own.path),
      own_(own),
      find_(std::move(find)),
      open_(std::move(open)),
      by_own_pin_(open_(own)),
      store_(by_own_pin_.get()),
      key_(own.key) {}

// If the place can keep no pin, the store itself says why it can keep no mark.
Result<> PinnedStore::settle() {
  if (is_settled_ || is_open()) return {};
  const Result<Pin> pin = find_(own_);
  if (!pin) return pin.error().kind == kFailed ? std::unexpected(pin.error()) : Result<>();
  if (pin->key != own_.key || pin->path != own_.path) {
    by_own_pin_->end_reservation();
    if (!pin->name_is_taken) by_name_ = by_own_pin_.get();
    by_former_pin_ = open_(*pin);
    key_ = pin->key;
    store_ = by_former_pin_.get();
  }
  is_settled_ = true;
  return {};
}

Result<> PinnedStore::probe() {
  PF_TRY(settle());
  if (by_name_ != nullptr) std::ignore = by_name_->probe();
  return store().probe();
}

Result<MarkStore::Look> PinnedStore::look(uint32_t /*vm*/) {
  PF_TRY(settle());
  Look seen = PF_TRY(store().look(key_));
  seen.mark = seen.mark.with_keys_swapped(own_.key, key_);
  if (by_name_ != nullptr && seen.holder == Holder::kNobody)
    seen.holder = PF_TRY(by_name_->look(own_.key)).holder;
  return seen;
}

Result<> PinnedStore::lock(uint32_t /*vm*/, bool beside_a_reader) {
  PF_TRY(settle());
  if (by_name_ != nullptr) PF_TRY(by_name_->lock(own_.key, beside_a_reader));
  return store().lock(key_, beside_a_reader);
}

void PinnedStore::doubt() {
  store().doubt();
  if (by_name_ != nullptr) by_name_->doubt();
}

void PinnedStore::unlock() {
  store().unlock();
  if (by_name_ != nullptr) by_name_->unlock();
}

void PinnedStore::reserve(uint32_t /*vm*/) {
  if (!settle()) return;
  store().reserve(key_);
  if (by_name_ != nullptr) by_name_->reserve(own_.key);
}

void PinnedStore::end_reservation() {
  store().end_reservation();
  if (by_name_ != nullptr) by_name_->end_reservation();
}

bool PinnedStore::is_reserved(uint32_t /*vm*/) {
  return store().is_reserved(key_) || (by_name_ != nullptr && by_name_->is_reserved(own_.key));
}

bool PinnedStore::is_reserved_as_base() {
  return store().is_reserved_as_base() || (by_name_ != nullptr && by_name_->is_reserved_as_base());
}

bool PinnedStore::has_lapsed_writer() const {
  return store().has_lapsed_writer() || (by_name_ != nullptr && by_name_->has_lapsed_writer());
}

Result<> PinnedStore::flush() {
  if (by_name_ != nullptr && by_name_->has_lapsed_writer()) PF_TRY(by_name_->flush());
  return store().flush();
}

Result<Mark> PinnedStore::read() {
  return PF_TRY(store().read()).with_keys_swapped(own_.key, key_);
}

Result<> PinnedStore::write(const Mark& mark) {
  return store().write(mark.with_keys_swapped(own_.key, key_));
}

}  // namespace pageferry::fence
