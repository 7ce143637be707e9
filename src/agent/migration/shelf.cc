#include "agent/migration/shelf.h"

#include <algorithm>
#include <atomic>

namespace pageferry {
namespace {

std::atomic_ref<uint64_t> size_word(const GuardedMapping& room) {
  return std::atomic_ref(*reinterpret_cast<uint64_t*>(room.bytes().data()));
}

}  // namespace

// Writing to the file would wait for a lock that the VMM can hold.
Result<GuardedMapping> Shelf::map(uint64_t bytes) const {
  if (bytes > most_bytes_) return fail("the migration's ledger has no room for it");
  GuardedMapping room = PF_TRY(GuardedMapping::map(*memfd_, offset_, sizeof(uint64_t) + bytes,
                                                   GuardedMapping::OnPoison::kBreak));
  PF_TRY(room.allocate(room.bytes()));
  return room;
}

Result<> Shelf::keep(std::span<const std::byte> bytes) const {
  GuardedMapping room = PF_TRY(map(bytes.size()));
  std::ranges::copy(bytes, room.bytes().data() + sizeof(uint64_t));
  size_word(room) = bytes.size() + 1;
  if (!room.intact()) return fail("the migration's ledger has lost its memory");
  return {};
}

Result<std::optional<std::vector<std::byte>>> Shelf::kept() const {
  GuardedMapping head = PF_TRY(map(0));
  uint64_t word = size_word(head);
  return word != 0 ? read(word - 1) : std::nullopt;
}

Result<std::optional<std::vector<std::byte>>> Shelf::read(uint64_t count) const {
  if (count > most_bytes_) return std::nullopt;
  GuardedMapping room = PF_TRY(map(count));
  std::span bytes = room.bytes().subspan(sizeof(uint64_t), count);
  std::vector copy(bytes.begin(), bytes.end());
  if (!room.intact()) return std::nullopt;
  return copy;
}

}  // namespace pageferry
