#include <lz4.h>
#include <zstd.h>

#include "deltas/method.h"
#include "deltas/pieces.h"

namespace pageferry::deltas {
namespace {

// As in precopy without deltas: the source copies a block and fingerprints the copy.
class WholeBlocks final : public Method {
 public:
  size_t tag_bytes() const override { return 0; }
  void tag(const std::byte*, std::byte*) override {}
  size_t encode(const std::byte*, const std::byte* block, std::byte* patch) override {
    std::memcpy(patch, block, kBlockBytes);
    kept_ = hash_(patch);
    return kBlockBytes;
  }
  bool apply(std::span<const std::byte> patch, std::byte* block) override {
    std::memcpy(block, patch.data(), kBlockBytes);
    return true;
  }

 private:
  const Fingerprinter hash_{draw_random<FingerprintKey>()};
  Fingerprint kept_{};
};

Compressor lz4() {
  auto step = [](auto function) {
    return [=](std::span<const std::byte> from, std::span<std::byte> to) -> size_t {
      return function(reinterpret_cast<const char*>(from.data()),
                      reinterpret_cast<char*>(to.data()), from.size(), to.size());
    };
  };
  return {step(LZ4_compress_default), step(LZ4_decompress_safe)};
}

Compressor zstd(int level) {
  std::shared_ptr<ZSTD_CCtx> packer(ZSTD_createCCtx(), ZSTD_freeCCtx);
  std::shared_ptr<ZSTD_DCtx> unpacker(ZSTD_createDCtx(), ZSTD_freeDCtx);
  return {[=](std::span<const std::byte> from, std::span<std::byte> to) {
            return ZSTD_compressCCtx(packer.get(), to.data(), to.size(), from.data(), from.size(),
                                     level);
          },
          [=](std::span<const std::byte> from, std::span<std::byte> to) {
            return ZSTD_decompressDCtx(unpacker.get(), to.data(), to.size(), from.data(),
                                       from.size());
          }};
}

template <size_t kPieceBytes, unsigned kTagBits, Search kSearch = Search::kInPlace>
Rival pieces() {
  constexpr std::array kNames = {"fixed", "rolling", "paired"};
  return {fmt::format("{}-{}-{}", kNames[std::to_underlying(kSearch)], kPieceBytes, kTagBits),
          std::make_shared<Pieces<kPieceBytes, kTagBits, kSearch>>()};
}

}  // namespace

std::vector<Rival> rivals(bool first_pass) {
  std::vector<Rival> all;
  auto add_with_compressors = [&](const Rival& plain) {
    all.push_back(plain);
    all.push_back({plain.name + "+lz4", plain.method, lz4()});
    all.push_back({plain.name + "+zstd", plain.method, zstd(1)});
  };
  add_with_compressors({"whole", std::make_shared<WholeBlocks>()});
  if (first_pass) return all;
  using enum Search;
  add_with_compressors(pieces<256, 16>());
  add_with_compressors(pieces<256, 16, kPairs>());
  all.insert(all.end(),
             {pieces<64, 16>(), pieces<128, 16>(), pieces<512, 16>(), pieces<1024, 16>(),
              pieces<256, 8>(), pieces<256, 12>(), pieces<256, 32>(), pieces<256, 16, kSingles>(),
              pieces<256, 32, kSingles>(), pieces<256, 12, kPairs>(), pieces<64, 16, kPairs>(),
              pieces<128, 16, kPairs>(), pieces<128, 8, kPairs>(), pieces<512, 16, kPairs>()});
  return all;
}

}  // namespace pageferry::deltas
