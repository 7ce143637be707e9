#include "vmm/qemu/disks/block_graph.h"

#include <dlfcn.h>
#include <malloc.h>

#include <algorithm>
#include <cstddef>
#include <ranges>
#include <span>
#include <string_view>

namespace pageferry::qemu::block_layer {

constexpr unsigned kRoleHoldsData = 0x1;
constexpr size_t kMostBytesToName = 128;
constexpr size_t kWordsToDriver = 3;  // Only flags come before it.

Driver* find_driver_in(BlockDriverState* node, void* functions) {
  std::span words(reinterpret_cast<void**>(node), kWordsToDriver);
  auto found = std::ranges::find(words, functions);
  return found != words.end() ? reinterpret_cast<Driver*>(&*found) : nullptr;
}

// A driver is a variable of QEMU or of a module, and starts with its name.
void** find_driver_named(BlockDriverState* node, const char* name) {
  for (void** word :
       std::span(reinterpret_cast<void***>(node), kWordsToDriver) | std::views::reverse) {
    if (Dl_info object{}; ::dladdr(word, &object) != 0 && *word == name) return word;
  }
  return nullptr;
}

const char* find_options_in(BlockDriverState* node) {
  const std::string_view start(reinterpret_cast<const char*>(node), kMostBytesToName);
  const size_t at = start.find(R"(json:{")");
  return at != std::string_view::npos ? &start[at] : nullptr;
}

// Pointers and flags come before it, and a short name could be found among their bytes.
std::optional<size_t> find_name_in(BlockDriverState* node, std::string_view name) {
  constexpr size_t kShortestName = 8;
  const char* const start = reinterpret_cast<const char*>(node);
  for (size_t at = 0; at < kMostBytesToName && name.size() >= kShortestName; ++at) {
    if (std::string_view(start + at, name.size()) == name && start[at + name.size()] == '\0')
      return at;
  }
  return {};
}

std::vector<BdrvChild*> parts_beside(BdrvChild* primary) {
  if (primary == nullptr || primary->link == nullptr || *primary->link != primary) return {};
  auto parent = reinterpret_cast<uintptr_t>(primary->parent);
  auto link_of = [](BdrvChild* child) { return reinterpret_cast<uintptr_t>(child->link); };
  BdrvChild* child = primary;
  while (link_of(child) - parent >= ::malloc_usable_size(primary->parent))
    child = reinterpret_cast<BdrvChild*>(link_of(child) - offsetof(BdrvChild, next));
  std::vector<BdrvChild*> parts;
  for (; child != nullptr; child = child->next) {
    if (child != primary && (child->role & kRoleHoldsData) != 0) parts.push_back(child);
  }
  return parts;
}

}  // namespace pageferry::qemu::block_layer
