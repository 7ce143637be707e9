#pragma once

#include <deque>
#include <nlohmann/json.hpp>

#include "guest/board.h"
#include "guest/vcpu.h"

namespace pageferry::guest {

// The VM's figures as they stood at `time`, in the fields that README.md lists.
nlohmann::json make_report(const Board& board, const std::deque<Vcpu>& vcpus, Instant time);

}  // namespace pageferry::guest
