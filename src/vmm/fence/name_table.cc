#include "vmm/fence/name_table.h"

#include <algorithm>
#include <cstring>

namespace pageferry::fence {

NameTable::NameTable(std::string_view bytes) {
  if (bytes.empty() || bytes.size() % sizeof(Row) != 0 || bytes.size() > kMostBytes) return;
  rows_.resize(bytes.size() / sizeof(Row));
  std::memcpy(rows_.data(), bytes.data(), bytes.size());
  std::erase_if(rows_, [](const Row& row) { return row.run.key == 0; });
}

std::string NameTable::bytes() const {
  return {reinterpret_cast<const char*>(rows_.data()), rows_.size() * sizeof(Row)};
}

std::optional<NameTable::Run> NameTable::last_run_of(uint64_t domain) const {
  const auto own = std::ranges::find(rows_, static_cast<uint32_t>(domain), &Row::domain);
  if (own == rows_.end()) return std::nullopt;
  return own->run;
}

void NameTable::note_run(uint64_t domain, Run run) {
  const auto id = static_cast<uint32_t>(domain);
  std::erase_if(rows_, [&](const Row& row) { return row.domain == id || row.run.key == run.key; });
  if (rows_.size() == kMostBytes / sizeof(Row)) rows_.erase(rows_.begin());
  rows_.push_back({id, run});
}

}  // namespace pageferry::fence
