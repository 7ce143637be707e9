#pragma once

#include <sys/socket.h>

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "os/fd.h"
#include "vmm/protocol.h"

// Messages and their descriptors over a SOCK_SEQPACKET socket. Nothing here waits.
namespace pageferry::vmm {

// The error is kNotFound if no agent is there, and kRefused unless it runs as root, as this user,
// or as the owner of the socket's directory.
Result<Fd> connect_to_agent(const std::string& path);

// Of what the agent keeps beside its socket, which a VMM may know by a link.
std::filesystem::path path_beside(const std::filesystem::path& socket, const char* extension);

struct Received {
  enum class Status {
    kMessage,  // A packet was taken, and `message` is what the decoder made of it.
    kNothing,  // Poll, and try again.
    kClosed,   // The connection is over, and all that was sent has been received.
  };

  Status status = Status::kNothing;
  Result<Message> message;
  std::vector<Fd> fds;
};

Received receive(const Fd& socket);

Result<> send(const Fd& socket, const Message& message, std::span<const int> fds = {});

// Whether what the other end has yet to read takes half of the room for it.
bool is_half_full(const Fd& socket);

// Whether either end has closed the connection. There may still be messages to receive.
bool hung_up(const Fd& socket);

// Who was at the other end when the connection was made.
Result<ucred> peer_of(const Fd& socket);

// A pidfd of that process, which is readable once the process has exited.
Result<Fd> process_of(const Fd& socket);

}  // namespace pageferry::vmm
