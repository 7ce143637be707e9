#include "agent/arrivals.h"

#include <algorithm>

#include "agent/boot_guard/whereabouts.h"
#include "agent/dry_run/inquiry.h"
#include "agent/host/resources/headroom.h"
#include "agent/libvirt/postcopy_end.h"
#include "core/ownership/attempts.h"
#include "core/ownership/routing.h"
#include "core/ownership/staleness.h"
#include "os/random.h"

namespace pageferry {
namespace {

// A refusal need only outlast the hellos that are on their way.
constexpr size_t kMaxRefusals = 64;
// Moves that could as well wait at their source leave so many seats to retries of paused VMs, and
// to hosts that have no move here yet.
constexpr size_t kKeptSeats = 4;

wire::Frame reject(bool for_good, std::string_view reason) {
  return wire::Reject{for_good, reason};
}

}  // namespace

std::optional<wire::Frame> Arrivals::route(Greeted& greeted, ThreadGroup& helpers) {
  const wire::Hello& hello = greeted.hello;
  // A caller may have put its hello off until after a reload.
  if (greeted.connection->stream().is_peer_revoked()) {
    return reject(true, "this host's certificate is revoked there");
  }
  if (auto chain = greeted.connection->stream().peer_chain(); chain && chain->is_out_of_date)
    return rejoin(greeted, *chain);
  if (hello.purpose == wire::Purpose::kDebrief) return debriefs_.adopt(greeted);
  std::string peer = greeted.connection->peer();
  // This is read before the roster, so that a migration is found in one or the other.
  const std::optional<MigrationId> beginning = beginning_.load();
  if (beginning == hello.id) return std::nullopt;
  if (hello.purpose == wire::Purpose::kMoveKey)
    return beginning ? std::nullopt : take_key(hello, peer);

  // A last word goes to the ledgers first, so that one which is being saved has it too.
  Migrations running = roster_.under_way();
  for (size_t i = 0; is_last_word(hello.purpose) && i < running.size(); ++i) {
    Record record = running[i]->record();
    if (record.id == hello.id && record.peer.view() == peer) running[i]->note_last_word();
  }
  const ownership::CallEvidence evidence = stores_.evidence_on_call(hello, peer, running);
  // This thread must never wait for the disk.
  if (std::optional<LastWord> word = last_word_in(hello, peer, evidence.saved)) {
    roster_.spawn(
        [this, word, id = to_string(hello.id), may_have_failed = hello.after.has_value()] {
          stores_.stop_awaiting_source(id, *word, may_have_failed);
        });
  }
  ownership::Verdict verdict = ownership::route(hello, peer, door_.takes_vms_from(peer), evidence);
  if (const auto* rejection = std::get_if<wire::Reject>(&verdict)) return *rejection;
  if (const auto* ending = std::get_if<wire::Status>(&verdict)) return *ending;
  if (const auto* join = std::get_if<JoinMigration>(&verdict)) {
    hand_to(*running[join->index], std::move(greeted));
    return std::nullopt;
  }
  const bool is_dry_run = std::holds_alternative<AnswerDryRun>(verdict);
  if (beginning && !(is_dry_run && whereabouts::is_question(hello))) return std::nullopt;
  if (is_dry_run) return answer_dry_run(hello, peer);

  return door_.hold([&](Door::State door) -> std::optional<wire::Frame> {
    if (Result<> open = door_.check_open_to(peer, hello, door); !open) {
      return reject(open.error().kind == Error::Kind::kRefused, open.error().message);
    }
    if (Result<> room = check_room_for(peer, hello); !room)
      return wire::Reject{false, std::string_view(room.error().message), wire::Refusal::kNoSeat};
    // A retry has the id of the last, whose refusal must not stand for it.
    if (Result<> room = hello.after ? check_headroom_for_migration(roster_.under_way().size())
                                    : check_headroom_for(hello.id, peer);
        !room) {
      return reject(true, room.error().message);
    }
    beginning_.store(hello.id);
    helpers.spawn([this, first = std::move(greeted)]() mutable { begin(std::move(first)); });
    return std::nullopt;
  });
}

// All that a certificate which is out of date is good for.
std::optional<wire::Frame> Arrivals::rejoin(Greeted& greeted, const PeerChain& chain) {
  const wire::Hello& hello = greeted.hello;
  if (hello.purpose == wire::Purpose::kLane && host_.acquaintances.knows(hello.id, chain)) {
    const std::string peer = greeted.connection->peer();
    Migrations running = roster_.under_way();
    ownership::Verdict verdict = ownership::route(hello, peer, door_.takes_vms_from(peer),
                                                  stores_.evidence_on_call(hello, peer, running));
    if (const auto* ending = std::get_if<wire::Status>(&verdict)) return *ending;
    if (const auto* join = std::get_if<JoinMigration>(&verdict)) {
      hand_to(*running[join->index], std::move(greeted));
      return std::nullopt;
    }
  }
  // Any other call may be for a VM that has nowhere else to go, and is worth making again.
  const bool is_first_attempt = hello.purpose == wire::Purpose::kLane && hello.may_begin &&
                                hello.attempt == AttemptId{} && !hello.after;
  return reject(is_first_attempt,
                "this host's certificate is out of date there; check both hosts' clocks, and renew "
                "it with `pageferry certs`");
}

void Arrivals::begin(Greeted greeted) {
  const std::string peer = greeted.connection->peer();
  auto migration = door_.hold([&](Door::State door) -> Result<std::shared_ptr<Migration>> {
    // It may have closed since.
    PF_TRY(door_.check_open_to(peer, greeted.hello, door));
    return begin_incoming(greeted.hello, peer);
  });
  if (migration) {
    hand_to(**migration, std::move(greeted));
  } else if (greeted.connection->send(reject(false, migration.error().message))) {
    // The source calls again, whether or not it hears why.
    std::ignore = greeted.connection->stream().finish();
  }
  beginning_.store(std::nullopt);
}

void Arrivals::hand_to(Migration& migration, Greeted greeted) {
  // The migration owns the connection, and refuses by itself until the disk has its ending.
  greeted.connection->on_refusal([this, &migration](wire::Status& refusal) {
    if (!migration.lacks_last_word()) return;
    const ownership::Move copy = to_move(migration.status());
    warn_of_later_run(copy, stores_.evidence_on(copy), refusal);
  });
  static_cast<Incoming&>(migration).adopt(std::move(greeted));
}

std::optional<wire::Frame> Arrivals::answer_dry_run(const wire::Hello& hello,
                                                    const std::string& peer) {
  const std::string vm(hello.vm.view());
  if (whereabouts::is_question(hello))
    return whereabouts::answer(host_, roster_, attendance_, domains_, hello, peer);
  if (auto answer = postcopy_end::answer(domains_, hello)) return answer;
  Result<wire::Prospect> known = prospect_for(host_, hello, peer);
  if (!known && known.error().kind == Error::Kind::kNotFound) return std::nullopt;
  if (!known) return reject(true, known.error().message);
  wire::Prospect prospect = *std::move(known);
  prospect.runs_vm = whereabouts::runs_here(host_, roster_, vm);
  Result<> welcome = door_.check_open_to(peer, hello, door_.state());
  if (welcome && hello.version < wire::kVersionOfSeats) welcome = check_room_for(peer, hello);
  if (welcome) welcome = check_headroom_for_migration(roster_.under_way().size());
  if (!welcome) prospect.obstacle = std::string_view(welcome.error().message);
  return prospect;
}

std::optional<wire::Frame> Arrivals::take_key(const wire::Hello& hello, const std::string& peer) {
  if (Result<> open = door_.check_open_to(peer, hello, door_.state()); !open)
    return reject(open.error().kind == Error::Kind::kRefused, open.error().message);
  return move_keys_.answer(hello);
}

Result<> Arrivals::check_room_for(std::string_view peer, const wire::Hello& hello) {
  PF_TRY(roster_.check_room(Role::kDestination));
  size_t all = 0, from_peer = 0;
  for (const Record& other : roster_.records()) {
    if (other.role != Role::kDestination) continue;
    ++all;
    from_peer += other.peer.view() == peer ? 1 : 0;
  }
  if (from_peer >= kMaxMigrationsFromPeer + (hello.after ? kKeptSeats / 2 : 0))
    return fail("{} migrations from {} are under way already; try again later", from_peer, peer);
  bool can_wait = hello.version >= wire::kVersionOfSeats && !hello.after && from_peer > 0;
  if (can_wait && all >= kMaxMigrations - kKeptSeats)
    return fail("{} migrations are under way already; try again later", all);
  return {};
}

// A refusal stands when the shortage has passed. The source may have given up while a lane's hello
// was on its way, and a migration that began only to fail would use up the waiting VMM.
Result<> Arrivals::check_headroom_for(MigrationId id, const std::string& peer) {
  for (const Refusal& refusal : refusals_) {
    if (refusal.id == id && refusal.peer == peer) return std::unexpected(refusal.why);
  }
  Result<> room = check_headroom_for_migration(roster_.under_way().size());
  if (room) return {};
  if (refusals_.size() == kMaxRefusals) refusals_.pop_front();
  refusals_.push_back({id, peer, room.error()});
  return room;
}

Result<std::shared_ptr<Migration>> Arrivals::begin_incoming(const wire::Hello& hello,
                                                            std::string_view peer) {
  Record record{.role = Role::kDestination,
                .id = hello.id,
                .attempt = {draw_random<uint64_t>() | 1},
                .peer = peer,
                .lend_pages = hello.lend_pages,
                .hole_bytes = hello.hole_bytes,
                .key = hello.key,
                .ticket = hello.ticket};
  auto file = PF_TRY(LedgerFile::create(hello.vm.view(), hello.shapes, record));
  file->ledger().marks().whole_hole_bytes = hello.whole_hole_bytes;
  file->ledger().note_never_ran(hello.never_ran);
  if (hello.after) follow_attempt(*hello.after, stores_.saved(hello.id), file->ledger());
  auto migration = std::make_shared<Incoming>(host_, std::move(file), std::string(hello.vm.view()),
                                              nullptr, Traits::parse(hello.traits));
  roster_.run(migration);
  return migration;
}

}  // namespace pageferry
