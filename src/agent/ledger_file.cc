#include "agent/ledger_file.h"

#include <fcntl.h>

#include "os/memfd.h"
#include "os/wait.h"

namespace pageferry {

Result<std::unique_ptr<LedgerFile>> LedgerFile::create(std::span<const RegionShape> shapes,
                                                       Record record) {
  record.started = now();
  record.started_unix_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  uint64_t bytes = Ledger::bytes_for(record.role, Layout(shapes));
  Fd memfd = PF_TRY(create_memfd("pageferry-ledger", bytes));
  auto file = PF_TRY(map(std::move(memfd), shapes));
  file->ledger_ = Ledger::create(file->mapping_.bytes(), file->layout_, record);
  return file;
}

Result<std::unique_ptr<LedgerFile>> LedgerFile::open(Fd memfd,
                                                     std::span<const RegionShape> shapes) {
  auto file = PF_TRY(map(std::move(memfd), shapes));
  file->ledger_ = PF_TRY(Ledger::open(file->mapping_.bytes(), file->layout_));
  return file;
}

Result<std::unique_ptr<LedgerFile>> LedgerFile::map(Fd memfd, std::span<const RegionShape> shapes) {
  uint64_t bytes = PF_TRY(memfd_size(memfd));
  GuardedMapping mapping = PF_TRY(GuardedMapping::map(memfd, 0, bytes));
  return std::unique_ptr<LedgerFile>(new LedgerFile(std::move(memfd), std::move(mapping), shapes));
}

void LedgerFile::drop_fingerprints() const {
  ::fallocate(fd_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
              static_cast<off_t>(ledger_->fingerprints_offset()),
              static_cast<off_t>(mapping_.bytes().size()));
}

}  // namespace pageferry
