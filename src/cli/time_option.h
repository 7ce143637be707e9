#pragma once

#include <CLI/CLI.hpp>

#include "base/units.h"

namespace pageferry::cli {

// Adds an option whose value is a time with its unit, such as "250ms".
inline CLI::Option* add_time(CLI::App& command, const char* name, Duration& value,
                             const char* about) {
  auto parse = [name, &value](const std::string& text) {
    Result<Duration> time = parse_duration(text);
    if (!time) throw CLI::ValidationError(name, time.error().message);
    value = *time;
  };
  return command.add_option_function<std::string>(name, parse, about)->type_name("TIME");
}

}  // namespace pageferry::cli
