#include "vmm/qemu/hooks/monitor.h"

#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <condition_variable>
#include <cstring>
#include <deque>

#include "base/mutex.h"
#include "os/wait.h"
#include "vmm/qemu/hooks/exports.h"
#include "vmm/qemu/hooks/safety.h"

namespace pageferry::qemu {
namespace {

constexpr Duration kLongestSilence = 100ms;
constexpr std::string_view kBeforeSwitchover = "pre-switchover";

bool is_ending(std::string_view status) {
  return status == "completed" || status == "failed" || status == "cancelled";
}

}  // namespace

// What the thread that reads shares with the one that asks.
class Monitor::Inbox {
 public:
  explicit Inbox(Fd socket) : socket_(std::move(socket)) {}

  int fd() const { return socket_.get(); }
  bool has_seen_a_job_or_an_unplug() const { return has_seen_a_job_ || has_seen_an_unplug_; }
  bool has_seen_an_unplug() const { return has_seen_an_unplug_; }
  const char* end_of_guest() const { return end_of_guest_; }

  void read_until_closed() {
    Result<> read;
    while (read) read = catching([&] { return read_more(); });
    ::shutdown(fd(), SHUT_RDWR);  // Or QEMU would keep its events.
    ScopedLock lock(mutex_);
    open_ = std::move(read);
    changed_.notify_all();
  }

  // The greeting is the first.
  Result<Json> take_answer() {
    ScopedLock lock(mutex_);
    auto is_over = [&]() PF_REQUIRES(mutex_) { return !answers_.empty() || !open_; };
    // As it exits, QEMU 7.2 can sleep for ever on a command that only needs its loop to turn.
    while (!changed_.wait_for(lock, kLongestSilence, is_over)) {
      if (was_greeted_ && wake_main_loop_ != nullptr) wake_main_loop_();
    }
    was_greeted_ = true;  // Until then it may have no loop.
    if (answers_.empty()) return std::unexpected(open_.error());
    Json answer = std::move(answers_.front());
    answers_.pop_front();
    return answer;
  }

  void forget_migration() {
    ScopedLock lock(mutex_);
    migration_status_.clear();
    wait_before_switchover_ = {};
  }

  std::pair<Instant, Instant> wait_before_switchover() {
    ScopedLock lock(mutex_);
    return wait_before_switchover_;
  }

  // The status of the latest event, as soon as that is an ending, or else after `patience`.
  std::string await_migration(Duration patience) {
    ScopedLock lock(mutex_);
    changed_.wait_for(lock, patience,
                      [&]() PF_REQUIRES(mutex_) { return is_ending(migration_status_) || !open_; });
    return migration_status_;
  }

 private:
  Result<> read_more() {
    std::array<char, 16384> buffer;
    ssize_t count = ::read(fd(), buffer.data(), buffer.size());
    if (count == 0) return fail("QEMU has closed its monitor");
    if (count < 0) return errno == EINTR ? Result<>() : fail_errno("reading from QEMU's monitor");
    size_t start = 0, end = unread_.size();
    unread_.append(buffer.data(), count);
    for (; (end = unread_.find('\n', end)) != std::string::npos; start = ++end) {
      PF_TRY(handle_line(std::string_view(unread_).substr(start, end - start)));
    }
    unread_.erase(0, start);
    return {};
  }

  void follow_guest(std::string_view line) {
    if (line.contains(R"("event": "SHUTDOWN")") && line.contains(R"("guest": true)"))
      end_of_guest_ = "shutdown";
    if (line.contains(R"("event": "GUEST_PANICKED")") && !line.contains(R"("action": "run")"))
      end_of_guest_ = "guest-panicked";
    if (line.contains(R"("event": "RESET")") || line.contains(R"("event": "RESUME")"))
      end_of_guest_ = nullptr;
  }

