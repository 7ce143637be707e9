#pragma once

#include "cli/client.h"
#include "cli/display.h"

namespace pageferry::cli {

// Keeps Ctrl-C for watch() to see. Call it before the first use of a Client, which starts threads.
void hold_interrupts();
// Sleeps for `time`, unless a Ctrl-C that was held comes first.
bool interrupted_within(Duration time);

// Shows `migration` until it has an outcome, and returns it then. What it shows never runs
// backwards. It rides out an agent that is away or does not know the migration for up to
// `patience`. Ctrl-C ends the watch with kInterrupted, and leaves the migration alone.
OrFailure<v1::Migration> watch(Client& client, v1::Migration migration, Duration patience,
                               Display& display);

}  // namespace pageferry::cli
