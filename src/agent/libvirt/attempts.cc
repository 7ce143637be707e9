#include "agent/libvirt/attempts.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

#include "agent/host/records/state_file.h"
#include "agent/host/resources/host_facts.h"
#include "agent/observing/status.h"
#include "daemon/log.h"
#include "daemon/printable.h"
#include "os/wall_clock.h"

namespace pageferry {
namespace {

using Stage = vmm::Attempt::Stage;
using Migrations = std::vector<v1::Migration>;

constexpr Duration kBetweenSaves = 100ms;
constexpr Duration kBetweenTries = 5s;
constexpr std::string_view kUnknownPeer = "another host";

v1::Outcome outcome_of(Stage stage) {
  if (stage < Stage::kMoved) return v1::OUTCOME_UNSPECIFIED;
  if (stage == Stage::kMoved) return v1::OUTCOME_COMPLETED;
  if (stage == Stage::kCancelled || stage == Stage::kShutDown) return v1::OUTCOME_CANCELLED;
  return stage == Stage::kFailed ? v1::OUTCOME_FAILED : v1::OUTCOME_UNKNOWN;
}

v1::Phase phase_of(Stage stage) {
  if (stage == Stage::kCopying) return v1::PHASE_PRECOPY;
  if (stage == Stage::kSent) return v1::PHASE_HANDOVER;
  return stage == Stage::kPostcopy ? v1::PHASE_POSTCOPY : v1::PHASE_ENDED;
}

v1::Migration describe(const vmm::Attempt& attempt) {
  v1::Migration migration;
  migration.set_id(to_string(MigrationId{attempt.id}));
  migration.set_role(v1::ROLE_SOURCE);
  migration.set_managed(true);
  migration.set_peer(attempt.destination.empty() ? std::string(kUnknownPeer) : attempt.destination);
  migration.set_mover(attempt.is_qemus ? v1::MOVER_QEMU : v1::MOVER_NONE);
  migration.set_mover_reason(printable(attempt.obstacle));
  migration.set_phase(phase_of(attempt.stage));
  migration.set_outcome(outcome_of(attempt.stage));
  migration.set_reason(attempt.error);
  migration.set_shut_down(attempt.stage == Stage::kShutDown);
  if (attempt.stage == Stage::kSent)
    migration.set_waiting_for("libvirt to end this copy, or to run it again");
  migration.set_progress(attempt.stage == Stage::kMoved ? 1 : 0);
  migration.set_progress_is_unknown(attempt.is_qemus && attempt.stage != Stage::kMoved);
  // The times are only the QEMU's word.
  int64_t started = std::clamp<int64_t>(attempt.started_unix_ms, 0, unix_ms());
  migration.set_started_unix_ms(started);
  int64_t ended = std::clamp(attempt.ended_unix_ms, started, std::max(started, unix_ms()));
  migration.set_total_s(seconds_between(started, ended));
  return printable(std::move(migration));
}

void reopen_to_ask_destination(v1::Migration& attempt) {
  if (attempt.outcome() != v1::OUTCOME_COMPLETED || !attempt.used_qemus_postcopy()) return;
  attempt.set_phase(v1::PHASE_POSTCOPY);
  attempt.clear_outcome();
  attempt.set_waiting_for("the destination's libvirtd to finish the move");
}

bool has_ended_postcopy(const v1::Migration& attempt) {
  return attempt.used_qemus_postcopy() && attempt.progress() == 1;
}

// A time by the monotonic clock holds only for that.
std::string this_boot() { return read_boot_id("/proc/sys/kernel/random/boot_id"); }

void make_room(Migrations& all, const std::string& vm) {
  if (std::cmp_greater_equal(std::ranges::count(all, vm, &v1::Migration::vm),
                             Attempts::kMostOfOneVm))
    all.erase(std::ranges::find(all, vm, &v1::Migration::vm));
  if (all.size() >= Attempts::kMost) all.erase(all.begin());
}

}  // namespace

Attempts::Attempts(std::filesystem::path file) : file_(std::move(file)) {
  if (v1::ListMigrationsResponse kept; state_file::read(file_, kept)) {
    const std::string boot = this_boot();
    for (v1::Migration& one : *kept.mutable_migrations()) {
      if (boot.empty() || one.boot_id() != boot) one.clear_started_steady_ms();
      one.clear_boot_id();
    }
    all_.store({kept.migrations().begin(), kept.migrations().end()});
  }
  saving_ = std::jthread([this](const std::stop_token& stop) { keep_saving(stop); });
}

Attempts::~Attempts() {
  saving_.request_stop();
  bell_.ring();
}

void Attempts::note(const vmm::Facts& facts, uint64_t memory_bytes) {
  std::vector<std::string> ids;
  for (vmm::Attempt attempt : facts.attempts) {
    // Only at the end of a postcopy does QEMU hear from the destination.
    auto is_confirmed = [&, id = to_string(MigrationId{attempt.id})](const v1::Migration& one) {
      return one.id() == id && one.vm() == facts.vm &&
             (one.phase() == v1::PHASE_POSTCOPY || one.outcome() == v1::OUTCOME_COMPLETED);
    };
    // A short postcopy may have come and gone between two packets.
    auto was_copying = [&, id = to_string(MigrationId{attempt.id})](const v1::Migration& one) {
      return one.id() == id && one.vm() == facts.vm && one.phase() == v1::PHASE_PRECOPY;
    };
    const bool is_moved = attempt.stage == vmm::Attempt::Stage::kMoved;
    const bool used_postcopy = attempt.stage == vmm::Attempt::Stage::kPostcopy ||
                               (is_moved && std::ranges::any_of(all(), was_copying));
    if (is_moved && std::ranges::none_of(all(), is_confirmed))
      attempt.stage = vmm::Attempt::Stage::kSent;
    v1::Migration migration = describe(attempt);
    migration.set_used_qemus_postcopy(used_postcopy);
    migration.set_vm(facts.vm);
    migration.set_memory_bytes(memory_bytes);
    ids.push_back(migration.id());
    note(migration);
  }
  close([&](const v1::Migration& one) {
    return one.vm() == facts.vm && std::ranges::count(ids, one.id()) == 0;
  });
}

void Attempts::note(const v1::Migration& attempt) {
  bool is_news = all_.with([&](Migrations& all) {
    auto known = std::ranges::find_if(all, [&](const v1::Migration& one) {
      return one.id() == attempt.id() && one.vm() == attempt.vm();
    });
    if (known == all.end()) {
      make_room(all, attempt.vm());
      const int64_t age_ms = std::max<int64_t>(0, unix_ms() - attempt.started_unix_ms());
      all.emplace_back(attempt).set_started_steady_ms(now().time_since_epoch() / 1ms - age_ms);
      return true;
    }
    v1::Migration news = attempt;
    news.set_memory_bytes(known->memory_bytes());
    news.set_started_steady_ms(known->started_steady_ms());
    if (known->used_qemus_postcopy()) news.set_used_qemus_postcopy(true);
    news.set_destination_has_agent(known->destination_has_agent());
    if (has_ended_postcopy(*known)) return false;  // Only note_answer() changes it now.
    reopen_to_ask_destination(news);
    if (google::protobuf::util::MessageDifferencer::Equals(*known, news)) return false;
    *known = std::move(news);
    return true;
  });
  if (!is_news) return;
  is_saved_ = false;
  bell_.ring();
}

void Attempts::note_arrival(const std::string& vm) {
  close([&](const v1::Migration& one) { return one.vm() == vm; }, /*has_arrived=*/true);
}

bool Attempts::awaits_destination(const v1::Migration& attempt) {
  return attempt.phase() != v1::PHASE_ENDED && has_ended_postcopy(attempt);
}

void Attempts::note_answer(const v1::Migration& attempt, const std::string& objection) {
  all_.with([&](Migrations& all) {
    for (v1::Migration& one : all) {
      if (one.id() != attempt.id() || one.vm() != attempt.vm()) continue;
      one.set_phase(v1::PHASE_ENDED);
      one.set_outcome(objection.empty() ? v1::OUTCOME_COMPLETED : v1::OUTCOME_UNKNOWN);
      one.set_reason(objection);
      one.clear_waiting_for();
    }
  });
  is_saved_ = false;
  bell_.ring();
}

bool Attempts::has_address(const v1::Migration& attempt) { return attempt.peer() != kUnknownPeer; }

bool Attempts::may_lack_agent(const v1::Migration& attempt) {
  return attempt.phase() != v1::PHASE_ENDED && attempt.mover() == v1::MOVER_QEMU &&
         has_address(attempt) && !attempt.destination_has_agent();
}

void Attempts::note_agent_at_destination(const v1::Migration& attempt) {
  all_.with([&](Migrations& all) {
    for (v1::Migration& one : all) {
      if (one.id() == attempt.id() && one.vm() == attempt.vm()) one.set_destination_has_agent(true);
    }
  });
  is_saved_ = false;
  bell_.ring();
}

void Attempts::close_all_but(std::span<const v1::Vm> domains, int64_t listed_unix_ms) {
  close([&](const v1::Migration& one) {
    return one.started_unix_ms() < listed_unix_ms &&
           std::ranges::count(domains, one.vm(), &v1::Vm::name) == 0;
  });
}

void Attempts::close(const std::function<bool(const v1::Migration&)>& is_meant, bool has_arrived) {
  all_.with([&](Migrations& all) {
    for (v1::Migration& one : all) {
      if (one.phase() == v1::PHASE_ENDED || awaits_destination(one) || !is_meant(one)) continue;
      one.set_phase(v1::PHASE_ENDED);
      one.set_outcome(has_arrived ? v1::OUTCOME_COMPLETED : v1::OUTCOME_UNKNOWN);
      if (has_arrived) {
        one.set_progress(1);
        one.clear_progress_is_unknown();
        one.set_total_s(seconds_between(one.started_unix_ms(), unix_ms()));
      } else {
        one.set_reason("its QEMU has gone, and no agent has heard that the domain has arrived");
      }
      one.clear_waiting_for();
      reopen_to_ask_destination(one);
      is_saved_ = false;
      bell_.ring();
    }
  });
}

void Attempts::keep_saving(const std::stop_token& stop) {
  const std::string boot = this_boot();
  for (bool is_last = false; !is_last;) {
    bell_.wait(is_saved_ ? kNever : now() + kBetweenTries);
    is_last = stop.stop_requested();
    if (is_saved_.exchange(true)) continue;
    v1::ListMigrationsResponse kept;
    for (v1::Migration& attempt : all())
      (*kept.add_migrations() = std::move(attempt)).set_boot_id(boot);
    if (Result<> saved = state_file::write(file_, kept); !saved) {
      log::warn("cannot save the record of libvirt's moves", {{"error", saved.error().message}});
      is_saved_ = false;
    }
    if (!is_last) std::this_thread::sleep_for(kBetweenSaves);
  }
}

}  // namespace pageferry
