#include "vmm/qemu/inspect/private_ram.h"

#include "base/limits.h"
#include "base/zeros.h"

namespace pageferry::qemu {
namespace {

// The rest is for the devices themselves, and for what the guest writes until the pause.
constexpr uint64_t kMostBytes = kMaxStateBytes / 4 * 3;

// QEMU saves next to nothing for a page of zeros.
uint64_t bytes_in_use(const std::byte* first, uint64_t bytes) {
  uint64_t used = 0;
  for (uint64_t at = 0; at + kBlockBytes <= bytes; at += kBlockBytes)
    used += is_zero_block(first + at, first + at + kBlockBytes) ? 0 : kBlockBytes;
  return used;
}

}  // namespace

Result<> check_private_ram_fits(const Exports& qemu) {
  Linker link;
  int (*for_each_block)(int (*)(RamBlock*, void*), void* context) = link("qemu_ram_foreach_block");
  const std::byte* (*address_of)(RamBlock*) = link("qemu_ram_get_host_addr");
  uint64_t (*size_of)(RamBlock*) = link("qemu_ram_get_used_length");
  bool (*is_shared)(RamBlock*) = link("qemu_ram_is_shared");
  PF_TRY(link.check());
  register_with_rcu(qemu);

  uint64_t bytes = 0;
  for (const bool reads : {false, true}) {
    bytes = 0;
    auto add = [&](RamBlock* block) {
      if (!qemu.ram_is_migratable(block) || is_shared(block)) return 0;
      bytes += reads ? bytes_in_use(address_of(block), size_of(block)) : size_of(block);
      return 0;
    };
    for_each_block([](RamBlock* block,
                      void* context) { return (*static_cast<decltype(add)*>(context))(block); },
                   &add);
    if (bytes <= kMostBytes) return {};
  }
  return fail(Error::Kind::kRefused,
              "the guest uses {} of video memory and firmware, and pageferry carries {}",
              format_size(bytes), format_size(kMostBytes));
}

}  // namespace pageferry::qemu
