#pragma once

#include <vector>

#include "vmm/libvirt/job.h"
#include "vmm/libvirt/logbook.h"
#include "vmm/libvirt/move_key.h"

namespace pageferry::libvirt {

// Encrypts the disks that libvirt copies over NBD in a move without --tls, with a key from the
// agents. A source that gets no key refuses the copy, unless the operator has allowed clear text.
//
// A destination cannot tell whether its source has pageferry. So it starts its NBD server as
// libvirt asks, and starts it again with TLS if a key comes. The source connects only after that.
class DiskCopy final : public MoveKey {
 public:
  DiskCopy(Domain& domain, const Preferences& preferences, Logbook& logbook)
      : MoveKey(domain, KeyUse::kDisks), preferences_(preferences), logbook_(logbook) {}

  // Takes each of libvirt's commands before anything else does, and again while it is held.
  // `incoming` is whether QEMU waits for a VM, and no migration has begun.
  Answer answer(const Json& command, bool incoming);
  // Adds the key to a command that answer() has passed, if it needs that. Returns whether it did.
  bool add_key_to(Json& command) const;

 private:
  Answer answer_connection(const Json& server);
  void follow_server(const Json& command, bool incoming);
  Steps steps_to_use() override;
  void handle_loaded() override;

  const Preferences& preferences_;
  Logbook& logbook_;
  std::string destination_;
  std::vector<Json> server_;  // The commands that started the server and its exports.
};

}  // namespace pageferry::libvirt
