#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "pageferry/v1/agent.pb.h"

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
  bool is_up = true;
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
  std::vector<std::string> follow;  // Instances whose moves off it may have ended.
};

struct NovaErrands {
  uint64_t term = 0;
  bool lists_services = false;
  std::map<std::string, NovaErrand> hosts;  // By our name.
};

// Nova has done all that it does for a move.
struct NovaEnding {
  v1::Outcome outcome = v1::OUTCOME_COMPLETED;  // Cancelled if the instance has been deleted.
  std::string reason;
  bool is_in_error = false;
};

struct NovaHost {
  NovaService service;
  std::vector<NovaInstance> instances;
};

struct NovaAnswers {
  uint64_t term = 0;
  std::optional<Result<NovaServices>> services;
  std::map<std::string, Result<NovaHost>> hosts;  // After their errands, by our name.
  std::map<std::string, NovaEnding> endings;      // By instance.
};

// What a planner knows of one host from Nova.
struct NovaRecord {
  struct Move {
    std::string domain;
    std::optional<Instant> asked;  // Unless somebody else has.
  };

  std::string name;
  NovaService service;
  std::optional<std::vector<NovaInstance>> instances;  // Only as seen while it was disabled.
  std::map<std::string, Move> moves;                   // By instance.
  std::string trouble;                                 // With its latest errand.
};

}  // namespace pageferry::fleet
