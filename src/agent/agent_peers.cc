// How the agent finds the migration that a peer's connection belongs to.

#include <fnmatch.h>

#include "agent/agent.h"
#include "agent/dry_run/inquiry.h"
#include "agent/host/headroom.h"
#include "os/random.h"

namespace pageferry {
namespace {

wire::Frame reject(bool for_good, std::string_view reason) {
  return wire::Reject{for_good, reason};
}

}  // namespace

std::optional<wire::Frame> Agent::route(Greeted& greeted) {
  const wire::Hello& hello = greeted.hello;
  std::string peer = greeted.connection->peer();
  auto hand_to = [&](Migration& migration) {
    static_cast<Incoming&>(migration).adopt(std::move(greeted));
    return std::nullopt;
  };

  Migrations running = under_way();
  std::vector<Record> records = records_of(running);
  std::optional<v1::Migration> past = host_.history->find(to_string(hello.id));
  Route route = route_hello(hello, peer, records, to_past(past));
  if (const auto* rejection = std::get_if<wire::Reject>(&route)) return *rejection;
  if (const auto* join = std::get_if<JoinMigration>(&route)) return hand_to(*running[join->index]);
  if (std::holds_alternative<TellEnding>(route)) return last_word(*past);
  if (std::holds_alternative<AnswerDryRun>(route)) return answer_dry_run(hello, peer);

  // Once set_closed() has returned, every migration that got in is listed.
  return door_.with([&](Door door) -> std::optional<wire::Frame> {
    if (Result<> open = check_open_to(peer, door); !open) {
      return reject(open.error().kind == Error::Kind::kRefused, open.error().message);
    }
    if (Result<> room = check_room_for(peer); !room) return reject(false, room.error().message);
    if (Result<> room = check_headroom_for_migration(under_way().size()); !room) {
      return reject(true, room.error().message);
    }
    Result<std::shared_ptr<Migration>> migration = begin_incoming(hello, peer);
    if (!migration) return reject(false, migration.error().message);
    return hand_to(**migration);
  });
}

wire::Prospect Agent::answer_dry_run(const wire::Hello& hello, const std::string& peer) {
  wire::Prospect prospect = prospect_for(host_, hello, peer);
  Result<> welcome = check_open_to(peer, door_.load());
  if (welcome) welcome = check_room_for(peer);
  if (welcome) welcome = check_headroom_for_migration(under_way().size());
  if (!welcome) prospect.obstacle = std::string_view(welcome.error().message);
  return prospect;
}

// An error of kind kRefused is final.
Result<> Agent::check_open_to(const std::string& peer, Door door) const {
  auto matches = [&](const std::string& pattern) {
    return ::fnmatch(pattern.c_str(), peer.c_str(), FNM_CASEFOLD) == 0;
  };
  if (std::ranges::none_of(host_.config.migration.sources, matches)) {
    return fail(Error::Kind::kRefused,
                "that host takes no VMs from {}; add it to migration.sources there", peer);
  }
  if (door == Door::kClosed) {
    return fail(Error::Kind::kRefused, "that host is being drained; uncordon it, or name another");
  }
  if (door == Door::kAwaitingPlanner) {
    return fail("that host has yet to hear from its planner whether it may take VMs");
  }
  return {};
}

Result<> Agent::check_room_for(std::string_view peer) {
  PF_TRY(check_room(Role::kDestination));
  size_t from_peer = std::ranges::count_if(under_way(), [&](const auto& migration) {
    Record other = migration->record();
    return other.role == Role::kDestination && other.peer.view() == peer;
  });
  if (from_peer >= kMaxMigrationsFromPeer) {
    return fail("{} migrations from {} are under way already; try again later", from_peer, peer);
  }
  return {};
}

Result<std::shared_ptr<Migration>> Agent::begin_incoming(const wire::Hello& hello,
                                                         std::string_view peer) {
  Record record{.role = Role::kDestination,
                .id = hello.id,
                .attempt = {draw_random<uint64_t>() | 1},
                .peer = peer,
                .lend_pages = hello.lend_pages,
                .hole_bytes = hello.hole_bytes};
  auto file = PF_TRY(LedgerFile::create(hello.vm.view(), hello.shapes, record));
  auto migration =
      std::make_shared<Incoming>(host_, std::move(file), std::string(hello.vm.view()), nullptr);
  run(migration);
  return migration;
}

}  // namespace pageferry
