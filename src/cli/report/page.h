#pragma once

#include <string>

#include "pageferry/v1/agent.pb.h"

namespace pageferry::cli {

// One HTML page with no scripts, which refers to nothing outside itself.
std::string report_page(const v1::MigrationReport& report);

}  // namespace pageferry::cli
