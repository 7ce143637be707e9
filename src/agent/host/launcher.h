#pragma once

#include <filesystem>
#include <future>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/vm_spec.h"

namespace pageferry {

// A launcher that was started. Dropping this leaves the process alone; it is reaped all the same.
class Child {
 public:
  explicit Child(std::shared_future<std::optional<Error>> end) : end_(std::move(end)) {}

  // What went wrong, if it has exited with an error or was killed. An exit with status 0 is no
  // failure, because a launcher may leave the VMM to a daemon. It never blocks.
  std::optional<Error> failure() const;

 private:
  std::shared_future<std::optional<Error>> end_;
};

// Starts `command` as start_command() does. PAGEFERRY_VM, PAGEFERRY_SOURCE, PAGEFERRY_VMM_SOCKET
// and PAGEFERRY_REGIONS ("bytes:page_bytes,...") are added to its environment.
Result<Child> launch(std::span<const std::string> command, std::string_view vm,
                     std::string_view source, const std::filesystem::path& vmm_socket,
                     std::span<const RegionShape> regions);

}  // namespace pageferry
