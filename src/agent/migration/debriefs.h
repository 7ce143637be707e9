#pragma once

#include <condition_variable>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "agent/host/host.h"
#include "agent/migration/connection.h"
#include "agent/observing/slow_faults.h"
#include "base/mutex.h"
#include "core/handover/ledger.h"

namespace pageferry {

// Gives both hosts both halves of what was recorded of a migration.
//
// The source's last facts cannot reach a destination whose lanes have closed, and a trace is too
// large for the notes of a Status. So once a migration has ended, the source calls once more, and
// the two swap their facts and then their traces. Nothing rests on it: a failure is noted in the
// recording, and nobody tries again. Any thread may call any method.
class Debriefs {
 public:
  // What one side has to say of a migration that has ended.
  struct Half {
    Record record;
    std::string vm;
    uint16_t peer_version = 0;  // Of the wire protocol. 0 if the peer was never heard.
    v1::Recording recording;    // The disk may not have taken the last of it.
    SlowFaults slow_faults;
    uint64_t memory_bytes = 0;
  };

  // A debrief is pending for as long as its appointment lives.
  struct Appointment {
    const Record record;
    bool was_called = false;
    bool is_overdue = false;  // It no longer counts as pending, but a late call is still taken.
    std::unique_ptr<Connection> call;  // The source's, which may come before we are ready.
  };

  explicit Debriefs(Host& host) : host_(host) {}

  // For a migration that is about to run.
  [[nodiscard]] std::shared_ptr<Appointment> expect(const Record& record);
  bool is_pending(std::string_view id);

  // Takes a connection whose Hello asks for a debrief, or returns the frame that turns it away.
  std::optional<wire::Frame> adopt(Greeted& greeted);

  // Stores our half in the history, and then the peer's. The calling thread does the work, which
  // takes little more than a minute at worst, after the source's audit, for which a destination
  // waits up to an hour. It does nothing for a migration that has not ended, or whose debrief an
  // earlier agent has begun.
  void hold(Appointment& appointment, const Half& own);

  // Makes all calls of hold() give up soon, now and from now on.
  void stop();

 private:
  Result<> swap_halves(Appointment& appointment, const Half& own, v1::Recording& recording);
  Result<std::unique_ptr<Connection>> await_call(Appointment& appointment, const Half& own);
  bool is_called_within(Appointment& appointment, Duration patience, bool is_overdue);

  Host& host_;
  const EventFd stop_;  // It is never cleared.
  std::atomic<size_t> held_ = 0;

  CheckedMutex mutex_;  // It also guards what changes in an appointment.
  std::condition_variable called_;
  std::vector<std::weak_ptr<Appointment>> appointments_ PF_GUARDED_BY(mutex_);
  bool stopping_ PF_GUARDED_BY(mutex_) = false;
};

}  // namespace pageferry
