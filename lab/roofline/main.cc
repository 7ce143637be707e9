// Prints this machine's limits as one JSON object, for `./dev trial roofline`. Costs are cycles a
// byte.

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "roofline/loopback.h"
#include "roofline/processor.h"

namespace pageferry::roofline {
namespace {

Result<nlohmann::json> measure() {
  ProcessorLimits processor = PF_TRY(measure_processor());
  LoopbackLimits loopback = PF_TRY(measure_loopback());
  double hertz = processor.hertz;
  return nlohmann::json{{"hertz", hertz},
                        {"uses_vaes", processor.uses_vaes},
                        {"copy_from_cold", hertz * processor.copy_from_cold},
                        {"copy_to_cold", hertz * processor.copy_to_cold},
                        {"seal", hertz * processor.seal},
                        {"open", hertz * processor.open},
                        {"send", hertz * loopback.send},
                        {"receive", hertz * loopback.receive}};
}

}  // namespace
}  // namespace pageferry::roofline

int main() {
  auto limits = pageferry::roofline::measure();
  if (!limits) {
    fmt::print(stderr, "pageferry-roofline: {}\n", limits.error().message);
    return 1;
  }
  fmt::print("{}\n", limits->dump());
}
