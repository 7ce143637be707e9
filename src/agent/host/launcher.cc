#include "agent/host/launcher.h"

#include "agent/host/command.h"
#include "base/units.h"

namespace pageferry {

std::optional<Error> Child::failure() const {
  if (end_.wait_for(0s) != std::future_status::ready) return std::nullopt;
  return end_.get();
}

Result<Child> launch(std::span<const std::string> command, std::string_view vm,
                     std::string_view source, const std::filesystem::path& vmm_socket,
                     std::span<const RegionShape> regions) {
  std::string shapes;
  for (auto [bytes, page_bytes] : regions) {
    shapes += fmt::format("{}{}:{}", shapes.empty() ? "" : ",", bytes, page_bytes);
  }
  std::promise<std::optional<Error>> ended;
  Child child(ended.get_future());
  Result<> started = start_command(
      {.words = {command.begin(), command.end()},
       .variables = {fmt::format("PAGEFERRY_VM={}", vm), fmt::format("PAGEFERRY_SOURCE={}", source),
                     "PAGEFERRY_VMM_SOCKET=" + vmm_socket.native(), "PAGEFERRY_REGIONS=" + shapes}},
      [ended = std::move(ended), program = command[0]](std::optional<std::string> how) mutable {
        if (!how) return ended.set_value(std::nullopt);
        ended.set_value(
            fail("the launcher {} {}: run it by hand on the destination to see why", program, *how)
                .error());
      });
  if (!started)
    return fail("{}; check the destination's launcher.command", started.error().message);
  return child;
}

}  // namespace pageferry
