#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>

// QMP's messages. Nothing here throws, whatever shape a message has.
namespace pageferry::libvirt {

using Json = nlohmann::json;

// How the URI of a migration begins that goes on with "host:port".
inline constexpr std::string_view kTcp = "tcp:";

// Null if there is no such member.
inline const Json& member(const Json& object, const char* name) {
  static const Json kNull;
  auto found = object.find(name);
  return found == object.end() ? kNull : *found;
}
inline std::string text_in(const Json& object, const char* name) {
  const Json& value = member(object, name);
  return value.is_string() ? value.get<std::string>() : "";
}
inline std::optional<uint64_t> number_in(const Json& object, const char* name) {
  const Json& value = member(object, name);
  return value.is_number_unsigned() ? std::optional(value.get<uint64_t>()) : std::nullopt;
}

inline Json parse(std::string_view line) { return Json::parse(line, nullptr, false); }
inline std::string to_line(const Json& message) {
  return message.dump(-1, ' ', true, Json::error_handler_t::replace);
}

inline Json success(Json value = Json::object()) { return {{"return", std::move(value)}}; }
inline Json failure(std::string_view why) {
  return {{"error", {{"class", "GenericError"}, {"desc", why}}}};
}

}  // namespace pageferry::libvirt
