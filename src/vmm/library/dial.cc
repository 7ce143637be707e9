#include "vmm/library/dial.h"

#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <filesystem>

#include "vmm/socket.h"

namespace pageferry::vmm {
namespace {

Result<Fd> connect_to(const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.size() >= sizeof(address.sun_path)) {
    return fail(Error::Kind::kInvalid, "the socket's path {} is too long", path);
  }
  path.copy(address.sun_path, path.size());
  Fd socket(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (socket &&
      ::connect(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) == 0) {
    return socket;
  }
  // EAGAIN is a full backlog, at which nobody accepts.
  if (errno == ENOENT || errno == ECONNREFUSED || errno == EAGAIN) {
    return fail(Error::Kind::kNotFound, "nobody listens at {} (is pageferry-agent running?)", path);
  }
  return fail_errno("connecting to {} (is it open to this user?)", path);
}

Result<> check_agent(const Fd& socket, const std::filesystem::path& path) {
  uid_t agent = PF_TRY(peer_of(socket)).uid;
  if (agent == 0 || agent == ::geteuid()) return {};
  struct stat directory{};
  if (::stat((path.has_parent_path() ? path.parent_path() : ".").c_str(), &directory) == 0 &&
      directory.st_uid == agent) {
    return {};
  }
  return fail(Error::Kind::kRefused,
              "user {} listens at {}, and is not root, this user or the directory's owner; put the "
              "socket in a directory that the agent's user owns",
              agent, path.string());
}

}  // namespace

Result<Fd> call_agent(const std::string& path, const Attach& attach, std::span<const int> fds) {
  Fd socket = PF_TRY(connect_to(path));
  PF_TRY(check_agent(socket, path));
  // If the agent has hung up already, what it said first explains more than a broken pipe does.
  if (Result<> sent = send(socket, attach, fds); !sent && !hung_up(socket)) PF_TRY(sent);
  return socket;
}

Result<Verdict> await_verdict(const Fd& socket, const EventFd& stop, Instant deadline) {
  for (;;) {
    Received received = receive(socket);
    if (received.status == Received::Status::kClosed) return Verdict::kHungUp;
    if (received.status == Received::Status::kMessage) {
      Message message = PF_TRY(std::move(received.message));
      const auto* reply = std::get_if<Reply>(&message);
      if (reply == nullptr) return fail("the agent sent a command before it had admitted the VM");
      if (reply->failure) return fail("the agent refused the VM: {}", *reply->failure);
      return Verdict::kAdmitted;
    }
    pollfd fds[] = {{.fd = stop.fd(), .events = POLLIN}, {.fd = socket.get(), .events = POLLIN}};
    wait_for(fds, deadline);
    if (fds[0].revents != 0 || now() >= deadline) return Verdict::kNoneYet;
  }
}

}  // namespace pageferry::vmm
