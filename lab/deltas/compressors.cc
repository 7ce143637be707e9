#include <lz4.h>
#include <zstd.h>

#include <memory>

#include "deltas/contest.h"

namespace pageferry::deltas {

Compressor lz4() {
  auto step = [](auto function) {
    return [=](std::span<const std::byte> from, std::span<std::byte> to) -> size_t {
      return function(reinterpret_cast<const char*>(from.data()),
                      reinterpret_cast<char*>(to.data()), from.size(), to.size());
    };
  };
  return {step(LZ4_compress_default), step(LZ4_decompress_safe)};
}

Compressor zstd() {
  constexpr int kLevel = 1;
  std::shared_ptr<ZSTD_CCtx> packer(ZSTD_createCCtx(), ZSTD_freeCCtx);
  std::shared_ptr<ZSTD_DCtx> unpacker(ZSTD_createDCtx(), ZSTD_freeDCtx);
  return {[=](std::span<const std::byte> from, std::span<std::byte> to) {
            return ZSTD_compressCCtx(packer.get(), to.data(), to.size(), from.data(), from.size(),
                                     kLevel);
          },
          [=](std::span<const std::byte> from, std::span<std::byte> to) {
            return ZSTD_decompressDCtx(unpacker.get(), to.data(), to.size(), from.data(),
                                       from.size());
          }};
}

}  // namespace pageferry::deltas
