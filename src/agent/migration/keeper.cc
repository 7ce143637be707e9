#include "agent/migration/keeper.h"

#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include <csignal>

#include "agent/host/resources/command.h"
#include "daemon/log.h"
#include "os/random.h"
#include "vmm/socket.h"

namespace pageferry {
namespace {

using Status = vmm::Received::Status;

constexpr Duration kBetweenStarts = 500ms;
constexpr Duration kLongestExit = 1s;
// A guest in postcopy waits for each of these.
constexpr Duration kBetweenCalls = 10ms;
constexpr Duration kAfterAnAnswer = 1s;

bool is_readable(const Fd& fd, Instant deadline) {
  pollfd event{.fd = fd.get(), .events = POLLIN};
  do wait_for({&event, 1}, deadline);
  while (event.revents == 0 && now() < deadline);
  return event.revents != 0;
}

vmm::Received await_message(const Fd& socket) {
  for (;;) {
    is_readable(socket, kNever);
    vmm::Received received = vmm::receive(socket);
    if (received.status != Status::kNothing) return received;
  }
}

template <typename Body>
const Body* body_of(const vmm::Received& received) {
  bool is_sound = received.status == Status::kMessage && received.message;
  return is_sound ? std::get_if<Body>(&*received.message) : nullptr;
}

Result<> pass_on(const Fd& socket, const vmm::Received& received) {
  std::vector<int> fds;
  for (const Fd& fd : received.fds) fds.push_back(fd.get());
  return vmm::send(socket, *received.message, fds);
}

// A ledger that a memory error has struck is of no more use. Any other failure may pass.
bool is_needed(const Fd& ledger, uint64_t id) {
  auto differs = [&](uint64_t offset, uint64_t expected) {
    uint64_t word = 0;
    ssize_t got = ::pread(ledger.get(), &word, sizeof word, static_cast<off_t>(offset));
    return got < 0 ? errno == EIO : word != expected;
  };
  return !differs(Ledger::kKeeperOffset, id) && !differs(Ledger::kSpentOffset, 0);
}

bool has_detached(const Fd& ledger) {
  uint64_t word = 0;
  return ::pread(ledger.get(), &word, sizeof word, kDetachNoteOffset) == sizeof word && word == 1;
}

// The descriptors are all of guest memory, so they go only to our own user or to root.
Result<> call_agent(const std::string& path, const vmm::Received& kept,
                    const vmm::Received& attach) {
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  Fd socket(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  if (!socket ||
      ::connect(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    return fail_errno("connecting");
  }
  if (uid_t agent = PF_TRY(vmm::peer_of(socket)).uid; agent != 0 && agent != ::geteuid())
    return fail("another user listens");
  PF_TRY(pass_on(socket, kept));
  PF_TRY(pass_on(socket, attach));
  if (await_message(socket).status == Status::kClosed) return fail("the agent has hung up");
  return {};
}

}  // namespace

int Keeper::main(const std::filesystem::path& socket) {
  ::prctl(PR_SET_DUMPABLE, 0);
  ::prctl(PR_SET_NAME, kName);
  // They may be sent to all of the agent's unit, and mean only the agent.
  for (int signal : {SIGTERM, SIGINT, SIGHUP}) std::signal(signal, SIG_IGN);

  const Fd line(STDIN_FILENO);
  const vmm::Received kept = await_message(line), attach = await_message(line);
  const auto* note = body_of<vmm::Kept>(kept);
  const auto* vm = body_of<vmm::Attach>(attach);
  if (note == nullptr || vm == nullptr || !vm->has_ledger) return EXIT_FAILURE;
  Result<FileId> userfaultfd = FileId::of(attach.fds[vm->regions.size()]);
  if (!userfaultfd) return EXIT_FAILURE;
  auto presence = vmm::declare_presence(socket, vmm::presence_id(*userfaultfd));
  if (!presence) return EXIT_FAILURE;
  await_message(line);  // The locks that have stood in for these.

  await_message(line);
  // It does not go by an agent's answer: that agent may die before it has a keeper of its own.
  const Fd& ledger = attach.fds.back();
  for (Instant next_call; is_needed(ledger, note->keeper);) {
    bool calls = now() >= next_call && (is_readable(kept.fds[0], now()) || has_detached(ledger));
    if (calls && call_agent(socket, kept, attach)) next_call = now() + kAfterAnAnswer;
    std::this_thread::sleep_for(kBetweenCalls);
  }
  return EXIT_SUCCESS;
}

Keeper::Keeper(std::filesystem::path socket, const LedgerFile& file, Vm vm)
    : socket_(std::move(socket)), file_(file), vm_(std::move(vm)) {
  if (auto locks = vmm::declare_presence(socket_, vm_->presence_id()))
    presence_ = std::move(locks->front());
  try_to_start();
  watching_ = std::jthread(std::bind_front(&Keeper::watch, this));
}

// The descriptors are safe once they have been sent, however late the process gets to read them.
Result<Keeper::Process> Keeper::start() const {
  int ends[2];
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends) != 0)
    return fail_errno("making a socket");
  Process process{.id = draw_random<uint64_t>() | 1, .line = Fd(ends[0])};
  const Fd theirs(ends[1]);
  PF_TRY(vm_->entrust(process.line, process.id, file_.fd(), file_.annex()));
  // While they wait on the line, these show later agents that the VM is kept.
  auto presence = vmm::declare_presence(socket_, vm_->presence_id());
  std::vector<int> locks;
  for (const Fd& lock : presence ? std::span(*presence) : std::span<Fd>())
    locks.push_back(lock.get());
  PF_TRY(vmm::send(process.line, vmm::Reply{}, locks));
  auto on_start = [&](pid_t pid) {
    process.handle = Fd(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
  };
  PF_TRY(start_command({.words = {kName, socket_, vm_->name()},
                        .program = "/proc/self/exe",
                        .input = &theirs,
                        .keeps_our_cpus = true,
                        .on_start = on_start},
                       [](const std::optional<std::string>&) {}));
  if (!process.handle) return fail("its process cannot be watched");
  return process;
}

void Keeper::try_to_start() {
  Result<Process> started = start();
  if (!started) {
    if (!std::exchange(has_warned_, true))
      log::warn("cannot start a keeper", {{"vm", vm_->name()}, {"error", started.error().message}});
    return;
  }
  ScopedLock lock(mutex_);
  process_ = *std::move(started);
  if (is_armed_) file_.ledger().keeper() = process_.id;
}

void Keeper::watch(const std::stop_token& stop) {
  std::stop_callback wake(stop, [this] { bell_.ring(); });
  for (Instant next_start = now() + kBetweenStarts; !stop.stop_requested();) {
    ScopedLock lock(mutex_);
    const Fd& handle = process_.handle;
    lock.unlock();
    if (handle && !is_readable(handle, now())) {
      bell_.wait(kNever, {.fd = handle.get(), .events = POLLIN});
    } else if (now() < next_start) {
      bell_.wait(next_start);
    } else {
      next_start = now() + kBetweenStarts;
      try_to_start();
    }
  }
}

void Keeper::arm() {
  ScopedLock lock(mutex_);
  is_armed_ = true;
  if (process_.handle) file_.ledger().keeper() = process_.id;
}

bool Keeper::has_process() {
  ScopedLock lock(mutex_);
  return process_.handle && !is_readable(process_.handle, now());
}

// Whoever hears of the ending may look at once whether the host is empty.
void Keeper::dismiss() {
  retire();
  ScopedLock lock(mutex_);
  presence_ = {};
  if (!process_.handle) return;
  ::syscall(SYS_pidfd_send_signal, process_.handle.get(), SIGKILL, nullptr, 0);
  is_readable(process_.handle, now() + kLongestExit);
}

}  // namespace pageferry
