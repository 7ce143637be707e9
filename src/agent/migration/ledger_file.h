#pragma once

#include <memory>
#include <optional>

#include "core/handover/ledger.h"
#include "memory/guarded_mapping.h"

namespace pageferry {

// A ledger, and the memfd that holds it and that a VMM keeps for us.
//
// The VMM can rewrite the record, and would then choose where a restarted agent sends its VM. But
// it can change neither the memfd's name nor its owner, so those vouch for the route and the
// ticket.
class LedgerFile {
 public:
  // Stamps the record with the time.
  static Result<std::unique_ptr<LedgerFile>> create(std::string_view vm,
                                                    std::span<const RegionShape> shapes,
                                                    Record record);
  // Refuses a ledger that no agent made for this VM, route and ticket. Returns null instead of any
  // refusal if the ledger is spent.
  static Result<std::unique_ptr<LedgerFile>> open(Fd memfd, std::string_view vm,
                                                  std::span<const RegionShape> shapes);

  const Fd& fd() const { return fd_; }
  const Layout& layout() const { return layout_; }
  Ledger& ledger() { return *ledger_; }
  bool is_spent() const { return Ledger::is_spent(mapping_.bytes()); }

  // Has the memory of the bitmaps now. The core would otherwise trap on them, under its lock, just
  // when the first faults are served.
  void populate() const;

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
