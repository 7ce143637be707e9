#include "agent/libvirt/facts_listener.h"

#include <sys/epoll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>

#include "base/limits.h"
#include "os/impatience.h"

namespace pageferry {
namespace {

// More than a socket or its backlog holds, so that only a flood is left unread.
constexpr size_t kMostInOneGo = 2 * kMaxVms;
// So a flood costs little. Those who ask do not wait for this.
constexpr Duration kRest = 20ms;

}  // namespace

Result<std::unique_ptr<FactsListener>> FactsListener::start(const std::filesystem::path& socket,
                                                            std::vector<uid_t> users,
                                                            FindVmms find_vmms, Heard heard) {
  UnixListener listener = PF_TRY(UnixListener::open(socket, SOCK_SEQPACKET, std::move(users)));
  Fd epoll(::epoll_create1(EPOLL_CLOEXEC));
  if (!epoll) return fail_errno("listening on {}", socket.native());
  return std::unique_ptr<FactsListener>(new FactsListener(std::move(listener), std::move(epoll),
                                                          std::move(find_vmms), std::move(heard)));
}

FactsListener::FactsListener(UnixListener listener, Fd epoll, FindVmms find_vmms, Heard heard)
    : listener_(std::move(listener)),
      epoll_(std::move(epoll)),
      find_vmms_(std::move(find_vmms)),
      heard_(std::move(heard)),
      thread_(&FactsListener::serve, this) {}

void FactsListener::serve() {
  for (;; std::this_thread::sleep_for(kRest)) {
    pollfd events[] = {{stop_.fd(), POLLIN}, {listener_.fd(), POLLIN}, {epoll_.get(), POLLIN}};
    wait_for(events);
    if (events[0].revents != 0) return;
    ScopedLock lock(mutex_);
    read_all();
  }
}

std::map<pid_t, vmm::Facts> FactsListener::catch_up() {
  ScopedLock lock(mutex_);
  read_all();
  std::map<pid_t, vmm::Facts> all;
  for (const auto& [socket, caller] : callers_) {
    if (caller.facts) all[caller.process] = *caller.facts;
  }
  return all;
}

// A QEMU calls again only when its last connection is over, so that is read first.
void FactsListener::read_all() {
  vmms_.reset();
  std::array<epoll_event, kMostInOneGo> events;
  int ready = ::epoll_wait(epoll_.get(), events.data(), events.size(), 0);
  for (int i = 0; i < ready; ++i) {
    auto caller = callers_.find(events[i].data.fd);
    if (caller != callers_.end() && !read(caller->second)) hang_up(caller->first);
  }
  accept();
}

// Each packet has all the facts. So only a process's latest call is read, and however often it has
// called, it costs one parse.
void FactsListener::accept() {
  std::map<pid_t, Fd> latest;
  for (size_t i = 0; i < kMostInOneGo; ++i) {
    Fd socket = listener_.accept().value_or(Fd());
    if (!socket) break;
    pid_t process = caller_of(socket.get()).value_or(ucred{}).pid;
    if (process != 0 && std::ranges::count(vmms(), process, &Vmm::process) > 0)
      std::swap(latest[process], socket);
    close_promptly(std::move(socket));
  }
  for (auto& [process, socket] : latest) {
    auto earlier =
        std::ranges::find(callers_, process, [](const auto& one) { return one.second.process; });
    if (earlier != callers_.end()) hang_up(earlier->first);

    int fd = socket.get();
    Caller& caller = callers_[fd] = {std::move(socket), process};
    epoll_event event{.events = EPOLLIN, .data = {.fd = fd}};
    if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event) != 0 || !read(caller)) hang_up(fd);
  }
}

// Returns whether to go on listening to it.
bool FactsListener::read(Caller& caller) {
  std::string latest;
  bool is_open = true;
  // It reads what is there by now, and once more to see a hang-up.
  int queued = 0;
  if (::ioctl(caller.socket.get(), FIONREAD, &queued) != 0) return false;
  {
    Impatience impatience;  // It may have passed descriptors, which the kernel closes here.
    std::string packet(vmm::Facts::kMostBytes, '\0');
    for (size_t i = 0; i < kMostInOneGo && queued >= 0; ++i) {
      ssize_t bytes = ::recv(caller.socket.get(), packet.data(), packet.size(), 0);
      is_open = bytes > 0 || (bytes < 0 && errno == EAGAIN);
      if (bytes <= 0) break;
      latest.assign(packet.data(), bytes);
      queued -= static_cast<int>(bytes);
    }
  }
  if (latest.empty()) return is_open;
  Result<vmm::Facts> facts = vmm::decode_facts(latest);
  if (!facts || (caller.facts && caller.facts->vm != facts->vm)) return false;
  if (!caller.facts || (!caller.is_domain && !facts->attempts.empty())) {
    auto vmm = std::ranges::find_if(vmms(), [&](const Vmm& one) {
      return one.process == caller.process && one.vm == facts->vm;
    });
    if (vmm == vmms().end()) return false;
    caller.is_domain = vmm->is_domain;
  }
  if (!caller.is_domain) facts->attempts.clear();
  heard_(*facts);
  caller.facts = *std::move(facts);
  return is_open;
}

const std::vector<FactsListener::Vmm>& FactsListener::vmms() {
  if (!vmms_) vmms_ = find_vmms_();
  return *vmms_;
}

// A command that is being started may hold a copy of the socket.
void FactsListener::hang_up(int socket) {
  auto caller = callers_.extract(socket);
  if (!caller) return;
  ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, socket, nullptr);
  close_promptly(std::move(caller.mapped().socket));
}

}  // namespace pageferry
