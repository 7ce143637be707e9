#pragma once

#include <future>
#include <thread>

#include "agent/host/host.h"
#include "agent/migration/connection.h"
#include "core/handover/ledger.h"

// How a source reaches the destination of `record`. Lanes and dry runs go the same way.
namespace pageferry {

// Waits for `ask`, which calls the resolver and refers to nothing outside itself. Guests may be
// waiting for the next agent, so one that stops leaves that behind, and this fails.
template <typename T>
Result<T> ask_resolver(const Host& host, std::function<Result<T>()> ask) {
  std::packaged_task task(std::move(ask));
  std::future<Result<T>> answer = task.get_future();
  std::thread(std::move(task)).detach();
  while (answer.wait_for(10ms) != std::future_status::ready) {
    if (host.is_stopping) return fail("the agent is stopping");
  }
  return answer.get();
}

// These may wait for the resolver.
Result<Endpoint> locate(const Host& host, const std::string& name, uint16_t port);
Result<Endpoint> locate_destination(const Host& host, const Record& record, Channel channel);

// Begins to connect, and leaves the handshake to the caller.
Result<Connection> dial_destination(const Host& host, const Record& record, Channel channel,
                                    const Endpoint& endpoint, Acquaintance knows = {});

}  // namespace pageferry
