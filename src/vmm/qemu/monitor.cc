#include "vmm/qemu/monitor.h"

#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "os/wait.h"

namespace pageferry::qemu {
namespace {

constexpr Duration kLongestSilence = 100ms;

}  // namespace

Result<Monitor> Monitor::open(Fd socket) {
  Monitor monitor(std::move(socket));
  PF_TRY(monitor.receive());  // The greeting.
  PF_TRY(monitor.execute("qmp_capabilities"));
  return monitor;
}

Result<Json> Monitor::execute(std::string_view command, Json arguments, int fd) {
  PF_TRY(send(Json{{"execute", command}, {"arguments", std::move(arguments)}}.dump(), fd));
  for (;;) {
    Json message = PF_TRY(receive());
    if (message.contains("return")) return std::move(message["return"]);
    if (message.contains("error")) {
      return fail("QEMU's {} failed: {}", command, message["error"].value("desc", ""));
    }
  }
}

Result<std::string> Monitor::human(std::string_view command_line) {
  Json text = PF_TRY(execute("human-monitor-command", {{"command-line", command_line}}));
  return text.get<std::string>();
}

Result<> Monitor::migrate(std::string_view command, Json arguments) {
  migration_status_.clear();
  PF_TRY(execute(command, std::move(arguments)));
  while (migration_status_ != "completed") {
    if (migration_status_ == "failed" || migration_status_ == "cancelled") {
      Json report = PF_TRY(execute("query-migrate"));
      return fail("QEMU's {} failed: {}", command, report.value("error-desc", migration_status_));
    }
    if (hears_within(kLongestSilence)) {
      PF_TRY(receive());
    } else {  // Another monitor may have turned a waiting destination's events off.
      migration_status_ = PF_TRY(execute("query-migrate")).value("status", "");
    }
  }
  return {};
}

bool Monitor::hears_within(Duration time) const {
  pollfd socket{.fd = socket_.get(), .events = POLLIN};
  if (unread_.contains('\n')) return true;
  wait_for({&socket, 1}, now() + time);
  return socket.revents != 0;
}

Result<> Monitor::send(std::string_view text, int fd) {
  iovec data{const_cast<char*>(text.data()), text.size()};
  msghdr message{.msg_iov = &data, .msg_iovlen = 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof fd)> control{};
  if (fd >= 0) {
    message.msg_control = control.data();
    message.msg_controllen = control.size();
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    header->cmsg_len = CMSG_LEN(sizeof fd);
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(header), &fd, sizeof fd);
  }
  // A command is far smaller than the socket's buffer, and only one is ever outstanding.
  if (::sendmsg(socket_.get(), &message, MSG_NOSIGNAL) != std::ssize(text)) {
    return fail_errno("writing to QEMU's monitor");
  }
  return {};
}

Result<Json> Monitor::receive() {
  size_t end = 0;
  while ((end = unread_.find('\n')) == std::string::npos) {
    std::array<char, 16384> buffer;
    ssize_t count = ::read(socket_.get(), buffer.data(), buffer.size());
    if (count == 0) return fail("QEMU has closed its monitor");
    if (count < 0 && errno != EINTR) return fail_errno("reading from QEMU's monitor");
    if (count > 0) unread_.append(buffer.data(), count);
  }
  Json message = Json::parse(std::string_view(unread_).substr(0, end), nullptr, false);
  unread_.erase(0, end + 1);
  if (!message.is_object()) return fail("QEMU's monitor sent something that is not QMP");
  if (message.value("event", "") == "MIGRATION") {
    migration_status_ = message["data"].value("status", "");
  }
  return message;
}

}  // namespace pageferry::qemu
