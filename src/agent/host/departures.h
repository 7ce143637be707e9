#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/synchronized.h"
#include "core/handover/ledger.h"
#include "os/wait.h"

namespace pageferry {

// Where VMs have lately moved to from this host. Any thread may use it.
class Departures {
 public:
  // A supervisor backs off to five minutes or so between its tries.
  static constexpr Duration kLately = 10min;

  void note(const std::string& vm, std::span<const RegionShape> shapes, const Record& move) {
    latest_.with([&](Latest& latest) {
      std::erase_if(latest, [](const auto& one) { return one.second.noted < now() - kLately; });
      latest.insert_or_assign(vm, Entry{move, {shapes.begin(), shapes.end()}, now()});
    });
  }

  // One with other memory is another VM, whatever its name.
  std::optional<Record> find(const std::string& vm, std::span<const RegionShape> shapes) {
    return latest_.with([&](Latest& latest) -> std::optional<Record> {
      auto found = latest.find(vm);
      if (found == latest.end() || found->second.noted < now() - kLately) return {};
      if (!std::ranges::equal(found->second.shapes, shapes)) return {};
      return found->second.move;
    });
  }

 private:
  struct Entry {
    Record move;
    std::vector<RegionShape> shapes;
    Instant noted;
  };
  using Latest = std::map<std::string, Entry>;

  Synchronized<Latest> latest_;
};

}  // namespace pageferry
