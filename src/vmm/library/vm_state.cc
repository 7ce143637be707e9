#include "vmm/library/vm_state.h"

namespace pageferry::vmm {

using enum Error::Kind;

Result<> VmState::may_begin() const {
  if (gone_) return fail(kRefused, "the VM has moved or was discarded; stop its VMM");
  if (paused_) return fail(kRefused, "the VM is still paused for an earlier migration");
  if (incoming_ && loaded_) {
    return fail(kRefused, "the VMM has loaded the state of an earlier migration; start a new VMM");
  }
  return {};
}

void VmState::begin() {
  phase_ = Phase::kMigrating;
  loaded_ = false;
}

Result<> VmState::may_lend() const {
  if (phase_ == Phase::kMigrating && incoming_ && !loaded_) return {};
  return fail(kRefused, "lending can begin only in a VMM that has yet to load its VM");
}

Result<> VmState::pause() {
  if (!paused_ && !precopying()) return fail(kRefused, "no migration from this VMM is under way");
  paused_ = true;
  return {};
}

Result<> VmState::load() {
  if (!loaded_ && (phase_ != Phase::kMigrating || !incoming_)) {
    return fail(kRefused, "no migration to this VMM is under way");
  }
  loaded_ = true;
  return {};
}

Result<> VmState::resume() {
  if (gone_) return fail(kRefused, "the VM has moved or was discarded, and must not run here");
  paused_ = false;
  return {};
}

Result<bool> VmState::end(pageferry_ending ending) {
  if (phase_ == Phase::kEnded) return false;
  if (ending != PAGEFERRY_DISCARDED && incoming_ != (ending == PAGEFERRY_ARRIVED)) {
    return fail(kRefused, "that ending is for the other side of a migration");
  }
  phase_ = Phase::kEnded;
  gone_ = ending == PAGEFERRY_MOVED || ending == PAGEFERRY_DISCARDED;
  if (ending == PAGEFERRY_ARRIVED) incoming_ = false;
  return true;
}

}  // namespace pageferry::vmm
