#include "wire/patch.h"

#include <bit>
#include <cstring>

#include "base/check.h"

namespace pageferry::wire {
namespace {

static_assert(sizeof(SliceMask) * 8 == kBlockSlices);
constexpr size_t kHeaderBytes = sizeof(SliceMask) + sizeof(Fingerprint);

}  // namespace

void Patch::apply(std::byte* block) const {
  const std::byte* from = bytes.data();
  for (unsigned left = slices; left != 0; left &= left - 1, from += kSliceBytes) {
    std::memcpy(block + std::countr_zero(left) * kSliceBytes, from, kSliceBytes);
  }
}

uint64_t patch_bytes(SliceMask slices) {
  return kHeaderBytes + std::popcount(slices) * kSliceBytes;
}

std::span<std::byte> put_patch(std::span<std::byte> space, SliceMask slices,
                               const Fingerprint& fingerprint, const std::byte* block) {
  PF_CHECK(patch_bytes(slices) <= space.size());
  std::memcpy(space.data(), &slices, sizeof slices);
  std::memcpy(space.data() + sizeof slices, fingerprint.data(), sizeof fingerprint);
  std::byte* into = space.data() + kHeaderBytes;
  for (unsigned left = slices; left != 0; left &= left - 1, into += kSliceBytes) {
    std::memcpy(into, block + std::countr_zero(left) * kSliceBytes, kSliceBytes);
  }
  return space.subspan(patch_bytes(slices));
}

Result<Patch> take_patch(std::span<const std::byte>& input) {
  Patch patch;
  if (input.size() < kHeaderBytes) return fail("a patch is missing");
  std::memcpy(&patch.slices, input.data(), sizeof patch.slices);
  std::memcpy(patch.fingerprint.data(), &input[sizeof patch.slices], sizeof patch.fingerprint);
  uint64_t bytes = patch_bytes(patch.slices);
  if (input.size() < bytes) return fail("a patch is cut short");
  patch.bytes = input.first(bytes).subspan(kHeaderBytes);
  input = input.subspan(bytes);
  return patch;
}

}  // namespace pageferry::wire
