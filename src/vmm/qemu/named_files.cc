#include "vmm/qemu/named_files.h"

#include <filesystem>
#include <fstream>

namespace pageferry::qemu {
namespace {

// It ends at the quote that has opened it, or else at a comma that is not doubled.
std::string value_after(char opener, std::string_view text) {
  const bool is_quoted = opener == '"' || opener == '\'';
  std::string value;
  for (; !text.empty(); text.remove_prefix(1)) {
    if (text.size() > 1 && text.starts_with(is_quoted ? "\\" : ",,")) {
      text.remove_prefix(1);
    } else if (text.front() == (is_quoted ? opener : ',')) {
      break;
    }
    value += text.front();
  }
  return value;
}

void add_values(std::string_view text, std::vector<std::string>& values) {
  values.emplace_back(text);
  for (size_t at = 0; (at = text.find_first_of("=:\"'", at)) != std::string_view::npos; ++at)
    values.push_back(value_after(text[at], text.substr(at + 1)));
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
