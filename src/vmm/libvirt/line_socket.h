#pragma once

#include <poll.h>

#include <deque>
#include <optional>
#include <string>

#include "os/fd.h"

namespace pageferry::libvirt {

// Lines of text over a unix stream socket, each with at most one descriptor, as QMP has them.
// Nothing waits: like QEMU, it keeps whatever the other end is slow to read.
class LineSocket {
 public:
  struct Line {
    std::string text;  // Without its end.
    Fd fd;
  };

  explicit LineSocket(Fd socket) : socket_(std::move(socket)) {}

  // Returns nothing if no whole line has come.
  std::optional<Line> receive();
  // All that the other end sent before it hung up has been received.
  bool is_closed() const { return closed_; }

  void send(std::string_view text, Fd fd = {});
  void flush();

  // When to call receive() or flush() again.
  pollfd poll_request(bool to_receive) const;

 private:
  bool read_more();

  const Fd socket_;
  bool closed_ = false;
  std::string unread_;
  size_t searched_ = 0;  // This much of it has no line's end.
  Fd unread_fd_;
  size_t before_fd_ = 0;  // This much of `unread_` had come when that did.
  std::deque<Line> unsent_;
};

}  // namespace pageferry::libvirt
