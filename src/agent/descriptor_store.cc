#include "agent/descriptor_store.h"

#include <fmt/core.h>
#include <sys/socket.h>
#include <systemd/sd-daemon.h>
#include <xxhash.h>

#include <algorithm>
#include <cstdlib>

namespace pageferry {
namespace {

constexpr uint64_t kBarrierMicroseconds = 5'000'000;

// systemd takes only short names, of few kinds of letters.
std::string key_for(const std::string& name) {
  return fmt::format("{:016x}", XXH3_64bits(name.data(), name.size()));
}

void forget(const std::string& key) { ::sd_notifyf(0, "FDSTOREREMOVE=1\nFDNAME=%s", key.c_str()); }

}  // namespace

DescriptorStore::DescriptorStore(const std::set<std::string>& names) {
  char** keys = nullptr;
  int count = ::sd_listen_fds_with_names(1, &keys);
  bool has_forgotten = false;
  for (int i = 0; i < count; ++i) {
    Fd fd(SD_LISTEN_FDS_START + i);
    std::string key = keys[i];
    std::free(keys[i]);
    if (auto name = std::ranges::find(names, key, key_for); name != names.end()) {
      inherited_[*name] = std::move(fd);
    } else {
      // systemd closes its copy in the background, even after the barrier. A socket that no longer
      // listens does not keep another from its port meanwhile.
      ::shutdown(SD_LISTEN_FDS_START + i, SHUT_RDWR);
      forget(key);
      has_forgotten = true;
    }
  }
  std::free(static_cast<void*>(keys));
  if (has_forgotten) ::sd_notify_barrier(0, kBarrierMicroseconds);
}

Fd DescriptorStore::take(const std::string& name) { return std::move(inherited_[name]); }

void DescriptorStore::keep(const std::string& name, int fd) {
  std::string key = key_for(name);
  forget(key);
  ::sd_pid_notify_with_fds(0, 0, ("FDSTORE=1\nFDNAME=" + key).c_str(), &fd, 1);
}

}  // namespace pageferry
