#include "vmm/qemu/disks/copy_receipt.h"

#include <sys/stat.h>
#include <sys/xattr.h>

#include <array>
#include <optional>

#include "vmm/fence/digest.h"

namespace pageferry::qemu {
namespace {

constexpr const char* kAttribute = "user.pageferry.copy";

// The attribute outlives `qemu-img create` and `cp` onto the file, and the time does not.
std::optional<uint64_t> receipt_for(const Fd& image, uint64_t state) {
  struct stat file{};
  if (::fstat(image.get(), &file) != 0) return std::nullopt;
  const std::array<int64_t, 4> facts{static_cast<int64_t>(state), file.st_size, file.st_mtim.tv_sec,
                                     file.st_mtim.tv_nsec};
  return fence::digest_of(std::as_bytes(std::span(facts)));
}

}  // namespace

void leave_receipt(const Fd& image, uint64_t state) {
  if (const std::optional<uint64_t> receipt = receipt_for(image, state))
    ::fsetxattr(image.get(), kAttribute, &*receipt, sizeof *receipt, 0);
}

bool has_receipt(const Fd& image, uint64_t state) {
  uint64_t found = 0;
  return ::fgetxattr(image.get(), kAttribute, &found, sizeof found) == sizeof found &&
         found == receipt_for(image, state);
}

}  // namespace pageferry::qemu
