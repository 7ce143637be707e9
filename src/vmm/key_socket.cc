#include "vmm/key_socket.h"

#include <sys/socket.h>

#include <array>

namespace pageferry::vmm {
namespace {

constexpr size_t kHeaderBytes = 2;
constexpr int kIsForStream = 1;
constexpr int kLacksPostcopy = 2;

}  // namespace

Result<> send(const Fd& socket, const KeyMessage& message) {
  const int flags =
      (message.is_for_stream ? kIsForStream : 0) | (message.lacks_postcopy ? kLacksPostcopy : 0);
  const std::string packet =
      std::string{static_cast<char>(message.kind), static_cast<char>(flags)} +
      message.text.substr(0, KeyMessage::kMostTextBytes);
  if (::send(socket.get(), packet.data(), packet.size(), MSG_DONTWAIT | MSG_NOSIGNAL) < 0)
    return fail_errno("sending on the socket for keys");
  return {};
}

Result<std::optional<KeyMessage>> receive_key_message(const Fd& socket) {
  std::array<char, kHeaderBytes + KeyMessage::kMostTextBytes> packet{};
  const ssize_t bytes = ::recv(socket.get(), packet.data(), packet.size(), MSG_DONTWAIT);
  if (bytes < 0 && (errno == EAGAIN || errno == EINTR)) return std::nullopt;
  if (bytes <= 0) return fail("the connection between QEMU and its agent has closed");
  if (bytes < ssize_t{kHeaderBytes}) return fail("a message on the socket for keys is too short");
  return KeyMessage{.kind = static_cast<KeyMessage::Kind>(packet[0]),
                    .text = {&packet[kHeaderBytes], packet.data() + bytes},
                    .is_for_stream = (packet[1] & kIsForStream) != 0,
                    .lacks_postcopy = (packet[1] & kLacksPostcopy) != 0};
}

}  // namespace pageferry::vmm
