#include "guest/content.h"

#define PF_UNSANITIZED gnu::no_sanitize("address", "thread", "undefined")

namespace pageferry::guest {
namespace {

using Words [[gnu::vector_size(32), gnu::may_alias, gnu::aligned(1)]] = uint32_t;

// Writes or compares a hashed counter. Half of the key starts the counter, and the other half
// enters midway, so that two keys never give shifted copies of the same bytes.
template <bool kWrite>
[[gnu::always_inline, PF_UNSANITIZED]] inline bool visit(Words* words, size_t count, uint64_t key) {
  constexpr uint32_t kStep = 0x9e3779b9;
  uint32_t last_factor = key == 0 ? 0 : 0x846ca68b;
  Words counter = Words{0, 1, 2, 3, 4, 5, 6, 7} * kStep + static_cast<uint32_t>(key);
  Words difference{};
  for (size_t i = 0; i < count; ++i, counter += 8 * kStep) {
    Words x = (counter ^ (counter >> 16)) * 0x7feb352d ^ static_cast<uint32_t>(key >> 32);
    x = (x ^ (x >> 15)) * last_factor;
    x ^= x >> 16;
    if constexpr (kWrite) {
      words[i] = x;
    } else {
      difference |= words[i] ^ x;
    }
  }
  uint32_t any = 0;
  for (int lane = 0; lane < 8; ++lane) any |= difference[lane];
  return any == 0;
}

#ifdef __x86_64__
template <bool kWrite>
[[gnu::target("avx2"), PF_UNSANITIZED]] bool visit_avx2(Words* words, size_t count, uint64_t key) {
  return visit<kWrite>(words, count, key);
}
#endif

template <bool kWrite>
[[PF_UNSANITIZED]] bool dispatch(const std::byte* bytes, size_t length, uint64_t key) {
  auto* words = reinterpret_cast<Words*>(const_cast<std::byte*>(bytes));
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return visit_avx2<kWrite>(words, length / sizeof(Words), key);
#endif
  return visit<kWrite>(words, length / sizeof(Words), key);
}

}  // namespace

void write_content(std::span<std::byte> bytes, uint64_t key) {
  dispatch<true>(bytes.data(), bytes.size(), key);
}

bool has_content(std::span<const std::byte> bytes, uint64_t key) {
  return dispatch<false>(bytes.data(), bytes.size(), key);
}

}  // namespace pageferry::guest
