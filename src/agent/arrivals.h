#pragma once

#include <deque>

#include "agent/door.h"
#include "agent/evidence/stores.h"
#include "agent/migration/acceptor.h"
#include "agent/move_keys.h"

namespace pageferry {

// Takes the calls of other hosts, and begins the migrations that bring VMs here. Only the
// Acceptor's thread uses it.
class Arrivals {
 public:
  Arrivals(Host& host, Roster& roster, Door& door, Attendance& attendance, Stores& stores,
           Debriefs& debriefs, MoveKeys& move_keys)
      : host_(host),
        roster_(roster),
        door_(door),
        attendance_(attendance),
        stores_(stores),
        debriefs_(debriefs),
        move_keys_(move_keys) {}

  // As Acceptor::Route.
  std::optional<wire::Frame> route(Greeted& greeted, ThreadGroup& helpers);

 private:
  struct Refusal {
    MigrationId id;
    std::string peer;
    Error why;
  };

  std::optional<wire::Frame> rejoin(Greeted& greeted, const PeerChain& chain);
  void hand_to(Migration& migration, Greeted greeted);
  void begin(Greeted greeted);
  std::optional<wire::Frame> answer_dry_run(const wire::Hello& hello, const std::string& peer);
  std::optional<wire::Frame> take_key(const wire::Hello& hello, const std::string& peer);
  Result<> check_room_for(std::string_view peer, const wire::Hello& hello);
  Result<> check_headroom_for(MigrationId id, const std::string& peer);
  Result<std::shared_ptr<Migration>> begin_incoming(const wire::Hello& hello,
                                                    std::string_view peer);

  Host& host_;
  Roster& roster_;
  Door& door_;
  Attendance& attendance_;
  Stores& stores_;
  Debriefs& debriefs_;
  MoveKeys& move_keys_;
  Domains domains_{host_.config.libvirt.run_dir};
  std::deque<Refusal> refusals_;  // The latest.
  // The migration that a helper is building. That takes time by the VM's size, and holds the door.
  Synchronized<std::optional<MigrationId>> beginning_;
};

}  // namespace pageferry
