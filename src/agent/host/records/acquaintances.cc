#include "agent/host/records/acquaintances.h"

#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <sstream>

namespace pageferry {
namespace {

namespace fs = std::filesystem;

bool stands_for(const PeerChain& shown, const PeerChain& known) {
  return shown.digest == known.digest || (shown.name == known.name && shown.expiry > known.expiry);
}

}  // namespace

Acquaintances::Acquaintances(const fs::path& vmm_socket) : dir_(vmm_socket.native() + ".peers") {
  ScopedLock lock(mutex_);
  std::error_code error, ignored;
  for (fs::directory_iterator link(dir_, error), end; link != end; link.increment(error)) {
    struct stat facts{};
    if (::lstat(link->path().c_str(), &facts) != 0 || facts.st_uid != ::geteuid()) continue;
    std::istringstream text(link->path().filename().native() + ' ' +
                            fs::read_symlink(link->path(), ignored).native());
    uint64_t id = 0;
    int64_t expiry = 0;
    Entry entry;
    text >> id >> entry.number >> expiry >> entry.chain.name;
    for (uint8_t& byte : entry.chain.digest) {
      if (unsigned value = 0; text >> value) byte = value;
    }
    if (text.fail()) continue;
    entry.chain.expiry += std::chrono::seconds(expiry);
    last_number_ = std::max(last_number_, entry.number);
    entries_[id] = entry;
  }
}

// Without its link, only the next agent is the worse off.
void Acquaintances::note(MigrationId id, const PeerChain& chain) {
  ScopedLock lock(mutex_);
  Entry& entry = entries_[id.value];
  if (entry.chain.digest == chain.digest) return;
  entry = {chain, ++last_number_};
  const fs::path draft = dir_ / ".draft";
  const std::string text =
      fmt::format("{} {} {} {}", entry.number, chain.expiry.time_since_epoch().count(), chain.name,
                  fmt::join(chain.digest, " "));
  ::mkdir(dir_.c_str(), S_IRWXU);
  ::unlink(draft.c_str());
  if (::symlink(text.c_str(), draft.c_str()) == 0)
    std::ignore = ::rename(draft.c_str(), (dir_ / std::to_string(id.value)).c_str());

  if (entries_.size() <= kKept) return;
  auto oldest =
      std::ranges::min_element(entries_, {}, [](const auto& one) { return one.second.number; });
  ::unlink((dir_ / std::to_string(oldest->first)).c_str());
  entries_.erase(oldest);
}

bool Acquaintances::knows(MigrationId id, const PeerChain& chain) const {
  ScopedLock lock(mutex_);
  auto entry = entries_.find(id.value);
  return entry != entries_.end() && stands_for(chain, entry->second.chain);
}

bool Acquaintances::knows_from_any(const PeerChain& chain) const {
  ScopedLock lock(mutex_);
  return std::ranges::any_of(entries_,
                             [&](const auto& one) { return stands_for(chain, one.second.chain); });
}

bool Acquaintances::empty() const {
  ScopedLock lock(mutex_);
  return entries_.empty();
}

}  // namespace pageferry
