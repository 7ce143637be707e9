#include "vmm/socket.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <filesystem>

#include "base/check.h"
#include "base/limits.h"
#include "os/wait.h"

namespace pageferry::vmm {
namespace {

constexpr size_t kMaxDescriptors = kMaxRegions + 3;
static_assert(kMaxDescriptors <= 253, "SCM_RIGHTS takes no more");
constexpr int kPeerPidfd = 77;  // SO_PEERPIDFD, from Linux 6.5.

struct alignas(cmsghdr) Control {
  std::byte bytes[CMSG_SPACE(kMaxDescriptors * sizeof(int))];
};

std::vector<Fd> take_descriptors(msghdr& header) {
  std::vector<Fd> fds;
  for (cmsghdr* part = CMSG_FIRSTHDR(&header); part != nullptr; part = CMSG_NXTHDR(&header, part)) {
    if (part->cmsg_level != SOL_SOCKET || part->cmsg_type != SCM_RIGHTS) continue;
    for (size_t at = 0; CMSG_LEN(at) < part->cmsg_len; at += sizeof(int)) {
      int fd = -1;
      std::memcpy(&fd, CMSG_DATA(part) + at, sizeof(fd));
      fds.emplace_back(fd);
    }
  }
  return fds;
}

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

Result<Fd> connect_to_agent(const std::string& path) {
  Fd socket = PF_TRY(connect_to(path));
  PF_TRY(check_agent(socket, path));
  return socket;
}

std::filesystem::path path_beside(const std::filesystem::path& socket, const char* extension) {
  std::error_code error;
  std::filesystem::path real = std::filesystem::weakly_canonical(socket, error);
  return (error ? socket : real).native() + extension;
}

Received receive(const Fd& socket) {
  using enum Received::Status;
  std::array<std::byte, kMaxMessageBytes> packet;
  Control control{};
  iovec buffer{packet.data(), packet.size()};
  msghdr header{.msg_iov = &buffer,
                .msg_iovlen = 1,
                .msg_control = &control,
                .msg_controllen = sizeof(control)};
  ssize_t bytes = ::recvmsg(socket.get(), &header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (bytes < 0) {
    // A peer that dies with input unread gives one ECONNRESET, ahead of the packets that it sent.
    bool passing = errno == EAGAIN || errno == EINTR || errno == ENOMEM || errno == ECONNRESET;
    return {passing ? kNothing : kClosed};
  }

  std::vector<Fd> fds = take_descriptors(header);
  if (bytes == 0) return {kClosed};
  if ((header.msg_flags & (MSG_TRUNC | MSG_CTRUNC)) != 0) {
    return {kMessage, fail("a message on the VMM socket is too big, or its receiver is out of "
                           "descriptors; if so, raise its RLIMIT_NOFILE")};
  }
  Result<Message> message = decode(std::span(packet).first(bytes), fds.size());
  return {kMessage, std::move(message), std::move(fds)};
}

Result<> send(const Fd& socket, const Message& message, std::span<const int> fds) {
  PF_CHECK(fds.size() <= kMaxDescriptors);
  std::vector<std::byte> packet = encode(message);
  Control control{};
  iovec buffer{packet.data(), packet.size()};
  msghdr header{.msg_iov = &buffer, .msg_iovlen = 1};
  if (!fds.empty()) {
    header.msg_control = &control;
    header.msg_controllen = CMSG_SPACE(fds.size_bytes());
    cmsghdr* part = CMSG_FIRSTHDR(&header);
    part->cmsg_len = CMSG_LEN(fds.size_bytes());
    part->cmsg_level = SOL_SOCKET;
    part->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(part), fds.data(), fds.size_bytes());
  }
  if (::sendmsg(socket.get(), &header, MSG_DONTWAIT | MSG_NOSIGNAL) < 0) {
    return fail_errno("sending on the VMM socket");
  }
  return {};
}

bool is_half_full(const Fd& socket) {
  int unread = 0, room = 0;
  socklen_t size = sizeof room;
  return ::ioctl(socket.get(), SIOCOUTQ, &unread) == 0 &&
         ::getsockopt(socket.get(), SOL_SOCKET, SO_SNDBUF, &room, &size) == 0 && unread > room / 2;
}

bool hung_up(const Fd& socket) {
  pollfd state{.fd = socket.get()};
  wait_for({&state, 1}, now());
  return (state.revents & POLLHUP) != 0;
}

Result<ucred> peer_of(const Fd& socket) {
  ucred peer{};
  socklen_t size = sizeof(peer);
  if (::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) {
    return fail_errno("asking who is at the other end of the VMM socket");
  }
  return peer;
}

Result<Fd> process_of(const Fd& socket) {
  int process = -1;
  socklen_t size = sizeof(process);
  if (::getsockopt(socket.get(), SOL_SOCKET, kPeerPidfd, &process, &size) != 0) {
    return fail_errno("watching the process at the other end of the VMM socket");
  }
  return Fd(process);
}

}  // namespace pageferry::vmm
