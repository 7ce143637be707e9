#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/synchronized.h"
#include "core/handover/ledger.h"
#include "os/wait.h"

namespace pageferry {

// Where VMs have lately moved to from this host. Any thread may use it.
class Departures {
 public:
  // A supervisor backs off to five minutes or so between its tries.
  static constexpr Duration kLately = 10min;

  void note(const std::string& vm, const Record& move) {
    latest_.with([&](Latest& latest) {
      std::erase_if(latest, [](const auto& one) { return one.second.noted < now() - kLately; });
      latest.insert_or_assign(vm, Entry{move, now()});
    });
  }

  std::optional<Record> find(const std::string& vm) {
    return latest_.with([&](Latest& latest) -> std::optional<Record> {
      auto found = latest.find(vm);
      if (found == latest.end() || found->second.noted < now() - kLately) return {};
      return found->second.move;
    });
  }

 private:
  struct Entry {
    Record move;
    Instant noted;
  };
  using Latest = std::map<std::string, Entry>;

  Synchronized<Latest> latest_;
};

}  // namespace pageferry
