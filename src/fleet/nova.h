#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

// What passes between a cell and OpenStack's Nova. None of it is in the intent: Nova itself shows
// which hosts we have disabled and which instances are moving, so a new planner only has to look.
namespace pageferry::fleet {

// A host's nova-compute.
struct NovaService {
  enum class Status {
    kEnabled,
    kDisabledByUs,
    kDisabledForNow,  // By Nova itself, until libvirtd is back.
    kDisabledByOthers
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
};

// What is to be done for one host, in this order.
struct NovaErrand {
  std::string host;  // Nova's name for it.
  // Only a service that we have disabled is enabled again.
  std::optional<bool> disabled;
  std::vector<std::string> move;
  std::vector<std::string> follow;  // Instances whose moves off the host may have ended.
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
    kFailed,    // Nova had chosen a destination.
    kNotBegun,  // Nova has found no destination, or has not taken the request.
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
  std::vector<std::string> arriving;  // Instances that Nova is moving to it.
  bool was_changed = false;           // The errand has disabled or enabled the service.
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

  std::string name;
  NovaService service;
  std::optional<NovaHost> while_disabled;  // The latest answer, if that showed it disabled.
  std::map<std::string, Move> moves;       // By instance.
  // The domains whose latest move Nova has not begun, and why.
  std::map<std::string, std::string> unplaced;
  Pulse pulse;
  int64_t yielded_in = 0;  // The start of the latest rollout in which it has given a turn back.
  std::string trouble;     // With its latest errand.
};

}  // namespace pageferry::fleet
