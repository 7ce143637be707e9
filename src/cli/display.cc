#include "cli/display.h"

#include <fmt/core.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <vector>

#include "cli/text.h"
#include "os/wait.h"

namespace pageferry::cli {
namespace {

std::string_view environment(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

class JsonDisplay final : public Display {
  void show(const v1::Migration& migration) override { print(json_line(migration)); }
};

// A line each second, and one whenever something happens.
class PlainDisplay final : public Display {
  void show(const v1::Migration& m) override {
    // A wait tells how long it has lasted, and that is no news.
    std::string news = state_of(m) + m.waiting_for().substr(0, m.waiting_for().find(','));
    if (news == news_ && m.id() == id_ && now() < next_line_) return;
    if (news_.empty()) {
      print(fmt::format("Moving {} (migration {}).\n", route_of(m), m.id()));
    } else if (m.id() != id_) {
      print(fmt::format("libvirt carries that out as migration {}.\n", m.id()));
    }
    id_ = m.id();
    news_ = news;
    next_line_ = now() + (m.waiting_for().empty() ? 1s : 10s);

    std::string line = fmt::format("{:8.1f} s {:>4}  {}", m.total_s(), percent_of(m), state_of(m));
    if (!pace_of(m).empty()) line += "; " + pace_of(m);
    if (m.throttle().active()) line += "; " + throttle_of(m);
    if (!faults_of(m).empty()) line += "; faults: " + faults_of(m);
    if (!m.waiting_for().empty()) line += "; waiting for " + m.waiting_for();
    print(line + "\n");
  }

  std::string id_;
  std::string news_;
  Instant next_line_;
};

class TerminalDisplay final : public Display {
 public:
  ~TerminalDisplay() override { canvas_.draw({}); }

 private:
  static constexpr size_t kBarCells = 24;
  static constexpr int kBold = 1, kDim = 2, kYellow = 33, kCyan = 36;

  void show(const v1::Migration& m) override {
    std::vector<std::string> lines = {
        fmt::format("{}  {}", paint(kBold, "Moving " + route_of(m)),
                    paint(kDim, fmt::format("{}, {:.1f} s so far", format_size(m.memory_bytes()),
                                            m.total_s()))),
        fmt::format("  {:<16} {} {:>4}  {}", state_of(m), bar(m.progress()), percent_of(m),
                    pace_of(m))};
    if (m.phase() == v1::PHASE_PRECOPY && m.has_postcopy_forecast_s())
      lines.push_back(fmt::format("  {:<16} {}", "forecast", forecast_of(m)));
    if (m.throttle().active()) add_folded(lines, throttle_of(m));
    if (!faults_of(m).empty()) lines.push_back(fmt::format("  {:<16} {}", "faults", faults_of(m)));
    if (!m.waiting_for().empty()) add_folded(lines, "waiting for " + m.waiting_for());
    canvas_.draw(lines);
  }

  void add_folded(std::vector<std::string>& lines, std::string_view text) const {
    winsize size{};
    ::ioctl(STDOUT_FILENO, TIOCGWINSZ, &size);
    size_t width = (size.ws_col > 20 ? size.ws_col : 80) - 2;
    while (!text.empty()) {
      size_t end = text.size() <= width ? text.size() : std::min(text.rfind(' ', width), width);
      lines.push_back("  " + paint(kYellow, text.substr(0, end)));
      text.remove_prefix(std::min(text.find_first_not_of(' ', end), text.size()));
    }
  }

  std::string bar(double progress) const {
    std::string done;
    std::string left;
    for (size_t cell = 1; cell <= kBarCells; ++cell) {
      if (static_cast<double>(cell) <= progress * kBarCells) {
        done += unicode_ ? "█" : "#";
      } else {
        left += unicode_ ? "░" : ".";
      }
    }
    return paint(kCyan, done) + paint(kDim, left);
  }

  std::string paint(int style, std::string_view text) const {
    return colour_ ? fmt::format("\033[{}m{}\033[0m", style, text) : std::string(text);
  }

  static bool locale_is_utf8() {
    for (const char* name : {"LC_ALL", "LC_CTYPE", "LANG"}) {
      std::string_view value = environment(name);
      if (!value.empty()) return value.contains("UTF-8") || value.contains("utf8");
    }
    return false;
  }

  const bool colour_ = environment("NO_COLOR").empty();
  const bool unicode_ = locale_is_utf8();
  Canvas canvas_;
};

}  // namespace

void print(std::string_view text) {
  std::fwrite(text.data(), 1, text.size(), stdout);
  std::fflush(stdout);
}

// Wrapping is off while drawing: a wrapped line would spoil the count of lines to go back up.
void Canvas::draw(const std::vector<std::string>& lines) {
  std::string frame = drawn_ > 0 ? fmt::format("\r\033[{}A\033[?7l", drawn_) : "\r\033[?7l";
  for (const std::string& line : lines) frame += line + "\033[K\n";
  print(frame + "\033[J\033[?7h");
  drawn_ = lines.size();
}

std::unique_ptr<Display> make_display(bool json) {
  if (json) return std::make_unique<JsonDisplay>();
  if (::isatty(STDOUT_FILENO) != 0 && environment("TERM") != "dumb") {
    return std::make_unique<TerminalDisplay>();
  }
  return std::make_unique<PlainDisplay>();
}

}  // namespace pageferry::cli
