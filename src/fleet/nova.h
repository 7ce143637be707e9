#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

// What passes between a cell and OpenStack's Nova. The intent has only Nova's names for the hosts
// and the moves whose ends are awaited. Nova shows all else, so a new planner only has to look.
namespace pageferry::fleet {

// A nova-compute that is killed after the instance has moved leaves its migration open for good.
constexpr Duration kTimeForNovaToCleanUp = 2min;

// A host's nova-compute.
struct NovaService {
  enum class Status {
    kEnabled,
    kDisabledByUs,
    kDisabledForNow,  // By Nova itself, until libvirtd is back.
    kDisabledByOthers,
    kUnknown  // The database of its cell in Nova is down.
  };

  bool stays_disabled() const {
    return status == Status::kDisabledByUs || status == Status::kDisabledByOthers;
  }
  bool takes_instances() const { return status == Status::kEnabled && is_up; }

  std::string id;
  Status status = Status::kEnabled;
  bool is_up = true;      // Nova goes on saying so for a minute after the last heartbeat.
  std::string heartbeat;  // This text changes with each one, and with any other write.
};

// By Nova's name for their hosts.
using NovaServices = std::map<std::string, NovaService>;

struct NovaInstance {
  std::string id;
  std::string domain;  // libvirt's name for it.
  std::string status;  // As in "ACTIVE".
  bool has_task = false;
  bool is_powered = false;  // Nova takes its domain to be running or paused.
  // So no tenant can act on it. This is only found out where it matters.
  bool is_locked_by_admin = false;
  bool is_locked = false;
  bool is_locked_by_us = false;  // That lock goes with the grant, so it is not an administrator's.
};

// A migration of any type, from or to a host.
struct NovaMigration {
  NovaInstance instance;
  std::string status;  // As in "running".
  bool is_incoming = false;
  std::string updated_at = {};  // This text changes as the copy gets on.
};

enum class NovaChange { kDisable, kEnable, kMove, kLock, kUnlock };

// What is to be done for one host, in this order.
struct NovaErrand {
  std::string host;  // Nova's name for it.
  // Only a service that we have disabled is enabled again.
  std::optional<bool> disabled;
  std::vector<std::string> move;
  std::vector<std::string> follow;  // Instances whose moves off the host may have ended.
  // The host may refuse starts, so each instance that a refused start would harm is locked.
  // Otherwise the locks that we have set are taken off.
  bool locks = false;
};

// What a request for a reboot asks Nova just before it is granted.
struct NovaLastLook {
  std::string host;      // Nova's name for it.
  size_t instances = 0;  // How many the latest errand has found there.
};

struct NovaErrands {
  uint64_t term = 0;
  bool lists_services = false;
  std::map<std::string, NovaErrand> hosts;  // By our name.
};

// How a move has ended, by Nova's record.
struct NovaEnding {
  enum class Kind {
    kMoved,
    kFailed,     // Nova had chosen a destination.
    kNotBegun,   // Nova has found no destination, or has not taken the request.
    kCalledOff,  // The cell no longer wanted it when its turn to be asked for came.
    kDeleted
  };

  Kind kind = Kind::kMoved;
  std::string reason;
  bool is_in_error = false;
  bool is_cleaning_up = false;  // The instance has no task, but its migration is still open.
};

using NovaEndings = std::map<std::string, NovaEnding>;  // By instance.

// A host as Nova has it after an errand.
struct NovaHost {
  NovaService service;
  std::vector<NovaInstance> instances;
  std::vector<NovaMigration> migrations;  // Those that are not over, the latest first.
  bool was_changed = false;               // The errand has disabled or enabled the service.
};

struct NovaAnswers {
  uint64_t term = 0;
  std::optional<Result<NovaServices>> services;
  std::map<std::string, Result<NovaHost>> hosts;  // By our name.
  // For each of `hosts`, since an instance may move on while its last source still cleans up.
  std::map<std::string, NovaEndings> endings;
};

// What a planner knows of one host from Nova.
struct NovaRecord {
  struct Move {
    std::string domain;
    std::optional<Instant> asked;  // Unless somebody else has.
    Instant cleans_up_since = kNever;
  };
  // Whether nova-compute has run since the host booted.
  struct Pulse {
    std::string boot_id;
    std::optional<std::string> heartbeat;  // The latest that was read after that boot.
    int changes = 0;                       // Of that text, since the service was last down.
  };
  // An instance that holds the host up, and is not on its way off.
  struct Wait {
    Instant since;
    bool is_lasting = false;
    bool is_elsewhere = false;  // Its domain is on another host.
    bool is_obstacle = false;   // It is not expected to end by itself.
    std::string why;
  };
  // When a migration that is copying was last seen to get on.
  struct Progress {
    std::string updated_at;
    Instant at;
  };
  // What the latest request for a reboot needs of Nova.
  struct Question {
    uint64_t ticket = 0;
    uint64_t round = 0;
    Instant asked_at;
    bool is_open = false;  // No request has been told the answer.
  };
  struct LastLook {
    bool is_wanted = false;
    bool is_under_way = false;
    std::optional<Instant> ended;  // Unless a request has been told the answer.
    Result<std::vector<NovaInstance>> instances;
  };

  bool has_obstacle_in(const std::string& domain) const {
    return waits.contains(domain) && waits.at(domain).is_obstacle;
  }
  int64_t moves_getting_on() const {
    return std::ranges::count_if(moves, [&](auto& m) { return !has_obstacle_in(m.second.domain); });
  }

  std::string name;
  NovaService service;
  std::optional<NovaHost> while_disabled;  // The latest answer, if that showed it disabled.
  std::map<std::string, Move> moves;       // By instance.
  // The domains whose latest move Nova has not begun, and why.
  std::map<std::string, std::string> unplaced;
  std::map<std::string, Progress> progress;  // By instance.
  Pulse pulse;
  int64_t yielded_in = 0;  // The start of the latest rollout in which it has given a turn back.
  Instant yielded_at;
  Duration rest{};                     // For so long after that, no other host yields a turn to it.
  std::string trouble;                 // With its latest errand.
  std::map<std::string, Wait> waits;   // By domain.
  std::string obstacle;                // The reason of the first of those that is one.
  std::optional<NovaChange> changing;  // Nova has been asked for this, and has yet to answer.

  uint64_t answered = 0;  // The round of its latest errand that has come back.
  Instant answered_at;
  uint64_t drain_needs = 0;  // It counts as drained only by this round, or a later one.
  Question question;
  LastLook last_look;
  bool has_our_locks = false;  // By the latest answer.
};

}  // namespace pageferry::fleet
