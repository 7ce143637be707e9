#pragma once

#include <memory>
#include <nlohmann/json.hpp>
#include <string>

#include "base/units.h"
#include "os/fd.h"

namespace pageferry::qemu {

using Json = nlohmann::json;

// A QMP connection to QEMU, for one thread at a time. Calls wait for as long as QEMU takes, which
// may be for a page that has yet to arrive. The agent has the timeouts.
//
// QEMU keeps each event until it has been read, and a guest can cause any number. So a thread reads
// the socket all the time.
class Monitor {
 public:
  // Returns once QEMU has built its machine.
  static Result<Monitor> open(Fd socket);

  // Returns what the command returns. `fd` goes along with it, if it is given.
  Result<Json> execute(std::string_view command, Json arguments = Json::object(), int fd = -1);

  // Runs a command of the human monitor, for what QMP cannot tell.
  Result<std::string> human(std::string_view command_line);

  // Runs a command that starts one of QEMU's own migrations, and waits until that has completed.
  Result<> migrate(std::string_view command, Json arguments);

  // From when until when the latest of those waited for `migrate-continue`, if it did.
  std::pair<Instant, Instant> wait_before_switchover() const;

  // Whether a block job had ended, or a device had gone, by the time of the latest answer.
  bool has_seen_a_job_or_an_unplug() const;
  bool has_seen_an_unplug() const;
  // QEMU's name for the state of a guest that has powered off or panicked, or else null.
  const char* end_of_guest() const;

 private:
  class Inbox;

  explicit Monitor(std::shared_ptr<Inbox> inbox) : inbox_(std::move(inbox)) {}

  Result<> send(std::string_view text, int fd);

  std::shared_ptr<Inbox> inbox_;
};

}  // namespace pageferry::qemu
