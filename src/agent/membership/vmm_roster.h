#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "pageferry/v1/agent.pb.h"

namespace pageferry {

// Remembers across a restart of the agent which VMMs were attached. A host looks empty until they
// have attached again, and a planner that believed that would let it reboot.
class VmmRoster {
 public:
  explicit VmmRoster(std::filesystem::path file) : file_(std::move(file)) {}

  // The pid of a VMM that was noted, still lives, and is not among `attached`; or 0.
  int absentee(std::span<const v1::Vm> attached) const;
  void note(std::span<const v1::Vm> attached);

 private:
  const std::filesystem::path file_;
  std::string noted_pids_ = "none yet";
};

}  // namespace pageferry
