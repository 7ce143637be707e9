#pragma once

#include <concepts>
#include <cstdint>
#include <initializer_list>
#include <string_view>
#include <variant>

// Structured logs: one JSON object a line on stderr, with "time", "level", "event" and the fields.
//
//   log::info("migration started", {{"id", id}, {"vm", name}});
//
// Any thread may log. A call never waits for stderr: while that is stuck the oldest lines are
// dropped. It does allocate, so keep it off the fault path. Strings may hold any bytes.
namespace pageferry::log {

// Refers to its key and to a string value without copying them, so it lives for one call.
struct Field {
  Field(std::string_view name, std::string_view text) : key(name), value(text) {}
  Field(std::string_view name, std::same_as<bool> auto flag) : key(name), value(flag) {}
  Field(std::string_view name, std::floating_point auto real) : key(name), value(double{real}) {}
  template <std::integral T>
    requires(!std::same_as<T, bool>)
  Field(std::string_view name, T number)
      : key(name), value(std::conditional_t<std::is_signed_v<T>, int64_t, uint64_t>{number}) {}

  std::string_view key;
  std::variant<std::string_view, bool, double, int64_t, uint64_t> value;
};

using Fields = std::initializer_list<Field>;

void debug(std::string_view event, Fields fields = {});
void info(std::string_view event, Fields fields = {});
void warn(std::string_view event, Fields fields = {});
void error(std::string_view event, Fields fields = {});

// One of "debug", "info" (the default), "warn" and "error".
void set_level(std::string_view level);

// Waits until what was logged has been written, but for a second at most. Call it before exiting.
void flush();

}  // namespace pageferry::log
