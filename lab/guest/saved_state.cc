#include "guest/saved_state.h"

#include <algorithm>
#include <cstring>
#include <string_view>

#include "guest/content.h"

namespace pageferry::guest {
namespace {

using Checksum = size_t;

Checksum checksum(std::span<const std::byte> bytes) {
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

size_t packed_bytes(const Fields& fields) {
  size_t bytes = sizeof(Checksum);
  for (std::span<std::byte> field : fields) bytes += field.size();
  return bytes;
}

}  // namespace

std::vector<std::byte> pack_state(const Fields& fields, size_t min_bytes) {
  std::vector<std::byte> state(std::max(packed_bytes(fields), min_bytes));
  std::span<std::byte> body = std::span(state).first(state.size() - sizeof(Checksum));
  std::span<std::byte> rest = body;
  for (std::span<std::byte> field : fields) {
    std::ranges::copy(field, rest.begin());
    rest = rest.subspan(field.size());
  }
  // Noise, so that the checksum also notices padding that was lost or reordered.
  write_content(rest.first(rest.size() / 32 * 32), 1);
  Checksum sum = checksum(body);
  std::memcpy(body.data() + body.size(), &sum, sizeof sum);
  return state;
}

Result<> unpack_state(std::span<const std::byte> state, const Fields& fields) {
  if (state.size() < packed_bytes(fields)) {
    return fail("the saved state is too short; give both guests the same --vm and --truth");
  }
  std::span<const std::byte> body = state.first(state.size() - sizeof(Checksum));
  Checksum sum = 0;
  std::memcpy(&sum, body.data() + body.size(), sizeof sum);
  if (sum != checksum(body)) return fail("the saved state was damaged on its way");
  for (std::span<std::byte> field : fields) {
    std::ranges::copy(body.first(field.size()), field.begin());
    body = body.subspan(field.size());
  }
  return {};
}

}  // namespace pageferry::guest
