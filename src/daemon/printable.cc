#include "daemon/printable.h"

#include <algorithm>

namespace pageferry {

std::string printable(std::string text) {
  constexpr size_t kMaxBytes = 2048;
  text.resize(std::min(text.size(), kMaxBytes));
  std::ranges::replace_if(text, [](char c) { return c < ' ' || c > '~'; }, '?');
  return text;
}

v1::Migration printable(v1::Migration migration) {
  migration.set_id(printable(migration.id()));
  migration.set_vm(printable(migration.vm()));
  migration.set_peer(printable(migration.peer()));
  migration.set_reason(printable(migration.reason()));
  migration.set_waiting_for(printable(migration.waiting_for()));
  migration.set_postcopy_note(printable(migration.postcopy_note()));
  return migration;
}

std::string word_of(std::string name) {
  name.erase(0, name.find('_') + 1);
  for (char& c : name) c = static_cast<char>(std::tolower(c));
  return name.empty() ? "unknown" : name;
}

}  // namespace pageferry
