#include "vmm/fence/key_table.h"

#include <algorithm>
#include <cstring>

namespace pageferry::fence {

KeyTable::KeyTable(std::string_view bytes) {
  if (bytes.empty() || bytes.size() % sizeof(Row) != 0 || bytes.size() > kMostBytes) return;
  rows_.resize(bytes.size() / sizeof(Row));
  std::memcpy(rows_.data(), bytes.data(), bytes.size());
  std::erase_if(rows_, [](const Row& row) { return row.key == 0; });
}

std::string KeyTable::bytes() const {
  return {reinterpret_cast<const char*>(rows_.data()), rows_.size() * sizeof(Row)};
}

// A new domain may take a name that a renamed one has given up, and share a disk with that.
KeyTable::Keys KeyTable::enter(uint64_t domain, uint32_t key_of_name) {
  const auto id = static_cast<uint32_t>(domain);
  const bool is_taken = std::ranges::any_of(rows_, [&](const Row& other) {
    return other.domain != id && other.key == key_of_name && other.key_of_name != key_of_name;
  });
  auto own = std::ranges::find(rows_, id, &Row::domain);
  if (own == rows_.end()) {
    if (rows_.size() == kMostBytes / sizeof(Row)) rows_.erase(rows_.begin());
    own = rows_.insert(rows_.end(), {id, is_taken ? id | 1 : key_of_name});
  }
  own->key_of_name = key_of_name;
  return {own->key, is_taken};
}

}  // namespace pageferry::fence
