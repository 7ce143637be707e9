#pragma once

#include <mutex>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "os/fd.h"
#include "os/wait.h"

namespace pageferry::guest {

// The guest's two streams of lines: commands in, events out.
class Console {
 public:
  struct Streams {
    Fd input;
    Fd output;
  };

  // Standard input and output, or a connection to the unix socket at `path` if there is one.
  static Result<Streams> open(const std::string& path);

  explicit Console(Streams streams) : streams_(std::move(streams)) {}

  // Sends one event, stamped with the time. Any thread may call it.
  void send(std::string_view event, nlohmann::json fields = nlohmann::json::object());

  // Waits for the next line. It is empty at the end of the input, and once `stop` has rung.
  std::optional<std::string> read_line(const EventFd& stop);

  int input_fd() const { return streams_.input.get(); }

 private:
  const Streams streams_;
  std::mutex output_mutex_;
  std::string unread_;
};

}  // namespace pageferry::guest
