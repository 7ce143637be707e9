#include "vmm/libvirt/line_socket.h"

#include <sys/socket.h>

#include <array>
#include <cstring>

namespace pageferry::libvirt {
namespace {

struct Control {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> bytes{};
};

}  // namespace

std::optional<LineSocket::Line> LineSocket::receive() {
  size_t end = 0;
  while ((end = unread_.find('\n', searched_)) == std::string::npos) {
    searched_ = unread_.size();
    if (!read_more()) return {};
  }
  Line line{unread_.substr(0, end)};
  if (line.text.ends_with('\r')) line.text.pop_back();
  unread_.erase(0, end + 1);
  searched_ = 0;
  // A read ends with the bytes that a descriptor came with, but may begin with earlier lines.
  before_fd_ -= std::min(before_fd_, end + 1);
  if (before_fd_ == 0) line.fd = std::move(unread_fd_);
  return line;
}

bool LineSocket::read_more() {
  std::array<char, 16384> buffer;
  iovec data{buffer.data(), buffer.size()};
  Control control;
  msghdr message{.msg_iov = &data,
                 .msg_iovlen = 1,
                 .msg_control = control.bytes.data(),
                 .msg_controllen = CMSG_LEN(sizeof(int))};
  ssize_t count = ::recvmsg(socket_.get(), &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (count <= 0) {
    closed_ = count == 0 || errno == ECONNRESET;
    return false;
  }
  unread_.append(buffer.data(), count);
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (header != nullptr && header->cmsg_type == SCM_RIGHTS) {
    int fd = -1;
    std::memcpy(&fd, CMSG_DATA(header), sizeof fd);
    unread_fd_ = Fd(fd);
    before_fd_ = unread_.size();
  }
  return true;
}

void LineSocket::send(std::string_view text, Fd fd) {
  unsent_.push_back({std::string(text) + "\r\n", std::move(fd)});
  flush();
}

void LineSocket::flush() {
  while (!unsent_.empty()) {
    Line& line = unsent_.front();
    iovec data{line.text.data(), line.text.size()};
    msghdr message{.msg_iov = &data, .msg_iovlen = 1};
    Control control;
    if (int fd = line.fd.get(); fd >= 0) {
      message.msg_control = control.bytes.data();
      message.msg_controllen = control.bytes.size();
      cmsghdr* header = CMSG_FIRSTHDR(&message);
      *header = {
          .cmsg_len = CMSG_LEN(sizeof fd), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
      std::memcpy(CMSG_DATA(header), &fd, sizeof fd);
    }
    ssize_t count = ::sendmsg(socket_.get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (count < 0 && (errno == EPIPE || errno == ECONNRESET)) unsent_.clear();
    if (count < 0) return;
    line.fd = Fd();
    if (line.text.erase(0, count).empty()) unsent_.pop_front();
  }
}

pollfd LineSocket::poll_request(bool to_receive) const {
  auto events = static_cast<short>((to_receive ? POLLIN : 0) | (unsent_.empty() ? 0 : POLLOUT));
  return {events == 0 ? -1 : socket_.get(), events};
}

}  // namespace pageferry::libvirt
