#include "agent/libvirt/facts_listener.h"

#include <sys/epoll.h>

#include <algorithm>
#include <array>

#include "base/limits.h"
#include "os/impatience.h"

namespace pageferry {
namespace {

// A QEMU speaks as soon as it has called, and strangers must not use up the agent's descriptors.
constexpr size_t kMostSilentCallers = 4;
// More than a socket or its backlog holds, so that only a flood is left unread.
constexpr size_t kMostInOneGo = 2 * kMaxVms;
// So a flood costs little. Those who ask do not wait for this.
constexpr Duration kRest = 20ms;

}  // namespace

Result<std::unique_ptr<FactsListener>> FactsListener::start(const std::filesystem::path& socket,
                                                            std::vector<uid_t> users, IsVmm is_vmm,
                                                            Heard heard) {
  UnixListener listener = PF_TRY(UnixListener::open(socket, SOCK_SEQPACKET, std::move(users)));
  Fd epoll(::epoll_create1(EPOLL_CLOEXEC));
  if (!epoll) return fail_errno("listening on {}", socket.native());
  return std::unique_ptr<FactsListener>(new FactsListener(std::move(listener), std::move(epoll),
                                                          std::move(is_vmm), std::move(heard)));
}

FactsListener::FactsListener(UnixListener listener, Fd epoll, IsVmm is_vmm, Heard heard)
    : listener_(std::move(listener)),
      epoll_(std::move(epoll)),
      is_vmm_(std::move(is_vmm)),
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
  std::array<epoll_event, kMostInOneGo> events;
  int ready = ::epoll_wait(epoll_.get(), events.data(), events.size(), 0);
  for (int i = 0; i < ready; ++i) {
    auto caller = callers_.find(events[i].data.fd);
    if (caller != callers_.end() && !read(caller->second)) hang_up(caller->first);
  }
  accept();
}

void FactsListener::accept() {
  for (size_t i = 0; i < kMostInOneGo; ++i) {
    Fd socket = listener_.accept().value_or(Fd());
    if (!socket) return;
    pid_t process = caller_of(socket.get()).value_or(ucred{}).pid;
    std::vector<std::pair<Instant, int>> silent;
    int earlier = -1;
    for (const auto& [fd, other] : callers_) {
      if (!other.facts) silent.emplace_back(other.called, fd);
      if (other.process == process) earlier = fd;
    }
    if (earlier < 0 && silent.size() >= kMostSilentCallers)
      earlier = std::ranges::min(silent).second;
    hang_up(earlier);

    int fd = socket.get();
    Caller& caller = callers_[fd] = {std::move(socket), process, now()};
    epoll_event event{.events = EPOLLIN, .data = {.fd = fd}};
    if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event) != 0 || !read(caller)) hang_up(fd);
  }
}

// Returns whether to go on listening to it.
bool FactsListener::read(Caller& caller) {
  std::string latest;
  bool is_open = true;
  {
    Impatience impatience;  // It may have passed descriptors, which the kernel closes here.
    std::string packet(vmm::Facts::kMostBytes, '\0');
    for (size_t i = 0; i < kMostInOneGo; ++i) {
      ssize_t bytes = ::recv(caller.socket.get(), packet.data(), packet.size(), 0);
      is_open = bytes > 0 || (bytes < 0 && errno == EAGAIN);
      if (bytes <= 0) break;
      latest.assign(packet.data(), bytes);
    }
  }
  if (latest.empty()) return is_open;
  Result<vmm::Facts> facts = vmm::decode_facts(latest);
  if (!facts || caller.process == 0) return false;
  if (caller.facts ? caller.facts->vm != facts->vm : !is_vmm_(facts->vm, caller.process))
    return false;
  heard_(*facts);
  caller.facts = *std::move(facts);
  return is_open;
}

// A command that is being started may hold a copy of the socket.
void FactsListener::hang_up(int socket) {
  auto caller = callers_.extract(socket);
  if (!caller) return;
  ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, socket, nullptr);
  close_promptly(std::move(caller.mapped().socket));
}

}  // namespace pageferry
