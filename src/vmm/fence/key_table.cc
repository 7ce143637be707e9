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

const KeyTable::Row* KeyTable::find(uint32_t id) const {
  const auto found = std::ranges::find(rows_, id, &Row::id);
  return found != rows_.end() ? &*found : nullptr;
}

void KeyTable::add_if_missing(Row row) {
  if (find(row.id) != nullptr) return;
  if (rows_.size() == kMostBytes / sizeof(Row)) rows_.erase(rows_.begin());
  rows_.push_back(row);
}

// The two names of a renamed domain trade their keys. Another definition with the new name then
// meets this domain's lock, as it would have without the table, and one with the old name does not.
uint32_t KeyTable::enter(uint64_t domain, uint32_t key_of_name) {
  const Row* by_name = find(key_of_name);
  add_if_missing({static_cast<uint32_t>(domain), by_name != nullptr ? by_name->key : key_of_name});
  const uint32_t key = find(static_cast<uint32_t>(domain))->key;
  if (key != key_of_name) {
    add_if_missing({key_of_name, key});
    add_if_missing({key, key_of_name});
  }
  return key;
}

}  // namespace pageferry::fence
