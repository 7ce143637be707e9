#include "vmm/session.h"

#include <array>

#include "base/limits.h"
#include "os/memfd.h"
#include "vmm/socket.h"

namespace pageferry {
namespace {

using enum Error::Kind;
using Status = vmm::Received::Status;

Result<vmm::Received> await_message(const Fd& socket, Instant deadline) {
  for (;;) {
    vmm::Received received = vmm::receive(socket);
    if (received.status == Status::kMessage) return received;
    if (received.status == Status::kClosed) return fail("the VMM left without attaching");
    if (now() >= deadline) return fail("the VMM connected, but did not attach in time");
    pollfd readable{.fd = socket.get(), .events = POLLIN};
    wait_for({&readable, 1}, deadline);
  }
}

auto without_state(VmmSession::Done done) {
  return [done = std::move(done)](Result<Fd> answer) {
    done(answer ? Result<>() : std::unexpected(std::move(answer).error()));
  };
}

}  // namespace

VmmSession::VmmSession(vmm::Attach attach, GuestMemory memory, FaultQueue faults,
                       WriteTracker writes)
    : attach_(std::move(attach)),
      memory_(std::move(memory)),
      faults_(std::move(faults)),
      writes_(std::move(writes)) {}

Result<std::unique_ptr<VmmSession>> VmmSession::accept(Fd socket, Instant deadline) {
  auto session = read_attach(socket, deadline);
  if (session) {
    (*session)->socket_ = std::move(socket);
  } else {
    std::ignore = vmm::send(socket, vmm::Reply{.failure = session.error().message});
  }
  return session;
}

Result<std::unique_ptr<VmmSession>> VmmSession::read_attach(const Fd& socket, Instant deadline) {
  ucred peer = PF_TRY(vmm::peer_of(socket));
  vmm::Received received = PF_TRY(await_message(socket, deadline));
  vmm::Message message = PF_TRY(std::move(received.message));
  const auto* attach = std::get_if<vmm::Attach>(&message);
  if (attach == nullptr) return fail(kInvalid, "the VMM's first message is not Attach");

  auto next_fd = std::make_move_iterator(received.fds.begin());  // The decoder has counted them.
  std::vector<RegionFile> regions;
  for (auto [address, bytes, file_offset] : attach->regions) {
    regions.push_back({*next_fd++, file_offset, bytes, address});
  }
  Fd userfaultfd = *next_fd++;
  Fd pagemap = *next_fd++;
  Fd ledger = attach->has_ledger ? *next_fd : Fd();
  if (ledger) PF_TRY(memfd_size(ledger));

  GuestMemory memory = PF_TRY(GuestMemory::map(regions));
  FaultQueue faults = PF_TRY(FaultQueue::open(userfaultfd, memory.layout()));
  WriteTracker writes = PF_TRY(WriteTracker::open(userfaultfd, pagemap, memory.layout()));
  std::unique_ptr<VmmSession> session(
      new VmmSession(*attach, std::move(memory), std::move(faults), std::move(writes)));
  session->ledger_ = std::move(ledger);
  session->pid_ = peer.pid;
  return session;
}

Result<> VmmSession::admit() { return vmm::send(socket_, vmm::Reply{}); }

void VmmSession::refuse(std::string_view reason) {
  std::ignore = vmm::send(socket_, vmm::Reply{.failure = std::string(reason)});
  close();
}

void VmmSession::serve() {
  while (alive_) {
    doorbell_.wait(kNever, {.fd = socket_.get(), .events = POLLIN});
    if (!read_reply()) close();
    report_unsent();
  }
  std::deque<Pending>
      dropped;  // They are destroyed outside the lock: they hold the caller's state.
  std::lock_guard lock(mutex_);
  dropped.swap(pending_);
}

void VmmSession::close() {
  alive_ = false;
  ::shutdown(socket_.get(), SHUT_RDWR);  // This also wakes serve().
}

void VmmSession::begin(const Fd& ledger, std::optional<uint64_t> bitmap_offset, Done done) {
  send(vmm::Begin{bitmap_offset}, std::array{ledger.get()}, without_state(std::move(done)));
}

void VmmSession::pause(Saved saved) {
  send(vmm::Pause{}, {}, [saved = std::move(saved)](Result<Fd> state) {
    if (!state) return saved(std::unexpected(std::move(state).error()));
    auto bytes = read_memfd(*state, kMaxStateBytes);
    if (!bytes) return saved(fail(kInvalid, "reading the VM's state: {}", bytes.error().message));
    saved(std::move(bytes));
  });
}

void VmmSession::load(std::span<const std::byte> state, Done done) {
  Result<Fd> memfd = state.size() <= kMaxStateBytes ? create_memfd("pageferry-state", state)
                                                    : fail(kInvalid, "a VM's state is at most {}",
                                                           format_size(kMaxStateBytes));
  if (memfd) {
    send(vmm::Load{}, std::array{memfd->get()}, without_state(std::move(done)));
  } else {
    fail_later(memfd.error(), without_state(std::move(done)));
  }
}

void VmmSession::resume(Done done) { send(vmm::Resume{}, {}, without_state(std::move(done))); }

void VmmSession::end(pageferry_ending ending) {
  // Nobody hears of a failure here. A VMM that lives will attach again, and can be told then.
  if (!send(vmm::End{ending}, {}, [](Result<Fd>) {})) close();
}

Result<Fd> VmmSession::lend(bool realtime, Done done) {
  int ends[2];
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends) != 0) {
    return fail_errno("making a channel for recalling lent pages");
  }
  Fd ours(ends[0]), theirs(ends[1]);
  send(vmm::Lend{realtime}, std::array{theirs.get()}, without_state(std::move(done)));
  return ours;
}

bool VmmSession::send(const vmm::Message& command, std::span<const int> fds, Answered answered) {
  std::lock_guard lock(mutex_);
  if (!alive_) return false;
  Result<> sent = vmm::send(socket_, command, fds);
  pending_.push_back({std::move(answered), sent ? std::nullopt : std::optional(sent.error())});
  if (!sent) doorbell_.ring();
  return sent.has_value();
}

void VmmSession::fail_later(Error error, Answered answered) {
  std::lock_guard lock(mutex_);
  if (!alive_) return;
  pending_.push_back({std::move(answered), std::move(error)});
  doorbell_.ring();
}

std::optional<VmmSession::Pending> VmmSession::take_oldest(bool only_if_unsent) {
  std::lock_guard lock(mutex_);
  if (!alive_ || pending_.empty() || (only_if_unsent && !pending_.front().unsent)) {
    return std::nullopt;
  }
  Pending oldest = std::move(pending_.front());
  pending_.pop_front();
  return oldest;
}

void VmmSession::report_unsent() {
  while (auto command = take_oldest(/*only_if_unsent=*/true)) {
    command->answered(std::unexpected(*command->unsent));
  }
}

bool VmmSession::read_reply() {
  vmm::Received received = vmm::receive(socket_);
  if (received.status != Status::kMessage) return received.status == Status::kNothing;
  const auto* reply = received.message ? std::get_if<vmm::Reply>(&*received.message) : nullptr;
  if (reply == nullptr) return false;

  report_unsent();
  auto command = take_oldest(/*only_if_unsent=*/false);
  if (!command || command->unsent) return false;
  if (reply->failure) {
    command->answered(fail("{}", *reply->failure));
  } else {
    command->answered(reply->has_state ? std::move(received.fds[0]) : Fd());
  }
  return true;
}

}  // namespace pageferry
