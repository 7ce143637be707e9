#pragma once

#include "vmm/libvirt/move_key.h"
#include "vmm/libvirt/preferences.h"

namespace pageferry::libvirt {

// Encrypts QEMU's own migration in a move without --tls.
//
// A source asks for this key only when pageferry will not carry the move, so the destination's
// agent admits each such move at that moment. A destination cannot tell whether its source has
// pageferry. It awaits the key until a stream begins, and takes that in the clear if none has come.
class StreamKey final : public MoveKey {
 public:
  StreamKey(Domain& domain, const Preferences& preferences)
      : MoveKey(domain, KeyUse::kStream), preferences_(preferences) {}

  // For a source. After this, either is_loaded() comes true, or obstacle() is set.
  void ask_for(const std::string& destination);
  // For a destination.
  using MoveKey::await;
  void stop_awaiting();
  // libvirt's job has ended, and QEMU has no migration that could still need the key.
  void end();
  // Takes each status that QEMU's own migration goes into.
  void handle_status(const std::string& status);
  // Returns when to call it again.
  Instant handle_time() override;

  // Whether the move goes without the postcopy that libvirt has permitted.
  bool lacks_postcopy() const { return is_loaded() && key_.lacks_postcopy; }
  // Takes QEMU's answer to `query-migrate-parameters`, which libvirt would put back later.
  void hide_in(Json& parameters) const;

 private:
  Json more_options() const override;
  Steps steps_to_use() override;
  void handle_loaded() override;

  const Preferences& preferences_;
  Instant yank_at_ = kNever;
};

}  // namespace pageferry::libvirt
