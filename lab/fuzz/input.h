#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <initializer_list>
#include <span>

namespace pageferry::fuzz {

// Reads the fuzzer's bytes as a series of choices. Past their end, it reads zeros.
class Input {
 public:
  Input(const uint8_t* data, size_t size) : rest_(std::as_bytes(std::span(data, size))) {}

  bool empty() const { return rest_.empty(); }

  std::span<const std::byte> bytes(size_t most) {
    std::span taken = rest_.first(std::min(most, rest_.size()));
    rest_ = rest_.subspan(taken.size());
    return taken;
  }

  template <typename T>
  T raw() {
    T value{};
    std::ranges::copy(bytes(sizeof value), reinterpret_cast<std::byte*>(&value));
    return value;
  }

  // `limit` is at most 256.
  unsigned below(size_t limit) { return raw<uint8_t>() % limit; }
  bool flag() { return below(2) == 1; }
  bool rarely() { return below(16) == 15; }

  template <typename T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }

  // Mostly small, and else close to where numbers overflow, or anything at all.
  uint64_t number() {
    unsigned first = below(256);
    if (first < 208) return first % 26;
    if (first < 224) return raw<uint16_t>();
    if (first < 248) return one_of<uint64_t>({0, 1ULL << 32, 1ULL << 61, 1ULL << 63}) - below(4);
    return raw<uint64_t>();
  }

  uint64_t mask() { return rarely() ? raw<uint64_t>() : one_of<uint64_t>({~0ULL, 0, 1, 7, 0x3f}); }

 private:
  std::span<const std::byte> rest_;
};

}  // namespace pageferry::fuzz
