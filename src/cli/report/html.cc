#include "cli/report/html.h"

namespace pageferry::cli {

std::string escaped(std::string_view text) {
  std::string safe;
  for (char c : text) {
    if (std::string_view("<>&\"'").contains(c)) {
      safe += fmt::format("&#{};", int{c});
    } else {
      safe += c >= 0 && c < ' ' ? '?' : c;
    }
  }
  return safe;
}

}  // namespace pageferry::cli
