#pragma once

#include <cstdlib>
#include <memory>
#include <optional>
#include <vector>

#include "core/handover/ledger.h"

namespace pageferry::sim {

// The memory of a ledger, which an agent and a VMM share. Copies are the same file.
class LedgerFile {
 public:
  LedgerFile(const Layout& layout, const Record& record)
      : layout_(&layout),
        bytes_(Ledger::bytes_for(record.role, layout)),
        memory_(static_cast<std::byte*>(std::calloc(bytes_, 1)), std::free) {
    Ledger::create({memory_.get(), bytes_}, layout, record);
  }

  Ledger open() const {
    Result<Ledger> ledger = Ledger::open({memory_.get(), bytes_}, *layout_);
    PF_CHECK(ledger);
    return *ledger;
  }

  bool is_spent() const { return Ledger::is_spent({memory_.get(), bytes_}); }
  // A source's has room for the VM's state.
  std::optional<std::vector<std::byte>>& state() const { return *state_; }

  bool operator==(const LedgerFile&) const = default;

 private:
  const Layout* layout_;
  uint64_t bytes_;
  std::shared_ptr<std::byte> memory_;
  std::shared_ptr<std::optional<std::vector<std::byte>>> state_ =
      std::make_shared<std::optional<std::vector<std::byte>>>();
};

}  // namespace pageferry::sim
