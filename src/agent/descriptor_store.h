#pragma once

#include <map>
#include <set>
#include <string>

#include "os/fd.h"

namespace pageferry {

// The descriptors that systemd holds for this service while it restarts. Without systemd the store
// is empty, and keeps nothing.
class DescriptorStore {
 public:
  // Takes over what the last process kept under `names`. All else is closed, in systemd too, by the
  // time this returns. Make only one, before there are other threads that read the environment.
  explicit DescriptorStore(const std::set<std::string>& names);

  // Returns an empty Fd if nothing was kept under that name.
  Fd take(const std::string& name);
  void keep(const std::string& name, int fd);

 private:
  std::map<std::string, Fd> inherited_;
};

}  // namespace pageferry
