#pragma once

#include "base/result.h"
#include "pageferry.h"

namespace pageferry::vmm {

// Where the VM stands once every command that was read has been carried out, and so which command
// may come next. Callbacks can lag far behind, but a new agent must hear of all that the last one
// asked for. Each method either refuses a command or takes note of it.
class VmState {
 public:
  explicit VmState(bool incoming) : incoming_(incoming) {}

  bool incoming() const { return incoming_; }
  bool gone() const { return gone_; }
  bool may_have_run() const { return !incoming_ || loaded_; }
  bool precopying() const { return phase_ == Phase::kMigrating && !incoming_ && !paused_; }

  // These two are for a ledger other than the current one.
  Result<> may_begin() const;
  void begin();

  // For the first Lend of a migration.
  Result<> may_lend() const;

  Result<> pause();
  Result<> load();
  Result<> resume();

  // False if this migration had ended already.
  Result<bool> end(pageferry_ending ending);

 private:
  enum class Phase { kFresh, kMigrating, kEnded };

  Phase phase_ = Phase::kFresh;
  bool incoming_;
  bool gone_ = false;
  bool paused_ = false;
  bool loaded_ = false;  // In this migration.
};

}  // namespace pageferry::vmm
