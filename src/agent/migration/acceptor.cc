#include "agent/migration/acceptor.h"

#include "agent/host/resources/headroom.h"
#include "daemon/log.h"

namespace pageferry {
namespace {

constexpr Duration kGreetingTime = 5s;
constexpr Duration kComplaintInterval = 1s;

// Lanes soon give up and call again. Shaking hands with the dead would leave us ever further behind
// the living.
bool has_hung_up(int socket) {
  pollfd event{.fd = socket, .events = POLLRDHUP};
  return ::poll(&event, 1, 0) > 0;
}

}  // namespace

Acceptor::Acceptor(const Host& host, Route route, Acquaintance knows,
                   std::vector<Listener> listeners)
    : host_(host),
      route_(std::move(route)),
      knows_(std::move(knows)),
      listeners_(std::move(listeners)),
      thread_([this] { run(); }) {}

Acceptor::~Acceptor() { stop_.ring(); }

void Acceptor::run() {
  make_punctual("reception", Precedence::kOrdinary);
  Watchdog::Member member(host_.watchdog, "the thread that accepts peers");
  for (std::vector<pollfd> events;; events.clear()) {
    Instant deadline = kNever;
    for (Caller& caller : callers_) {
      events.push_back(caller.connection->stream().poll_request());
      deadline = std::min(deadline, caller.hello ? now() + 5ms : caller.deadline);
    }
    for (const Listener& listener : listeners_) events.push_back({listener.fd(), POLLIN});
    events.push_back(member.poll_request());
    events.push_back({stop_.fd(), POLLIN});
    wait_for(events, deadline);
    if (events.back().revents != 0) return;

    auto event = events.begin();
    const Instant polled = now();
    callers_.remove_if([&](Caller& caller) {
      bool late = polled >= caller.deadline;
      if ((event++)->revents == 0 && !caller.hello) return late;
      if (attend(caller)) return true;
      // The time for which we keep a caller waiting is not held against it.
      if (caller.hello && helpers_.size() > 0) {
        caller.deadline = now() + kGreetingTime;
        return false;
      }
      caller.deadline += now() - polled;
      return late;
    });
    for (const Listener& listener : listeners_) {
      if ((event++)->revents != 0) accept(listener);
    }
    member.answer(*event);
  }
}

void Acceptor::accept(const Listener& listener) {
  // Few at a time, so that those who are here already get their turns before they are pushed out.
  for (size_t accepted = 0, seen = 0; accepted < 8 && seen < kMaxHandshakes; ++seen) {
    Result<Fd> socket = listener.accept();
    if (!socket) std::this_thread::sleep_for(10ms);
    if (!socket || !*socket) return;
    if (host_.tls && has_hung_up(socket->get())) continue;
    ++accepted;
    Result<Stream> stream = Stream::accept(*std::move(socket), host_.tls_context(), knows_);
    if (!stream) continue;

    while (callers_.size() >= max_strangers()) {
      auto has_spoken = [](Caller& c) { return c.connection->stream().bytes_received() > 0; };
      auto silent = std::ranges::find_if_not(callers_, has_spoken);
      bool is_old = std::distance(callers_.begin(), silent) < std::ssize(callers_) / 2;
      callers_.erase(is_old ? silent : callers_.begin());
    }
    callers_.push_back({std::make_unique<Connection>(*std::move(stream), host_.tls.has_value()),
                        now() + kGreetingTime});
  }
}

// Returns true when we are done with the caller.
bool Acceptor::attend(Caller& caller) {
  Stream& stream = caller.connection->stream();
  bool is_new = host_.tls && stream.bytes_received() == 0;
  if (is_new && has_hung_up(stream.poll_request().fd)) return true;
  Result<bool> done = advance(caller);
  if (!done && now() >= next_complaint_) {
    next_complaint_ = now() + kComplaintInterval;
    log::warn("turned a connection away",
              {{"from", stream.peer_address().to_string()}, {"error", done.error().message}});
  }
  return done.value_or(true);
}

Result<bool> Acceptor::advance(Caller& caller) {
  Stream& stream = caller.connection->stream();
  if (caller.answered) return stream.finish().value_or(true);
  if (!caller.authenticated && !PF_TRY(stream.handshake())) return false;
  caller.authenticated = true;

  if (!caller.hello) {
    const wire::Frame* frame = PF_TRY(caller.connection->receive());
    if (frame == nullptr) return false;
    const auto* hello = std::get_if<wire::Hello>(frame);
    if (hello == nullptr) return fail("the first frame is not a hello");
    caller.hello = *hello;
  } else if (PF_TRY(caller.connection->receive()) != nullptr) {
    return fail("a frame has followed its hello unasked");
  }

  Greeted greeted{std::move(caller.connection), *caller.hello};
  std::optional<wire::Frame> answer = route_(greeted, helpers_);
  caller.connection = std::move(greeted.connection);
  if (!answer) return !caller.connection;
  caller.hello.reset();
  caller.answered = true;
  PF_TRY(caller.connection->send(*answer));
  return stream.finish().value_or(true);
}

}  // namespace pageferry
