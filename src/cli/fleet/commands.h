#pragma once

#include "cli/commands.h"

namespace CLI {
class App;
}

namespace pageferry::cli {

// Parsing fills in `options`, and sets `chosen` to one of the commands below if it meets that.
void add_fleet_commands(CLI::App& app, Options& options, Exit (*&chosen)(const Options&));

Exit hosts(const Options& options);
Exit accept_intent(const Options& options);
Exit cordon(const Options& options);
Exit uncordon(const Options& options);
Exit drain(const Options& options);

Exit rollout_start(const Options& options);
Exit rollout_status(const Options& options);
Exit rollout_pause(const Options& options);
Exit rollout_resume(const Options& options);
Exit rollout_abort(const Options& options);

}  // namespace pageferry::cli
