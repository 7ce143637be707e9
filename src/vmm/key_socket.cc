#include "vmm/key_socket.h"

#include <sys/socket.h>

#include <array>

namespace pageferry::vmm {

Result<> send(const Fd& socket, const KeyMessage& message) {
  const std::string packet =
      static_cast<char>(message.kind) + message.text.substr(0, KeyMessage::kMostTextBytes);
  if (::send(socket.get(), packet.data(), packet.size(), MSG_DONTWAIT | MSG_NOSIGNAL) < 0)
    return fail_errno("sending on the socket for keys");
  return {};
}

Result<std::optional<KeyMessage>> receive_key_message(const Fd& socket) {
  std::array<char, 1 + KeyMessage::kMostTextBytes> packet{};
  const ssize_t bytes = ::recv(socket.get(), packet.data(), packet.size(), MSG_DONTWAIT);
  if (bytes < 0 && (errno == EAGAIN || errno == EINTR)) return std::nullopt;
  if (bytes <= 0) return fail("the connection between QEMU and its agent has closed");
  return KeyMessage{static_cast<KeyMessage::Kind>(packet[0]), {&packet[1], packet.data() + bytes}};
}

}  // namespace pageferry::vmm
