#include "cli/adopt/cores.h"

#include <algorithm>
#include <ranges>
#include <sstream>

#include "daemon/config_reader.h"

namespace pageferry::cli {

Result<Cores> parse_cores(std::string_view text) {
  std::string bare(text);
  std::erase_if(bare, [](char c) { return std::string_view(" \t\r\n\"'").contains(c); });
  Cores cores, left_out;
  for (auto part : std::views::split(bare, ',')) {
    std::string_view range(part.begin(), part.end());
    bool leaves_out = range.starts_with('^');
    auto found = parse_cpus(range.substr(leaves_out ? 1 : 0));
    if (!found) return fail(Error::Kind::kInvalid, "'{}' is not a list of cores", bare);
    (leaves_out ? left_out : cores).insert(found->begin(), found->end());
  }
  for (unsigned core : left_out) cores.erase(core);
  return cores;
}

std::string format_cores(const Cores& cores) {
  std::string text;
  for (unsigned core : cores) {
    if (!cores.contains(core - 1)) {
      text += fmt::format("{}{}", text.empty() ? "" : ",", core);
    } else if (!cores.contains(core + 1)) {
      text += fmt::format("-{}", core);
    }
  }
  return text;
}

Result<Cores> dedicated_by_nova(std::string_view nova_conf) {
  // An indented line continues the value above it.
  std::string value;
  bool is_in_value = false;
  std::istringstream lines{std::string(nova_conf)};
  for (std::string line; std::getline(lines, line);) {
    line.erase(std::min(line.find('#'), line.size()));
    bool continues = is_in_value && line.find_first_of(" \t") == 0;
    size_t sign = line.find_first_of("=:");
    std::string key = sign == std::string::npos ? "" : line.substr(0, sign);
    key.erase(key.find_last_not_of(" \t") + 1);
    is_in_value = continues || key == "cpu_dedicated_set" || key == "vcpu_pin_set";
    if (is_in_value) value += continues ? line : (value.empty() ? "" : ",") + line.substr(sign + 1);
  }
  return parse_cores(value);
}

}  // namespace pageferry::cli
