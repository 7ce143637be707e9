#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "base/units.h"
#include "os/fd.h"

namespace pageferry::qemu {

using Json = nlohmann::json;

// A QMP connection to QEMU, for one thread at a time. Calls wait for as long as QEMU takes, which
// may be for a page that has yet to arrive. The agent has the timeouts.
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

  void close() { socket_ = Fd(); }

 private:
  explicit Monitor(Fd socket) : socket_(std::move(socket)) {}

  Result<> send(std::string_view text, int fd);
  Result<Json> receive();
  bool hears_within(Duration time) const;

  Fd socket_;
  std::string unread_;
  std::string migration_status_;  // From the latest event or query.
};

}  // namespace pageferry::qemu
