#include "guest/console.h"

#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

namespace pageferry::guest {

Result<Console::Streams> Console::open(const std::string& path) {
  if (path.empty()) return Streams{Fd(dup(STDIN_FILENO)), Fd(dup(STDOUT_FILENO))};
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  Fd socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (connect(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    return fail_errno("connecting to the control socket {}", path);
  }
  return Streams{Fd(dup(socket.get())), std::move(socket)};
}

void Console::send(std::string_view event, nlohmann::json fields) {
  fields["event"] = event;
  fields["at_ns"] = now().time_since_epoch() / 1ns;
  std::string line = fields.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n';
  std::lock_guard lock(output_mutex_);
  for (std::string_view rest = line; !rest.empty();) {
    ssize_t written = write(streams_.output.get(), rest.data(), rest.size());
    if (written < 0 && errno != EINTR) return;  // Nobody is listening.
    if (written > 0) rest.remove_prefix(written);
  }
}

std::optional<std::string> Console::read_line(const EventFd& stop) {
  while (!unread_.contains('\n')) {
    pollfd fds[] = {{input_fd(), POLLIN}, {stop.fd(), POLLIN}};
    wait_for(fds);
    if (fds[1].revents) return std::nullopt;
    if (!fds[0].revents) continue;
    char buffer[4096];
    ssize_t length = read(input_fd(), buffer, sizeof buffer);
    if (length <= 0) return std::nullopt;
    unread_.append(buffer, length);
  }
  std::string line = unread_.substr(0, unread_.find('\n'));
  unread_.erase(0, line.size() + 1);
  return line;
}

}  // namespace pageferry::guest
