#include "agent/migration/ledger_file.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <openssl/sha.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "os/descriptor.h"
#include "os/memfd.h"
#include "os/wait.h"

namespace pageferry {
namespace {

std::string memfd_name(std::string_view vm, const Record& record) {
  std::string_view peer = record.peer.view();
  std::string route =
      fmt::format("{} {} {} {} {} {} {}{}", vm, std::to_underlying(record.role), record.id.value,
                  record.urgent_port, record.bulk_port, peer.size(), peer, record.address.view());
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest;
  PF_CHECK(SHA256(reinterpret_cast<const uint8_t*>(route.data()), route.size(), digest.data()) !=
           nullptr);
  return fmt::format("pageferry-ledger-{:02x}", fmt::join(digest, ""));
}

bool is_made_by_an_agent(const Fd& memfd, std::string_view name) {
  struct stat file{};
  return ::fstat(memfd.get(), &file) == 0 && (file.st_uid == ::geteuid() || file.st_uid == 0) &&
         kernel_name(memfd) == fmt::format("/memfd:{} (deleted)", name);
}

}  // namespace

Result<std::unique_ptr<LedgerFile>> LedgerFile::create(std::string_view vm,
                                                       std::span<const RegionShape> shapes,
                                                       Record record) {
  record.started = now();
  record.started_unix_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  uint64_t bytes = Ledger::bytes_for(record.role, Layout(shapes));
  Fd memfd = PF_TRY(create_memfd(memfd_name(vm, record).c_str(), bytes));
  auto file = PF_TRY(map(std::move(memfd), shapes));
  file->ledger_ = Ledger::create(file->mapping_.bytes(), file->layout_, record);
  return file;
}

Result<std::unique_ptr<LedgerFile>> LedgerFile::open(Fd memfd, std::string_view vm,
                                                     std::span<const RegionShape> shapes) {
  auto file = PF_TRY(map(std::move(memfd), shapes));
  Result<Ledger> ledger = Ledger::open(file->mapping_.bytes(), file->layout_);
  if (ledger && !is_made_by_an_agent(file->fd_, memfd_name(vm, ledger->record()))) {
    ledger = fail(Error::Kind::kRefused, "its ledger is not as an agent of this user made it");
  }
  if (!ledger && Ledger::is_spent(file->mapping_.bytes())) return nullptr;
  file->ledger_ = PF_TRY(ledger);
  return file;
}

Result<std::unique_ptr<LedgerFile>> LedgerFile::map(Fd memfd, std::span<const RegionShape> shapes) {
  uint64_t bytes = PF_TRY(memfd_size(memfd));
  GuardedMapping mapping = PF_TRY(GuardedMapping::map(memfd, 0, bytes));
  return std::unique_ptr<LedgerFile>(new LedgerFile(std::move(memfd), std::move(mapping), shapes));
}

void LedgerFile::populate() const {
  std::span bytes = mapping_.bytes();
  if (ledger_->record().role == Role::kSource) bytes = bytes.first(ledger_->fingerprints_offset());
  ::madvise(bytes.data(), bytes.size(), MADV_POPULATE_WRITE);
}

void LedgerFile::drop_fingerprints() const {
  ::fallocate(fd_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
              static_cast<off_t>(ledger_->fingerprints_offset()),
              static_cast<off_t>(mapping_.bytes().size()));
}

}  // namespace pageferry
