#include "agent/libvirt/libvirtd.h"

#include <arpa/inet.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cstring>
#include <pugixml.hpp>
#include <string>

#include "os/wait.h"

namespace pageferry {
namespace {

// It answers in a millisecond, unless it is stopped or has the domain locked.
constexpr Duration kPatience = 5s;
constexpr Duration kPatienceForState = 1s;
constexpr Duration kMoment = 100ms;
constexpr Duration kBetweenLooksIfMoot = 2ms;
// Of a reply. The longest that we expect has a domain's XML.
constexpr uint32_t kMaxReplyBytes = kMiB;

// From libvirt's remote_protocol.x, whose numbers never change.
constexpr uint32_t kProgram = 0x20008086;
constexpr uint32_t kProgramVersion = 1;
constexpr uint32_t kReadOnly = 1;
constexpr uint32_t kPolkit = 2;
constexpr uint32_t kRunning = 1;
constexpr uint32_t kInPostcopy = 10;
constexpr uint32_t kInFailedPostcopy = 11;
constexpr uint32_t kPaused = 3;
constexpr uint32_t kForNoKnownReason = 0;
constexpr uint32_t kForMigration = 2;
constexpr uint32_t kForStartingUp = 11;
constexpr uint32_t kForPostcopy = 12;
constexpr uint32_t kForFailedPostcopy = 13;
constexpr uint32_t kShuttingDown = 4;
constexpr uint32_t kShutOff = 5;
constexpr uint32_t kNoJob = 0;
constexpr uint32_t kStoppedEvent = 5;
constexpr uint32_t kAsMigrated = 3;
constexpr uint32_t kNoDomainError = 42;
constexpr uint32_t kUnsupportedError = 84;
constexpr uint32_t kJobCompletedEvents = 21;
enum class Procedure : uint16_t {
  kOpen = 1,
  kGetXml = 14,
  kGetMaxMemory = 17,
  kLookUpByName = 23,
  kListAuth = 66,
  kAuthPolkit = 70,
  kRegisterForEvents = 105,
  kLifecycleEvent = 107,
  kGetJobInfo = 163,
  kGetState = 212,
  kRegisterForEventsOfAKind = 316,
  kJobCompletedEvent = 363
};

// A message begins with its length, program, version, procedure, type, serial and status.
constexpr size_t kWordBytes = 4;
constexpr size_t kHeaderBytes = 7 * kWordBytes;

// These two write XDR.
std::string word(uint32_t value) {
  value = htonl(value);
  return {reinterpret_cast<const char*>(&value), kWordBytes};
}

std::string text(std::string_view value) {
  return word(value.size()) + std::string(value) + std::string(-value.size() % kWordBytes, '\0');
}

// As fail_errno(), but with kPending if libvirtd is away, and kNotFound if it has no socket.
std::unexpected<Error> fail_call(std::string_view step) {
  bool is_away = errno == ECONNREFUSED || errno == ECONNRESET || errno == EPIPE || errno == EAGAIN;
  bool is_missing = errno == ENOENT;
  std::unexpected<Error> failure = fail_errno("{}", step);
  if (is_away) failure.error().kind = Error::Kind::kPending;
  if (is_missing) failure.error().kind = Error::Kind::kNotFound;
  return failure;
}

uint32_t first_word_of(std::string_view data) {
  uint32_t value = 0;
  for (uint8_t byte : data.substr(0, kWordBytes)) value = value << 8 | byte;
  return value;
}

class Client {
 public:
  Client(Fd socket, Instant deadline, std::function<bool()> is_moot = {})
      : socket_(std::move(socket)), deadline_(deadline), is_moot_(std::move(is_moot)) {}

