#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "pageferry/v1/agent.pb.h"

namespace pageferry::cli {

// Writes to stdout at once, so that whoever reads a pipe is not kept waiting.
void print(std::string_view text);

// Lines on a terminal that are drawn again in place.
class Canvas {
 public:
  void draw(const std::vector<std::string>& lines);

 private:
  size_t drawn_ = 0;
};

// Shows a migration while it is under way. Destroying it leaves stdout ready for other output.
class Display {
 public:
  virtual ~Display() = default;
  virtual void show(const v1::Migration& migration) = 0;
};

// JSON lines if asked for, a block that is redrawn on a terminal, and plain lines otherwise.
std::unique_ptr<Display> make_display(bool json);

}  // namespace pageferry::cli
