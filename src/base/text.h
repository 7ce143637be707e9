#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

namespace pageferry {

// A string of up to N bytes that needs no allocation and may be copied as plain bytes. Whatever
// those bytes are, view() stays inside it.
template <size_t N>
class Text {
 public:
  Text() = default;
  // Keeps as much as fits.
  Text(std::string_view text) : size_(std::min(text.size(), N)) {
    std::copy_n(text.begin(), size_, bytes_.begin());
  }

  std::string_view view() const { return {bytes_.data(), std::min<size_t>(size_, N)}; }
  bool operator==(const Text& other) const { return view() == other.view(); }

 private:
  uint16_t size_ = 0;
  std::array<char, N> bytes_{};
};

}  // namespace pageferry
