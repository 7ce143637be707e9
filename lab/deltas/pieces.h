#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <cwchar>

#include "agent/migration/fingerprinter.h"
#include "deltas/method.h"
#include "os/random.h"

namespace pageferry::deltas {

enum class Search {
  kInPlace,  // A piece of the old block is reused only where it lay.
  kSingles,  // Or at any multiple of 8 bytes, if its tag is found there.
  kPairs,    // The same, but only beside its neighbour, which doubles the bits that must agree.
};

// rsync within a block, with any size of piece and width of tag.
//
// A tag is the top bits of a polynomial in the piece's 64-bit words. With word i weighted by r^i,
// the sum over any window is a running sum, and one more product takes the window's place out of
// it.
template <size_t kPieceBytes, unsigned kTagBits, Search kSearch>
class Pieces final : public Method {
 public:
  Pieces() {
    uint64_t ratio = (draw_random<uint64_t>() & ~uint64_t{7}) | 5;
    uint64_t inverse = ratio;
    for (int step = 0; step < 5; ++step) inverse *= 2 - ratio * inverse;
    weights_[0] = draw_random<uint64_t>() | 1;
    unweights_[0] = 1;
    for (size_t i = 1; i < kWords; ++i) {
      weights_[i] = weights_[i - 1] * ratio;
      unweights_[i] = unweights_[i - 1] * inverse;
    }
  }

  size_t tag_bytes() const override { return kPieces * kTagBits / 8; }

  void tag(const std::byte* old_block, std::byte* out) override {
    Tags tags = tags_of(old_block);
    std::memcpy(out, &tags, sizeof tags);
  }

  size_t encode(const std::byte* in, const std::byte* block, std::byte* patch) override {
    Tags old_tags;
    std::memcpy(&old_tags, in, sizeof old_tags);
    Tags new_tags = tags_of(block);
    Places places;
    size_t lost = 0;
    for (size_t piece = 0; piece < kPieces; ++piece) {
      bool same = old_tags[piece] == new_tags[piece];
      places[piece] = same ? piece * kPieceWords : kLost;
      lost += !same;
    }
    if (kSearch != Search::kInPlace && lost > kPieces / 4) search(old_tags, block, places);

    std::byte* at = patch;
    auto put = [&](const void* from, size_t bytes) {
      std::memcpy(at, from, bytes);
      at += bytes;
    };
    uint64_t kept = 0;
    uint64_t moved = 0;
    for (size_t piece = 0; piece < kPieces; ++piece) {
      if (places[piece] == kLost) continue;
      (places[piece] == piece * kPieceWords ? kept : moved) |= uint64_t{1} << piece;
    }
    Fingerprint fingerprint = hash_(block);
    put(&fingerprint, sizeof fingerprint);
    put(&kept, kMaskBytes);
    if (kSearch != Search::kInPlace) put(&moved, kMaskBytes);
    for (; moved != 0; moved &= moved - 1) put(&places[std::countr_zero(moved)], 2);
    for_gaps(places, [&](size_t offset, size_t bytes) { put(block + offset, bytes); });
    return at - patch;
  }

  bool apply(std::span<const std::byte> patch, std::byte* block) override {
    const std::byte* at = patch.data();
    auto get = [&](void* to, size_t bytes) {
      std::memcpy(to, at, bytes);
      at += bytes;
    };
    Fingerprint fingerprint;
    uint64_t kept = 0;
    uint64_t moved = 0;
    get(&fingerprint, sizeof fingerprint);
    get(&kept, kMaskBytes);
    if (kSearch != Search::kInPlace) get(&moved, kMaskBytes);
    Places places;
    std::array<std::byte, kBlockBytes> built;
    for (size_t piece = 0; piece < kPieces; ++piece) {
      places[piece] = (kept >> piece & 1) != 0 ? piece * kPieceWords : kLost;
      if ((moved >> piece & 1) != 0) get(&places[piece], 2);
      if (places[piece] == kLost) continue;
      std::memcpy(&built[places[piece] * 8], block + piece * kPieceBytes, kPieceBytes);
    }
    for_gaps(places, [&](size_t offset, size_t bytes) { get(&built[offset], bytes); });
    if (hash_(built.data()) != fingerprint) return false;
    std::memcpy(block, built.data(), kBlockBytes);
    return true;
  }

