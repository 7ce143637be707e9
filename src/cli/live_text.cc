#include "cli/live_text.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include <sstream>

#include "cli/display.h"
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
  // Lines that wrapped, or scrolled off the top, would spoil the count of lines to go back up.
  winsize size{};
  ::ioctl(STDOUT_FILENO, TIOCGWINSZ, &size);
  size_t most = size.ws_row > 1 ? size.ws_row - 1 : 23;
  std::string frame = drawn_ > 0 ? fmt::format("\r\033[{}A\033[?7l", drawn_) : "\r\033[?7l";
  std::istringstream lines(text);
  drawn_ = 0;
  for (std::string line; drawn_ < most && std::getline(lines, line); ++drawn_) {
    frame += line + "\033[K\n";
  }
  print(frame + "\033[J\033[?7h");
}

}  // namespace pageferry::cli
