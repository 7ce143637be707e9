#pragma once

#include <CLI/CLI.hpp>

#include "base/units.h"

namespace pageferry::cli {

// Adds an option whose value is a time with its unit, such as "250ms".
inline CLI::Option* add_time(CLI::App& command, const char* name,
                             const std::function<void(Duration)>& take, const char* about) {
  auto parse = [name, take](const std::string& text) {
    Result<Duration> time = parse_duration(text);
    if (!time) throw CLI::ValidationError(name, time.error().message);
    take(*time);
  };
  return command.add_option_function<std::string>(name, parse, about)->type_name("TIME");
}

inline CLI::Option* add_time(CLI::App& command, const char* name, Duration& value,
                             const char* about) {
  return add_time(command, name, [&value](Duration time) { value = time; }, about);
}

}  // namespace pageferry::cli