 private:
  static constexpr size_t kWords = kBlockBytes / 8;
  static constexpr size_t kPieceWords = kPieceBytes / 8;
  static constexpr size_t kPieces = kBlockBytes / kPieceBytes;
  static constexpr size_t kMaskBytes = (kPieces + 7) / 8;
  static constexpr size_t kWindows = kWords - kPieceWords + 1;
  static constexpr uint16_t kLost = kWords;
  static_assert(kSearch != Search::kPairs || kTagBits <= 16);

  using Tags = std::array<uint32_t, kPieces>;
  using Places = std::array<uint16_t, kPieces>;  // The word at which each old piece now begins.

  static uint64_t word(const std::byte* block, size_t index) {
    uint64_t value;
    std::memcpy(&value, block + index * 8, 8);
    return value;
  }

  Tags tags_of(const std::byte* block) const {
    Tags tags;
    for (size_t piece = 0; piece < kPieces; ++piece) {
      uint64_t sum = 0;
#pragma GCC unroll 32
      for (size_t i = 0; i < kPieceWords; ++i) {
        sum += word(block, piece * kPieceWords + i) * weights_[i];
      }
      tags[piece] = sum >> (64 - kTagBits);
    }
    return tags;
  }

  void search(const Tags& tags, const std::byte* block, Places& places) const {
    std::array<uint64_t, kWords + 1> sums;
    sums[0] = 0;
#pragma GCC unroll 8
    for (size_t i = 0; i < kWords; ++i) sums[i + 1] = sums[i] + word(block, i) * weights_[i];
    std::array<uint32_t, kWords + kPieceWords> windows{};
#pragma GCC unroll 8
    for (size_t i = 0; i < kWindows; ++i) {
      windows[i] = (sums[i + kPieceWords] - sums[i]) * unweights_[i] >> (64 - kTagBits);
    }
    // The C library's search for a wide character uses the widest vectors that there are.
    constexpr bool kPaired = kSearch == Search::kPairs;
    constexpr size_t kStarts = kWindows - (kPaired ? kPieceWords : 0);
    std::array<wchar_t, kWords> haystack;
    for (size_t i = 0; i < kWords; ++i) {
      haystack[i] = windows[i] | (kPaired ? windows[i + kPieceWords] << 16 : 0);
    }
    for (size_t piece = 0; piece < kPieces; ++piece) {
      if (places[piece] != kLost) continue;
      size_t next = piece > 0 ? places[piece - 1] + kPieceWords : kLost;
      if (next < kWindows && windows[next] == tags[piece]) {
        places[piece] = next;
      } else if (!kPaired || piece + 1 < kPieces) {
        wchar_t needle = tags[piece] | (kPaired ? tags[piece + 1] << 16 : 0);
        if (const wchar_t* found = std::wmemchr(haystack.data(), needle, kStarts)) {
          places[piece] = found - haystack.data();
        }
      }
    }
  }

  static void for_gaps(Places places, auto visit) {
    if (kSearch != Search::kInPlace) std::ranges::sort(places);
    size_t done = 0;
    for (size_t place : places) {
      if (place == kLost) continue;
      if (place > done) visit(done * 8, (place - done) * 8);
      done = place + kPieceWords;
    }
    visit(done * 8, (kWords - done) * 8);
  }

  const Fingerprinter hash_{draw_random<FingerprintKey>()};
  std::array<uint64_t, kWords> weights_;
  std::array<uint64_t, kWords> unweights_;
};

}  // namespace pageferry::deltas
