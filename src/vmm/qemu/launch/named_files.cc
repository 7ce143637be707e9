#include "vmm/qemu/launch/named_files.h"

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

namespace pageferry::qemu {
namespace {

// Up to that quote, and with JSON's escapes if it is JSON.
std::string quoted_value(char quote, std::string_view text) {
  size_t end = 0;
  while (end < text.size() && text[end] != quote) end += text[end] == '\\' ? 2 : 1;
  const std::string value(text.substr(0, end));
  const auto parsed = nlohmann::json::parse('"' + value + '"', nullptr, false);
  return parsed.is_string() ? parsed.get<std::string>() : value;
}

// Up to a comma that is not doubled.
std::string plain_value(std::string_view text) {
  std::string value;
  for (; !text.empty(); text.remove_prefix(1)) {
    if (text.starts_with(",,")) {
      text.remove_prefix(1);
    } else if (text.front() == ',') {
      break;
    }
    value += text.front();
  }
  return value;
}

void add_values(std::string_view text, std::vector<std::string>& values) {
  values.emplace_back(text);
  for (size_t at = 0; at < text.size(); ++at) {
    const std::string_view rest = text.substr(at + 1);
    if (text[at] == '=' || text[at] == ':') values.push_back(plain_value(rest));
    if (text[at] == '"' || text[at] == '\'') values.push_back(quoted_value(text[at], rest));
  }
}

}  // namespace

std::vector<std::string> files_named_in(std::span<const std::string> command) {
  std::vector<std::string> values;
  for (size_t i = 1; i < command.size(); ++i) {
    add_values(command[i], values);
    // What is read from a pipe would be lost to QEMU.
    std::error_code ignored;
    if (!command[i - 1].ends_with("-readconfig") ||
        !std::filesystem::is_regular_file(command[i], ignored))
      continue;
    std::ifstream file(command[i]);
    for (std::string line; std::getline(file, line);) add_values(line, values);
  }
  return values;
}

}  // namespace pageferry::qemu
