#pragma once

#include <poll.h>

#include <optional>
#include <string>

#include "base/result.h"
#include "os/fd.h"
#include "vmm/libvirt/domain.h"

namespace pageferry::libvirt {

// Gets the key of a move from this host's agent, and keeps it in a folder for QEMU's
// `tls-creds-psk`. Only QEMU's user may enter that folder. It lies in the domain's own, which
// libvirt keeps from other domains by AppArmor, and removes when QEMU has exited. Nothing here
// waits. Domain has the contracts.
class KeyFolder {
 public:
  Result<> ask(KeyUse use, const std::optional<std::string>& destination);
  pollfd poll_request() const { return {is_asking_ ? socket_.get() : -1, POLLIN}; }
  // Call this when that is ready. Returns the key, or nothing if the agent has yet to answer.
  std::optional<Result<Key>> advance();
  void confirm(const Result<Key>& taken);
  void drop();

 private:
  Result<std::string> store(const std::string& key);

  Fd socket_;
  bool is_asking_ = false;
  std::string folder_;  // Empty while there is no key.
};

}  // namespace pageferry::libvirt
