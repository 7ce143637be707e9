#pragma once

#include <memory>
#include <optional>

#include "core/ledger.h"
#include "memory/guarded_mapping.h"

namespace pageferry {

// A ledger, and the memfd that holds it and that a VMM keeps for us.
class LedgerFile {
 public:
  // Stamps the record with the time.
  static Result<std::unique_ptr<LedgerFile>> create(std::span<const RegionShape> shapes,
                                                    Record record);
  static Result<std::unique_ptr<LedgerFile>> open(Fd memfd, std::span<const RegionShape> shapes);

  const Fd& fd() const { return fd_; }
  const Layout& layout() const { return layout_; }
  Ledger& ledger() { return *ledger_; }

  // Gives back the memory of a source's fingerprints, which the VMM would hold until it next moves.
  void drop_fingerprints() const;

 private:
  LedgerFile(Fd fd, GuardedMapping mapping, std::span<const RegionShape> shapes)
      : fd_(std::move(fd)), mapping_(std::move(mapping)), layout_(shapes) {}

  static Result<std::unique_ptr<LedgerFile>> map(Fd memfd, std::span<const RegionShape> shapes);

  Fd fd_;
  GuardedMapping mapping_;
  Layout layout_;
  std::optional<Ledger> ledger_;
};

}  // namespace pageferry
