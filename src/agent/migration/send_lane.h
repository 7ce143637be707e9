#pragma once

#include <functional>

#include "agent/host/host.h"
#include "agent/migration/connection.h"
#include "agent/migration/differ.h"
#include "agent/migration/shared_core.h"
#include "agent/observing/notes.h"
#include "core/handover/source.h"
#include "core/link/reconnector.h"

namespace pageferry {

// The thread of one lane at the source. It keeps the lane connected, and does what the core says.
class SendLane {
 public:
  // What the lanes of a migration share.
  struct Context {
    const Host& host;
    SharedCore<Source>& core;
    const Ledger& ledger;  // Only its layout and fingerprints, which need no lock.
    const Record record;   // As it was at the start.
    const std::string& vm_name;
    Notes& notes;
    // Null once the migration has let go of the VM. By then there is no memory to send.
    Synchronized<Vm> vm;
    // Set once, before the core hears of it.
    std::vector<std::byte> state;
    Reconnector::Shared reconnector;
  };

  SendLane(Context& context, LaneId lane);

  // Returns when the core hangs up or is stopped.
  void run();

 private:
  void call();
  Result<> connect_and_serve();
  Result<Connection> connect();
  Result<> serve(Connection& connection);
  Result<> sleep(Connection& connection, Instant until);
  Result<> receive(Connection& connection);
  Result<> diff(Batch& batch);
  Result<Changes> diff(const Piece& piece);
  Result<> send(Connection& connection, const ChunkFrames& frames);
  Result<> send(Connection& connection, const wire::Frame& frame);
  Result<> check_reading() const;

  Context& context_;
  SharedCore<Source>& core_;
  const LaneId lane_;
  Reconnector reconnector_;
  Differ differ_;
  Vm vm_;
  bool used_mapping_ = false;  // For the batch at hand.
  std::optional<Endpoint> endpoint_;
};

}  // namespace pageferry
