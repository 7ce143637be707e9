#pragma once

#include <pageferry.h>

#include <functional>
#include <string_view>

#include "guest/console.h"
#include "guest/machine.h"
#include "guest/tripwires.h"

namespace pageferry::guest {

using Steer = std::function<Result<>(const pageferry_orders&)>;

// Carries out one command, and sends exactly one answer. Returns false if the command was to quit.
// `exit_powered_off` is called once the guest has powered off, before anything can pause it.
bool obey(
    std::string_view line, Machine& machine, Tripwires& tripwires, Console& console,
    const Steer& steer = {}, const std::function<void()>& exit_powered_off = [] {});

}  // namespace pageferry::guest