  static Result<Client> connect(const std::filesystem::path& path, Duration patience,
                                std::function<bool()> is_moot = {}) {
    sockaddr_un address{.sun_family = AF_UNIX};
    if (path.native().size() >= sizeof address.sun_path) return fail("its path is too long");
    path.native().copy(address.sun_path, path.native().size());
    Fd socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
    if (!socket ||
        ::connect(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
      return fail_call("connecting");
    }
    Client client(std::move(socket), now() + patience, std::move(is_moot));
    if (PF_TRY(client.call(Procedure::kListAuth)) == word(1) + word(kPolkit)) {
      PF_TRY(client.call(Procedure::kAuthPolkit));
    }
    PF_TRY(client.call(Procedure::kOpen, word(1) + text("qemu:///system") + word(kReadOnly)));
    return client;
  }

  // Returns the body of the reply.
  Result<std::string> call(Procedure procedure, const std::string& body = "") {
    std::string message = word(kHeaderBytes + body.size()) + word(kProgram) +
                          word(kProgramVersion) + word(std::to_underlying(procedure)) + word(0) +
                          word(serial_++) + word(0) + body;
    if (::send(socket_.get(), message.data(), message.size(), MSG_NOSIGNAL) !=
        std::ssize(message)) {
      return fail_call("sending");
    }
    return receive(procedure);
  }

  // Returns the body of the next message, which has to be of that procedure or of `other`.
  Result<std::string> receive(Procedure procedure, std::optional<Procedure> other = {}) {
    std::string header = PF_TRY(read(kHeaderBytes));
    uint32_t bytes = first_word_of(header);
    const uint32_t number = first_word_of(header.substr(3 * kWordBytes));
    has_had_other_ = other && number == std::to_underlying(*other);
    if (bytes < kHeaderBytes || bytes > kMaxReplyBytes ||
        (number != std::to_underlying(procedure) && !has_had_other_)) {
      return fail("its answer to call {} is malformed", std::to_underlying(procedure));
    }
    std::string body = PF_TRY(read(bytes - kHeaderBytes));
    if (header.ends_with(word(0))) return body;
    last_error_ = first_word_of(body);
    std::unexpected<Error> refusal =
        fail("it refused call {}; its log says why", std::to_underlying(procedure));
    if (procedure == Procedure::kGetJobInfo && last_error_ == kUnsupportedError)
      refusal.error().kind = Error::Kind::kRefused;
    return refusal;
  }

  bool has_had_other() const { return has_had_other_; }
  // libvirt's number for the error of the last call that it refused.
  uint32_t last_error() const { return last_error_; }

  Fd release() { return std::move(socket_); }

 private:
  Result<std::string> read(size_t bytes) {
    std::string data(bytes, '\0');
    for (size_t have = 0; have < bytes;) {
      pollfd readable[] = {{socket_.get(), POLLIN}};
      wait_for(readable, is_moot_ ? now() + kBetweenLooksIfMoot : deadline_);
      ssize_t got = ::recv(socket_.get(), data.data() + have, bytes - have, 0);
      if (got == 0) return fail(Error::Kind::kPending, "it hung up");
      if (got < 0 && errno != EAGAIN) return fail_call("receiving");
      if (got < 0 && now() >= deadline_) return fail(Error::Kind::kPending, "it does not answer");
      if (got < 0 && is_moot_ && is_moot_()) return fail("its answer is no longer needed");
      if (got > 0) have += got;
    }
    return data;
  }

  Fd socket_;
  uint32_t serial_ = 0;
  uint32_t last_error_ = 0;
  bool has_had_other_ = false;
  Instant deadline_;
  std::function<bool()> is_moot_;
};

Result<Uuid> look_up(const std::filesystem::path& socket, std::string_view domain,
                     Duration patience) {
  Client client = PF_TRY(Client::connect(socket, patience));
  std::string name = text(domain);
  std::string found = PF_TRY(client.call(Procedure::kLookUpByName, name));
  Uuid uuid;
  if (!found.starts_with(name) || found.size() < name.size() + uuid.size()) {
    return fail("its answer is not about that domain");
  }
  std::memcpy(uuid.data(), found.data() + name.size(), uuid.size());
  return uuid;
}

Result<std::string> get_state(const std::filesystem::path& socket, std::string_view domain,
                              Duration patience) {
  Client client = PF_TRY(Client::connect(socket, patience));
  std::string found = PF_TRY(client.call(Procedure::kLookUpByName, text(domain)));
  return client.call(Procedure::kGetState, found + word(0));
}

// A source that has lost track of a postcopy may call its dead copy running.
ownership::DomainState state_in(const Result<std::string>& reply) {
  using State = ownership::DomainState;
  if (!reply) return reply.error().kind == Error::Kind::kPending ? State::kAway : State::kRefused;
  auto is = [&](uint32_t state, uint32_t reason) { return *reply == word(state) + word(reason); };
  if (is(kPaused, kForMigration) || is(kPaused, kForNoKnownReason)) return State::kPausedForMove;
  if (is(kPaused, kForPostcopy) || is(kPaused, kForFailedPostcopy)) return State::kLeftInPostcopy;
  if (is(kPaused, kForStartingUp)) return State::kStarting;
  uint32_t state = first_word_of(*reply);
  if (is(kRunning, kInPostcopy) || is(kRunning, kInFailedPostcopy) || state < kRunning ||
      state == kShuttingDown || state == kShutOff)
    return State::kRefused;
  return state == kRunning ? State::kRunning : State::kPaused;
}

// libvirt writes all sizes in KiB.
std::vector<DomainMemory::Dimm> dimms_in(std::string_view reply) {
  std::string_view xml = reply.substr(std::min(reply.size(), kWordBytes));  // After its length.
  pugi::xml_document document;
  document.load_buffer(xml.data(), xml.size());
  std::vector<DomainMemory::Dimm> dimms;
  for (pugi::xml_node device : document.child("domain").child("devices").children("memory")) {
    if (device.attribute("model").value() != std::string_view("dimm")) continue;
    auto number_at = [&](const char* path) -> uint64_t {
      return device.first_element_by_path(path).text().as_ullong();
    };
    dimms.push_back({number_at("target/size") * kKiB, number_at("source/pagesize") * kKiB,
                     number_at("target/node")});
  }
  return dimms;
}

// It has the number of our subscription, the domain's name, UUID and number, and a list of figures.
Result<DomainStop> job_in(std::string_view event) {
  event.remove_prefix(std::min(event.size(), kWordBytes));
  DomainStop stop{.domain = std::string(
                      event.substr(std::min(event.size(), kWordBytes), first_word_of(event)))};
  const size_t name_bytes = text(stop.domain).size();
  if (event.size() < name_bytes + sizeof(Uuid)) return fail("its event is malformed");
  std::memcpy(stop.uuid.data(), &event[name_bytes], sizeof(Uuid));
  stop.figures = event.substr(name_bytes).contains(text("time_elapsed_net"))
                     ? DomainStop::Figures::kTheDestinationsToo
                     : DomainStop::Figures::kOnlyOurs;
  return stop;
}

}  // namespace

Result<Uuid> ask_for_uuid(const std::filesystem::path& socket, std::string_view domain) {
  Result<Uuid> uuid = look_up(socket, domain, kPatience);
  if (uuid) return uuid;
  return fail("asking libvirtd at {} for the domain's UUID: {}", socket.native(),
              uuid.error().message);
}

Result<Uuid> glance_at_uuid(const std::filesystem::path& socket, std::string_view domain) {
  return look_up(socket, domain, kMoment);
}

Result<bool> ask_if_known(const std::filesystem::path& socket, std::string_view domain) {
  Client client = PF_TRY(Client::connect(socket, kMoment));
  Result<std::string> found = client.call(Procedure::kLookUpByName, text(domain));
  if (found || client.last_error() == kNoDomainError) return found.has_value();
  return std::unexpected(found.error());
}

Result<> check_answers(const std::filesystem::path& socket) {
  Result<Client> client = Client::connect(socket, kPatience);
  if (client) return {};
  return fail("no domain can move on pageferry: calling libvirtd at {}: {}",
              socket.lexically_normal().native(), client.error().message);
}

ownership::DomainState ask_for_state(const std::filesystem::path& socket, std::string_view domain) {
  return state_in(get_state(socket, domain, kPatienceForState));
}

ownership::DomainState glance_at_state(const std::filesystem::path& socket,
                                       std::string_view domain) {
  return state_in(get_state(socket, domain, kMoment));
}

Result<Fd> ask_for_events(const std::filesystem::path& socket) {
  Client client = PF_TRY(Client::connect(socket, kPatienceForState));
  PF_TRY(client.call(Procedure::kRegisterForEventsOfAKind, word(kJobCompletedEvents) + word(0)));
  PF_TRY(client.call(Procedure::kRegisterForEvents));
  return client.release();
}

// It has the domain's name, UUID and number, then what has happened, and why.
Result<std::optional<DomainStop>> read_event(Fd& connection) {
  Client client(std::move(connection), now() + kPatienceForState);
  std::string event =
      PF_TRY(client.receive(Procedure::kLifecycleEvent, Procedure::kJobCompletedEvent));
  connection = client.release();
  if (client.has_had_other()) return PF_TRY(job_in(event));
  constexpr size_t kBytesAfterName = sizeof(Uuid) + 3 * kWordBytes;
  if (event.size() < kWordBytes + kBytesAfterName) return fail("its event is malformed");
  if (first_word_of(event.substr(event.size() - 2 * kWordBytes)) != kStoppedEvent)
    return std::nullopt;
  DomainStop stop{.domain = event.substr(kWordBytes, first_word_of(event)),
                  .has_migrated = event.ends_with(word(kAsMigrated))};
  std::memcpy(stop.uuid.data(), &event[event.size() - kBytesAfterName], sizeof(Uuid));
  return stop;
}

Result<bool> ask_if_in_job(const std::filesystem::path& socket, std::string_view domain,
                           const std::function<bool()>& is_moot) {
  Client client = PF_TRY(Client::connect(socket, kPatience, is_moot));
  std::string found = PF_TRY(client.call(Procedure::kLookUpByName, text(domain)));
  return !PF_TRY(client.call(Procedure::kGetJobInfo, found)).starts_with(word(kNoJob));
}

// The test is that of packaging/libvirt/move-domain.
Result<bool> ask_if_novas(const std::filesystem::path& socket, std::string_view domain) {
  Client client = PF_TRY(Client::connect(socket, kMoment));
  std::string found = PF_TRY(client.call(Procedure::kLookUpByName, text(domain)));
  return PF_TRY(client.call(Procedure::kGetXml, found + word(0)))
      .contains("=\"http://openstack.org/xmlns/libvirt/nova/");
}

Result<DomainMemory> ask_for_memory(const std::filesystem::path& socket, std::string_view domain) {
  Client client = PF_TRY(Client::connect(socket, kMoment));
  std::string found = PF_TRY(client.call(Procedure::kLookUpByName, text(domain)));
  std::string answer = PF_TRY(client.call(Procedure::kGetMaxMemory, found));
  uint64_t kib = 0;
  for (uint8_t byte : answer) kib = kib << 8 | byte;
  if (answer.size() != sizeof kib || kib == 0) return fail("its answer is not a size");
  return DomainMemory{kib * kKiB,
                      dimms_in(client.call(Procedure::kGetXml, found + word(0)).value_or(""))};
}

}  // namespace pageferry
