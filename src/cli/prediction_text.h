#pragma once

#include <string>

#include "pageferry/v1/agent.pb.h"

namespace pageferry::cli {

// One sentence on whether the VM would move, and then the figures. It ends in a newline.
std::string summary(const v1::Prediction& prediction);

}  // namespace pageferry::cli
