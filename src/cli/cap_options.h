#pragma once

#include <CLI/CLI.hpp>
#include <optional>

#include "cli/time_option.h"
#include "pageferry/v1/agent.pb.h"

namespace pageferry::cli {

// The options of a cap on postcopy, for every command that moves VMs.
inline void add_cap_options(CLI::App& command, std::optional<v1::PostcopyCap>& cap) {
  auto given = [&cap]() -> v1::PostcopyCap& { return cap ? *cap : cap.emplace(); };
  CLI::Option* limit = add_time(
      command, "--max-postcopy",
      [given](Duration time) { given().set_max_postcopy_s(to_seconds(time)); },
      "Slow the guest until postcopy is forecast to fit in this time [no cap]");
  command
      .add_flag_callback(
          "--no-throttle", [given] { given().set_no_throttle(true); },
          "Keep the VM at the source instead of slowing the guest")
      ->needs(limit);
  add_time(
      command, "--give-up-after",
      [given](Duration time) { given().set_deadline_s(to_seconds(time)); },
      "Fail if --max-postcopy is not met within this time [the agent decides]")
      ->needs(limit);
}

}  // namespace pageferry::cli
