#include "sim/host.h"

#include "sim/incoming.h"
#include "sim/outgoing.h"

namespace pageferry::sim {
namespace {

constexpr double kMostDrift = 50e-6;
constexpr Duration kHandshakeTime = 2s;

MigrationId id_of(const Guest& guest) { return {guest.number() + 1}; }

}  // namespace

Host::Agent::Agent(Host& host)
    : link(host.world_.plan.rate, Plan::kBulkBound),
      history(host.disk_.back()),
      threads(host.process_) {}

Host::Host(World& world, std::deque<Host>& hosts, std::deque<Guest>& guests)
    : world_(world),
      hosts_(hosts),
      guests_(guests),
      clock_{world.dice.spread(1s, 1000h), (2 * world.dice.fraction() - 1) * kMostDrift},
      process_{world.timeline, world.dice, world.plan.punctual} {
  agent_.emplace(*this);
}

bool Host::migrate(Vmm& vmm) {
  if (!is_whole()) return false;
  const Guest& guest = vmm.guest();
  LedgerFile file(guest.layout(), {.id = id_of(guest),
                                   .peer = std::string_view("destination"),
                                   .started = now(),
                                   .lend_pages = guest.plan().lend_pages,
                                   .fixed_passes = guest.plan().passes});
  vmm.begin(file, [](const Result<>&) {});
  agent_->migrations.push_back(std::make_unique<Outgoing>(*this, agent_->link, file, vmm));
  return true;
}

std::vector<Vmm*> Host::vmms_of(const Guest& guest) {
  std::vector<Vmm*> found;
  for (Vmm& vmm : vmms_) {
    if (&vmm.guest() == &guest) found.push_back(&vmm);
  }
  return found;
}

std::vector<Migration*> Host::migrations_of(const Guest& guest) const {
  std::vector<Migration*> found;
  if (!agent_) return found;
  for (const auto& migration : agent_->migrations) {
    if (&migration->guest() == &guest) found.push_back(migration.get());
  }
  return found;
}

bool Host::is_whole() const { return takes_orders() && agent_->unattached == 0; }

std::unique_ptr<Socket> Host::connect(size_t host, Channel channel) {
  Network::Ends ends = world_.network.connect(host, channel);
  Host& peer = hosts_[host];
  if (peer.destroyed_) world_.network.cut_off(host);
  if (peer.agent_) peer.agent_->threads.spawn(peer.greet(std::move(ends.destination)));
  return std::move(ends.source);
}

void Host::remember(const Summary& summary) {
  Summary& known = agent_->history[summary.record.id];
  if (known.record.stage == Stage::kCompleted) return;
  known = summary;
  if (!disk_full_) disk_.push_back(agent_->history);
}

void Host::remove_later(Migration& migration) {
  world_.timeline.after({}, [this, gone = &migration, kills = kills_] {
    if (kills != kills_) return;
    agent_->migrations.remove_if([&](const auto& other) { return other.get() == gone; });
  });
}

void Host::kill_agent(Mishap::Disk disk, Duration outage, Duration attach_time) {
  agent_.reset();
  process_.stopped_until = {};
  if (disk == Mishap::Disk::kOld) disk_.resize(world_.dice.between(1, disk_.size()));
  if (disk == Mishap::Disk::kEmpty) disk_.resize(1);
  disk_full_ = disk == Mishap::Disk::kFull;
  world_.timeline.after(outage, [=, this, kills = ++kills_] {
    if (kills == kills_ && !destroyed_) start_agent(attach_time);
  });
}

void Host::destroy() {
  destroyed_ = true;
  ++kills_;
  agent_.reset();
  for (Vmm& vmm : vmms_) vmm.exit();
}

void Host::start_agent(Duration attach_time) {
  world_.timeline.trace("an agent starts");
  agent_.emplace(*this);
  agent_->unattached = vmms_.size();
  for (Vmm& vmm : vmms_) agent_->threads.spawn(attach(vmm, world_.dice.up_to(attach_time)));
}

Coroutine<> Host::attach(Vmm& vmm, Duration delay) {
  co_await agent_->threads.sleep(delay);
  --agent_->unattached;
  if (!vmm.alive() || !vmm.ledger()) co_return;
  world_.timeline.trace("the VMM at the {} of VM {} attaches", name_of(vmm.role()),
                        vmm.guest().number());
  if (world_.stopwatch != nullptr) world_.stopwatch->start();
  if (vmm.role() == Role::kSource) {
    agent_->migrations.push_back(
        std::make_unique<Outgoing>(*this, agent_->link, *vmm.ledger(), vmm));
  } else {
    agent_->migrations.push_back(
        std::make_unique<Incoming>(*this, vmm.guest(), *vmm.ledger(), &vmm));
  }
  if (world_.stopwatch != nullptr) world_.stopwatch->stop(__FILE__, __LINE__);
}

Coroutine<> Host::greet(std::unique_ptr<Socket> socket) {
  Bell bell;
  socket->watch(bell);
  Instant deadline = world_.timeline.now() + kHandshakeTime;
  if (!socket->has_news()) co_await agent_->threads.wait(bell, deadline);
  if (!socket->read()) co_return;
  socket->send_handshake();
  co_await agent_->threads.wait(bell, deadline);
  const wire::Frame* frame = socket->read_frame();
  if (frame == nullptr) co_return;

  wire::Hello hello = std::get<wire::Hello>(*frame);
  if (std::optional<wire::Frame> answer = route(socket, hello)) socket->send(*answer);
}

std::optional<wire::Frame> Host::route(std::unique_ptr<Socket>& socket, const wire::Hello& hello) {
  auto is_meant = [&](AttemptId attempt) {
    return hello.attempt == AttemptId{} || hello.attempt == attempt;
  };
  auto hand_to = [&](Migration& migration) {
    static_cast<Incoming&>(migration).adopt(std::move(socket), hello);
    return std::nullopt;
  };
  Guest& guest = guests_[hello.id.value - 1];

  bool id_is_taken = false;
  for (Migration* migration : migrations_of(guest)) {
    if (is_meant(migration->record().attempt)) return hand_to(*migration);
    id_is_taken = true;
  }
  if (auto past = agent_->history.find(hello.id); past != agent_->history.end()) {
    const Record& record = past->second.record;
    if (is_meant(record.attempt) && has_ended(record.stage)) {
      return wire::Status{
          .stage = record.stage, .attempt = record.attempt, .reason = record.reason};
    }
    id_is_taken = true;
  }
  if (id_is_taken || !hello.may_begin) return wire::Reject{false, std::string_view("no record")};

  LedgerFile file(guest.layout(),
                  {.role = Role::kDestination,
                   .id = hello.id,
                   .attempt = {world_.dice.between(1, 999'999'999)},
                   .peer = std::string_view(fmt::format("source{}", guest.plan().from)),
                   .started = now(),
                   .lend_pages = hello.lend_pages});
  agent_->migrations.push_back(std::make_unique<Incoming>(*this, guest, file, nullptr));
  return hand_to(*agent_->migrations.back());
}

}  // namespace pageferry::sim
