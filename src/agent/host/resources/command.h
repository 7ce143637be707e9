#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "os/fd.h"

namespace pageferry {

// A command that an operator has configured, or a keeper.
struct Command {
  std::vector<std::string> words;
  const char* program = nullptr;  // If it is not the first word.
  // As "NAME=value". They are added to the agent's own environment.
  std::vector<std::string> variables;
  // Its stderr, which is /dev/null if this is null.
  const Fd* errors = nullptr;
  const Fd* input = nullptr;    // Likewise its stdin.
  bool keeps_our_cpus = false;  // The others may be set aside for guests.
  // If set, it gets the process's id while that can be no other's, before start_command() returns.
  std::function<void(pid_t)> on_start;
};

// Fails if the command is not empty, and its program cannot be found or may not be run.
Result<> check_program(const std::vector<std::string>& command);

// Gets nothing after an exit with status 0, and otherwise a phrase such as "exited with status 1".
using ExitHandler = std::move_only_function<void(std::optional<std::string> how)>;

// Starts the command so that it outlives the agent and takes nothing over from it: it has a session
// of its own, no descriptors of ours, default signals, normal scheduling and all CPUs. Returns once
// the program has been executed. Only then is `on_exit` called, on a thread that nothing waits for,
// so it must own all that it uses.
Result<> start_command(Command command, ExitHandler on_exit);

}  // namespace pageferry
