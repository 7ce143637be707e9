#pragma once

#include <emmintrin.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <span>

namespace pageferry {

// What is known of the memory that is read into.
enum class Warmth : uint8_t {
  kWarm,
  kCold,  // It is in no cache, and will not be read soon.
};

// Copies past the caches. An ordinary store would first fetch each line that it then replaces, and
// push out the buffers that are used next. Other cores see the bytes as after memcpy().
// It keeps its own symbol, so that a profile counts it as a copy.
[[gnu::noinline]] inline void streaming_copy(std::span<const std::byte> from, std::byte* to) {
  constexpr size_t kLineBytes = 64;
  size_t at = std::min(from.size(), -reinterpret_cast<uintptr_t>(to) % kLineBytes);
  std::memcpy(to, from.data(), at);
  for (; at + kLineBytes <= from.size(); at += kLineBytes) {
    const auto* line = reinterpret_cast<const __m128i_u*>(from.data() + at);
#pragma GCC unroll 4
    for (size_t i = 0; i < kLineBytes / sizeof(__m128i); ++i)
      _mm_stream_si128(reinterpret_cast<__m128i*>(to + at) + i, _mm_loadu_si128(line + i));
  }
  std::memcpy(to + at, from.data() + at, from.size() - at);
  _mm_sfence();
}

}  // namespace pageferry
