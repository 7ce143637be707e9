#pragma once

#include <string>

#include "base/units.h"
#include "cli/display.h"

namespace pageferry::cli {

// Shows a state that keeps changing. A terminal gets all of its lines, redrawn in place. Other
// output gets its first line when that has changed, every two seconds at most.
class LiveText {
 public:
  LiveText();
  // Leaves stdout ready for other output.
  ~LiveText() { show(""); }

  void show(const std::string& text);
  // Prints a line that stays, to stderr.
  void warn(const std::string& line);

 private:
  const bool is_terminal_;
  Canvas canvas_;
  std::string printed_;
  Instant next_line_;
};

}  // namespace pageferry::cli
