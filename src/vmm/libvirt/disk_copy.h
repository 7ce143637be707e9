#pragma once

#include <deque>
#include <vector>

#include "vmm/libvirt/job.h"
#include "vmm/libvirt/logbook.h"

namespace pageferry::libvirt {

// Encrypts the disks that libvirt copies over NBD in a move without --tls, with a key from the
// agents. A source that gets no key refuses the copy, unless the operator has allowed clear text.
//
// A destination cannot tell whether its source has pageferry. So it starts its NBD server as
// libvirt asks, and starts it again with TLS if a key comes. The source connects only after that.
class DiskCopy {
 public:
  // The id of the commands that it gives QEMU, and that of the key among QEMU's objects.
  static constexpr const char* kOwnId = "pageferry-key";

  DiskCopy(Domain& domain, const Preferences& preferences, Logbook& logbook)
      : domain_(domain), preferences_(preferences), logbook_(logbook) {}

  // Takes each of libvirt's commands before anything else does, and again while it is held.
  // `incoming` is whether QEMU waits for a VM, and no migration has begun.
  Answer answer(const Json& command, bool incoming);
  // Adds the key to a command that answer() has passed, if it needs that. Returns whether it did.
  bool add_key_to(Json& command) const;

  // Takes the folder that has the key, or why there is none.
  void handle_key(const Result<std::string>& folder);
  void handle_reply(const Json& reply);
  // Returns when to call it again.
  Instant handle_time();

 private:
  enum class Key { kNone, kAsked, kLoading, kLoaded };

  Answer answer_connection(const Json& server);
  void follow_server(const Json& command, bool incoming);
  bool is_destination() const { return !server_.empty(); }
  void ask(const std::optional<std::string>& destination);
  void do_without_key(const std::string& why);
  void forget_key();
  void give_qemu(Json command);

  Domain& domain_;
  const Preferences& preferences_;
  Logbook& logbook_;
  Key key_ = Key::kNone;
  bool has_object_ = false;
  Instant due_ = kNever;    // When a source gives up on its agent, or a destination asks again.
  std::deque<Json> steps_;  // Our own commands, of which QEMU has the first.

  std::string destination_;
  std::optional<std::string> obstacle_;  // Why the source has no key for this move.
  std::vector<Json> server_;             // The commands that started the server and its exports.
};

}  // namespace pageferry::libvirt
