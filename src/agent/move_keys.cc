#include "agent/move_keys.h"

#include <fmt/ranges.h>

#include <ranges>

#include "agent/dry_run/agreement.h"
#include "daemon/log.h"
#include "daemon/printable.h"
#include "net/endpoint.h"
#include "net/tcp_socket.h"
#include "os/impatience.h"
#include "os/random.h"

namespace pageferry {
namespace {

using vmm::KeyMessage;
using enum KeyMessage::Kind;

constexpr Duration kPatienceForMessage = 5s;
// A flood of calls then costs little.
constexpr Duration kRestBetweenCalls = 2ms;
// A QEMU may await two keys, and call again before the thread of its last call has ended.
constexpr size_t kMostCallsOfOne = 4;
constexpr Duration kPatienceForAddress = 500ms;
constexpr size_t kMostAddresses = 6;

KeyMessage message_with(const wire::MoveKey& key) {
  return {kKey, fmt::format("{:02x}", fmt::join(key, ""))};
}

bool accepts_calls(const Endpoint& endpoint) {
  const Result<Fd> socket = open_tcp_socket(endpoint.family(), {});
  if (!socket) return false;
  std::ignore = ::connect(socket->get(), endpoint.address(), endpoint.size());
  pollfd connected{socket->get(), POLLOUT};
  wait_for({&connected, 1}, now() + kPatienceForAddress);
  return connected.revents == POLLOUT;
}

// Who listens there is checked as the move or its key is agreed on.
Result<std::string> first_listening(const std::string& addresses, const Config::Link& link) {
  for (const auto word : addresses | std::views::split(' ') | std::views::take(kMostAddresses)) {
    std::string address(word.begin(), word.end());
    if (accepts_calls(PF_TRY(Endpoint::resolve(address, link.bulk_port)))) return address;
  }
  return fail("no agent listens at any of {}", printable(addresses));
}

}  // namespace

MoveKeys::MoveKeys(const Host& host) : host_(host) {
  const Config::Local& local = host.config.local;
  Result<UnixListener> listener =
      UnixListener::open(vmm::key_socket_beside(local.vmm_socket), SOCK_SEQPACKET, local.vmm_users);
  if (!listener) {
    log::warn("cannot give QEMUs keys", {{"error", listener.error().message}});
    return;
  }
  acceptor_ = std::jthread([this, opened = *std::move(listener)] { accept_qemus(opened); });
}

// Only a domain's QEMU gets a thread.
void MoveKeys::accept_qemus(const UnixListener& listener) {
  for (;; std::this_thread::sleep_for(kRestBetweenCalls)) {
    pollfd events[] = {{stop_.fd(), POLLIN}, {listener.fd(), POLLIN}};
    wait_for(events);
    if (events[0].revents != 0) return;
    Fd socket = listener.accept().value_or(Fd());
    if (!socket) continue;
    const pid_t process = caller_of(socket.get()).value_or(ucred{}).pid;
    auto qemus = domains_.vms_by_qemu().value_or(std::map<pid_t, Domains::Name>());
    if (!qemus.contains(process) || callers_.load().count(process) >= kMostCallsOfOne) {
      close_promptly(std::move(socket));
      continue;
    }
    callers_.with([&](auto& all) { all.insert(process); });
    threads_.spawn([this, process, vm = qemus[process].vm, call = std::move(socket)]() mutable {
      if (Result<> served = serve(call, vm, process); !served) {
        log::warn("no key for a move", {{"vm", vm}, {"error", served.error().message}});
        std::ignore = send(call, KeyMessage{kError, served.error().message});
      }
      close_promptly(std::move(call));
      callers_.with([&](auto& all) { all.erase(all.find(process)); });
    });
  }
}

Result<> MoveKeys::serve(const Fd& socket, const std::string& vm, pid_t process) {
  const KeyMessage request = PF_TRY(await_message(socket));
  if (request.kind == kChoose) {
    return send(socket,
                KeyMessage{kChoose, PF_TRY(first_listening(request.text, host_.config.link))});
  }
  PF_TRY(validate_vm_name(vm));
  const std::optional<Domains::Qemu> qemu = PF_TRY(domains_.qemu_of(vm, process));
  if (!qemu || qemu->pid != process) return fail("process {} is not the QEMU of {}", process, vm);
  const Uuid domain = PF_TRY(domains_.uuid_of(*qemu));
  if (request.kind == kAwait) return serve_destination(socket, {domain, request.is_for_stream});
  if (request.kind != kAsk) return fail("QEMU's first message asks for no key");

  const wire::Hello offer{.vm = std::string_view(vm),
                          .domain = domain,
                          .move_key = draw_random<wire::MoveKey>(),
                          .key_is_for_stream = request.is_for_stream};
  KeyMessage message = message_with(offer.move_key);
  const std::string address = printable(request.text);
  message.lacks_postcopy = PF_TRY(give_key_to_destination(host_, offer, address)).lacks_postcopy;
  takers_.with([&](auto& all) { all.insert(address); });
  return send(socket, message);
}

// It lasts until a key has come or QEMU hangs up. A source without pageferry brings none.
Result<> MoveKeys::serve_destination(const Fd& socket, const Use& use) {
  const EventFd bell = PF_TRY(EventFd::open());
  // Calls `act(Waiter&)`, unless a later call for that use has taken this one's place.
  auto with_own = [&](auto act) {
    waiters_.with([&](std::map<Use, Waiter>& all) {
      auto own = all.find(use);
      if (own != all.end() && own->second.bell == &bell) act(all, own->second);
    });
  };
  waiters_.with([&](auto& all) { all[use] = {.bell = &bell}; });
  pollfd events[] = {{stop_.fd(), POLLIN}, {socket.get(), POLLRDHUP}, {bell.fd(), POLLIN}};
  while (std::ranges::all_of(events, [](const pollfd& one) { return one.revents == 0; }))
    wait_for(events);
  bell.clear();

  std::optional<wire::MoveKey> key;
  with_own([&](auto&, const Waiter& own) { key = own.key; });
  if (key) {
    const Result<wire::Prospect> taken = pass_on(socket, *key);
    with_own([&](auto&, Waiter& own) { own.taken = taken; });
    bell.wait(now() + kPatienceForMessage, {stop_.fd(), POLLIN});
  }
  with_own([&](auto& all, const Waiter&) { all.erase(use); });
  return {};
}

Result<wire::Prospect> MoveKeys::pass_on(const Fd& socket, const wire::MoveKey& key) {
  PF_TRY(send(socket, message_with(key)));
  const KeyMessage reply = PF_TRY(await_message(socket));
  if (reply.kind != kReady) return fail("its QEMU cannot use a key: {}", printable(reply.text));
  return wire::Prospect{.lacks_postcopy = reply.lacks_postcopy};
}

Result<KeyMessage> MoveKeys::await_message(const Fd& socket) {
  for (const Instant deadline = now() + kPatienceForMessage; now() < deadline;) {
    pollfd events[] = {{stop_.fd(), POLLIN}, {socket.get(), POLLIN}};
    wait_for(events, deadline);
    if (events[0].revents != 0) return fail("the agent is stopping");
    const Impatience impatience;  // QEMU may have passed descriptors, which the kernel closes here.
    if (std::optional<KeyMessage> message = PF_TRY(vmm::receive_key_message(socket)))
      return *message;
  }
  return fail("QEMU has said nothing for {}", format_duration(kPatienceForMessage));
}

std::optional<wire::Frame> MoveKeys::answer(const wire::Hello& hello) {
  auto reject = [](bool for_good, std::string_view why) { return wire::Reject{for_good, why}; };
  return waiters_.with([&](std::map<Use, Waiter>& all) -> std::optional<wire::Frame> {
    auto found = all.find({hello.domain, hello.key_is_for_stream});
    if (found == all.end()) {
      return reject(false,
                    "no QEMU there awaits a key for the domain; that host has to be adopted, and "
                    "its pageferry-libvirt up to date");
    }
    Waiter& waiter = found->second;
    if (!waiter.key) {
      waiter.key = hello.move_key;
      waiter.bell->ring();
    }
    if (waiter.key != hello.move_key) return reject(true, "the domain's QEMU has another key");
    if (!waiter.taken) return std::nullopt;
    waiter.bell->ring();
    if (!*waiter.taken) return reject(true, waiter.taken->error().message);
    return **waiter.taken;
  });
}

}  // namespace pageferry
