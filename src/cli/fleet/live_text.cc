#include "cli/fleet/live_text.h"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <sstream>

#include "os/wait.h"

namespace pageferry::cli {

LiveText::LiveText() : is_terminal_(::isatty(STDOUT_FILENO) != 0) {}

void LiveText::show(const std::string& text) {
  if (!is_terminal_) {
    std::string first = text.substr(0, text.find('\n') + 1);
    if (first == printed_ || now() < next_line_) return;
    print(printed_ = first);
    next_line_ = now() + 2s;
    return;
  }
  // Lines that scrolled off the top would spoil the count of lines to go back up.
  winsize size{};
  ::ioctl(STDOUT_FILENO, TIOCGWINSZ, &size);
  size_t most = size.ws_row > 1 ? size.ws_row - 1 : 23;
  std::istringstream stream(text);
  std::vector<std::string> lines;
  for (std::string line; lines.size() < most && std::getline(stream, line);) lines.push_back(line);
  canvas_.draw(lines);
}

void LiveText::warn(const std::string& line) {
  if (is_terminal_) canvas_.draw({});
  fmt::print(stderr, "{}", line);
}

}  // namespace pageferry::cli
