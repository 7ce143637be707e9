#pragma once

#include <functional>

#include "agent/migration/audit.h"
#include "agent/migration/ledger_file.h"
#include "core/transfer/clean_blocks.h"

namespace pageferry {

// Lets the audit outlive the driver that paused the VM, which is the only one that can settle a
// block on tracking's word. That driver's clean blocks are kept in the ledger's file. A later
// driver, of a new agent or of another attempt, compares whatever was not settled yet.
class TrustedBlocks {
 public:
  // Make it before the driver. The first successor notes what had been settled until then.
  explicit TrustedBlocks(const LedgerFile& file);

  // For the driver that paused the VM, once its last scan is over. It copies 8 bytes for each
  // chunk.
  Result<> keep(const CleanBlocks& trusted, const Record& record) const;

  // For a later driver, once attempt `completed` has all memory. The result is incomplete if no
  // blocks were kept, or if one has changed of which it is not known whether it was sent again.
  AuditResult audit_inherited(AttemptId completed,
                              const std::function<AuditResult(const BlocksOf&)>& check) const;

 private:
  Result<> keep_settled() const;

  const LedgerFile& file_;
  const Record first_record_ = file_.ledger().record();
};

}  // namespace pageferry
