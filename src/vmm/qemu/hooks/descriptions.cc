#include "vmm/qemu/hooks/descriptions.h"

#include <dlfcn.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <span>

#include "os/fd.h"

namespace pageferry::qemu {
namespace {

bool is_in_a_program(const void* address) {
  Dl_info place{};
  return ::dladdr(address, &place) != 0;
}

}  // namespace

const void* const* find_named(const void* const* words, size_t count, std::string_view name) {
  if (words == nullptr) return nullptr;
  for (const void* word : std::span(words, count)) {
    if (reinterpret_cast<uintptr_t>(word) % alignof(void*) != 0 || !is_in_a_program(word)) continue;
    const auto* table = static_cast<const void* const*>(word);
    if (is_in_a_program(*table) && static_cast<const char*>(*table) == name) return table;
  }
  return nullptr;
}

Result<> make_writable(void* word) {
  char* page = static_cast<char*>(word) - reinterpret_cast<uintptr_t>(word) % ::getpagesize();
  if (::mprotect(page, 1, PROT_READ | PROT_WRITE) == 0) return {};
  return fail_errno("changing how QEMU loads a device");
}

}  // namespace pageferry::qemu
