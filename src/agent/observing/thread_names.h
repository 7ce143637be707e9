#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/ids.h"

namespace pageferry {

// The names of a process's threads, by the numbers that they have in its own pid namespace, which
// are those that userfaultfd reports.
class ThreadNames {
 public:
  // Nothing if `process` has no such thread, and an empty name if /proc does not tell. `process` is
  // the same in every call.
  std::optional<std::string> find(pid_t process, ThreadId thread);

 private:
  void read_new_threads(pid_t process);

  std::set<std::string> read_;  // Their folders in /proc.
  std::map<uint64_t, std::string> names_;
};

}  // namespace pageferry
