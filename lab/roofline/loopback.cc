#include "roofline/loopback.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <sys/socket.h>

#include <algorithm>
#include <future>
#include <vector>

#include "link/sockets.h"
#include "link/threads.h"
#include "roofline/cpu_time.h"

namespace pageferry::roofline {
namespace {

constexpr size_t kCallBytes = 256 * kKiB;
constexpr size_t kTotalBytes = 1 * kGiB;

// Repeats `call`, which is like send() or recv(), until all bytes have passed. Then it closes.
Result<double> cost_of(Fd socket, uint32_t core, const auto& call) {
  link::take_core(core);
  ::fcntl(socket.get(), F_SETFL, 0);
  std::vector<char> buffer(kCallBytes, 1);
  size_t left = kTotalBytes;
  double seconds = cpu_seconds_of([&] {
    while (left > 0) {
      ssize_t done = call(socket.get(), buffer.data(), std::min(left, kCallBytes), MSG_NOSIGNAL);
      if (done <= 0) return;
      left -= done;
    }
  });
  if (left > 0) return fail_errno("use loopback");
  return seconds / kTotalBytes;
}

Result<LoopbackLimits> try_once() {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  Fd listener = PF_TRY(link::listen_on(address));
  address.sin_port = htons(link::port_of(listener));
  Fd sender = PF_TRY(link::connect_to(address));
  ::fcntl(listener.get(), F_SETFL, 0);
  Fd receiver(::accept(listener.get(), nullptr, nullptr));
  if (!receiver) return fail_errno("accept over loopback");

  auto sent = std::async(std::launch::async, [&] { return cost_of(std::move(sender), 0, ::send); });
  auto got =
      std::async(std::launch::async, [&] { return cost_of(std::move(receiver), 1, ::recv); });
  double send = PF_TRY(sent.get());
  return LoopbackLimits{send, PF_TRY(got.get())};
}

}  // namespace

Result<LoopbackLimits> measure_loopback() {
  LoopbackLimits best = PF_TRY(try_once());
  for (int i = 1; i < kTries; ++i) {
    LoopbackLimits tried = PF_TRY(try_once());
    best = {std::min(best.send, tried.send), std::min(best.receive, tried.receive)};
  }
  return best;
}

}  // namespace pageferry::roofline