  Result<> handle_line(std::string_view line) {
    if (line.contains(R"("event": "BLOCK_JOB_)")) has_seen_a_job_ = true;
    if (line.contains(R"("event": "DEVICE_DELETED")")) has_seen_an_unplug_ = true;
    follow_guest(line);
    // A guest decides how fast events come, so those of no use are not even parsed.
    if (line.starts_with(R"({"timestamp")") && !line.contains(R"("MIGRATION")")) return {};
    Json message = Json::parse(line, nullptr, false);
    if (!message.is_object()) return fail("QEMU's monitor sent something that is not QMP");
    ScopedLock lock(mutex_);
    if (!message.contains("event")) {
      answers_.push_back(std::move(message));
    } else if (message["event"] == "MIGRATION") {
      if (migration_status_ == kBeforeSwitchover) wait_before_switchover_.second = now();
      migration_status_ = message["data"].value("status", "");
      if (migration_status_ == kBeforeSwitchover) wait_before_switchover_.first = now();
    }
    changed_.notify_all();
    return {};
  }

  const Fd socket_;
  void (*const wake_main_loop_)() = exported<void()>("qemu_notify_event");
  std::string unread_;
  std::atomic<bool> has_seen_a_job_ = false;
  std::atomic<bool> has_seen_an_unplug_ = false;
  std::atomic<const char*> end_of_guest_ = nullptr;
  CheckedMutex mutex_;
  std::condition_variable changed_;
  bool was_greeted_ PF_GUARDED_BY(mutex_) = false;
  Result<> open_ PF_GUARDED_BY(mutex_);
  std::deque<Json> answers_ PF_GUARDED_BY(mutex_);
  std::string migration_status_ PF_GUARDED_BY(mutex_);
  std::pair<Instant, Instant> wait_before_switchover_ PF_GUARDED_BY(mutex_);
};

std::pair<Instant, Instant> Monitor::wait_before_switchover() const {
  return inbox_->wait_before_switchover();
}

const char* Monitor::end_of_guest() const { return inbox_->end_of_guest(); }

Result<Monitor> Monitor::open(Fd socket) {
  Monitor monitor(std::make_shared<Inbox>(std::move(socket)));
  PF_TRY(start_thread("pf-monitor", [inbox = monitor.inbox_] { inbox->read_until_closed(); }));
  PF_TRY(monitor.inbox_->take_answer());
  PF_TRY(monitor.execute("qmp_capabilities"));
  return monitor;
}

bool Monitor::has_seen_a_job_or_an_unplug() const { return inbox_->has_seen_a_job_or_an_unplug(); }

bool Monitor::has_seen_an_unplug() const { return inbox_->has_seen_an_unplug(); }

Result<Json> Monitor::execute(std::string_view command, Json arguments, int fd) {
  PF_TRY(send(Json{{"execute", command}, {"arguments", std::move(arguments)}}.dump(), fd));
  Json answer = PF_TRY(inbox_->take_answer());
  if (answer.contains("return")) return std::move(answer["return"]);
  return fail("QEMU's {} failed: {}", command, answer.at("error").value("desc", ""));
}

Result<std::string> Monitor::human(std::string_view command_line) {
  Json text = PF_TRY(execute("human-monitor-command", {{"command-line", command_line}}));
  return text.get<std::string>();
}

Result<> Monitor::migrate(std::string_view command, Json arguments) {
  inbox_->forget_migration();
  PF_TRY(execute(command, std::move(arguments)));
  std::string status;
  while (!is_ending(status = inbox_->await_migration(kLongestSilence))) {
    // Another monitor may have turned a waiting destination's events off.
    if (is_ending(status = PF_TRY(execute("query-migrate")).value("status", ""))) break;
  }
  if (status == "completed") return {};
  Json report = PF_TRY(execute("query-migrate"));
  return fail("QEMU's {} failed: {}", command, report.value("error-desc", status));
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
  if (::sendmsg(inbox_->fd(), &message, MSG_NOSIGNAL) != std::ssize(text)) {
    return fail_errno("writing to QEMU's monitor");
  }
  return {};
}

}  // namespace pageferry::qemu
