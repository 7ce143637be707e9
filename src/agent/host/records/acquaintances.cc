#include "agent/host/records/acquaintances.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <sstream>

namespace pageferry {
namespace {

namespace fs = std::filesystem;

bool stands_for(const PeerChain& shown, const PeerChain& known) {
  return shown.digest == known.digest || (shown.name == known.name && shown.expiry > known.expiry);
}

}  // namespace

Acquaintances::Acquaintances(const fs::path& vmm_socket) : links_(vmm_socket.native() + ".peers") {
  ScopedLock lock(mutex_);
  for (const std::string& name : links_.names().value_or(std::vector<std::string>())) {
    const Lookup<std::string> link = links_.get(name);
    if (!link.is_found() || !links_.is_own(name)) continue;
    std::istringstream text(name + ' ' + *link);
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
  const std::string text =
      fmt::format("{} {} {} {}", entry.number, chain.expiry.time_since_epoch().count(), chain.name,
                  fmt::join(chain.digest, " "));
  std::ignore = links_.put(std::to_string(id.value), text);

  if (entries_.size() <= kKept) return;
  auto oldest =
      std::ranges::min_element(entries_, {}, [](const auto& one) { return one.second.number; });
  std::ignore = links_.remove(std::to_string(oldest->first));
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
