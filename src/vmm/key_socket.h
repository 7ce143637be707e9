#pragma once

#include <optional>
#include <string>

#include "base/result.h"
#include "os/fd.h"

// How a domain's QEMU gets the key of a move from its host's agent, attached or not. A connection
// serves one key. It is SOCK_SEQPACKET, and a packet is a letter, a byte of flags and a text.
// Nothing here waits.
namespace pageferry::vmm {

inline std::string key_socket_beside(const std::string& vmm_socket) { return vmm_socket + ".keys"; }

struct KeyMessage {
  enum class Kind : char {
    kAsk = 'A',    // From a source. The text is the destination's IP address.
    kAwait = 'W',  // From a destination.
    kKey = 'K',    // From the agent. The text is the key, in hexadecimal.
    kReady = 'R',  // From a destination that now takes only callers who have the key.
    // From a source, with the IP addresses of the destination's name between spaces. The agent
    // answers with one of them.
    kChoose = 'C',
    kError = 'E',  // In place of an answer. The text says why.
  };
  static constexpr size_t kMostTextBytes = 1000;

  Kind kind = Kind::kError;
  std::string text;
  // With kAsk and kAwait: the key is for QEMU's own migration, and otherwise for copied disks.
  bool is_for_stream = false;
  // With kReady, and a source's kKey: the destination's QEMU cannot do the permitted postcopy.
  bool lacks_postcopy = false;
};

// A longer text is cut.
Result<> send(const Fd& socket, const KeyMessage& message);
// Nothing if no message has come yet. Fails once the other end has hung up.
Result<std::optional<KeyMessage>> receive_key_message(const Fd& socket);

}  // namespace pageferry::vmm
