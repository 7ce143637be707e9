#include "roofline/processor.h"

#include <intel-ipsec-mb.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <limits>
#include <memory>

#include "roofline/cpu_time.h"

namespace pageferry::roofline {
namespace {

constexpr size_t kRecordBytes = 16 * kKiB;
constexpr size_t kColdBytes = 1 * kGiB;

double least_seconds_of(const auto& work) {
  double least = std::numeric_limits<double>::infinity();
  for (int i = 0; i < kTries; ++i) least = std::min(least, cpu_seconds_of(work));
  return least;
}

// Virtual machines seldom count cycles, so this times multiplications that wait for each other.
// Each takes three cycles, on every server's processor since 2017.
double measure_hertz() {
  constexpr int kRounds = 10'000'000, kCyclesEach = 4 * 3;
  auto multiply = [] {
    uint64_t x = 3;
    for (int i = 0; i < kRounds; ++i) {
      asm volatile("imul %0, %0; imul %0, %0; imul %0, %0; imul %0, %0" : "+r"(x));
    }
  };
  return kRounds * kCyclesEach / least_seconds_of(multiply);
}

// Calls `step` with the offset of each record in the cold memory.
double cost_of(const auto& step) {
  auto sweep = [&] {
    for (size_t at = 0; at < kColdBytes; at += kRecordBytes) {
      step(at);
      asm volatile("" : : : "memory");
    }
  };
  return least_seconds_of(sweep) / kColdBytes;
}

}  // namespace

Result<ProcessorLimits> measure_processor() {
  using Bytes = std::unique_ptr<uint8_t, decltype(&std::free)>;
  Bytes memory(static_cast<uint8_t*>(std::aligned_alloc(2 * kMiB, kColdBytes + 2 * kMiB)),
               std::free);
  std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> gcm(alloc_mb_mgr(0), free_mb_mgr);
  if (!memory || !gcm) return fail("allocate 1 GiB");
  ::madvise(memory.get(), kColdBytes + 2 * kMiB, MADV_HUGEPAGE);
  std::memset(memory.get(), 1, kColdBytes + 2 * kMiB);
  uint8_t *cold = memory.get(), *in = cold + kColdBytes, *out = in + kRecordBytes;

  IMB_ARCH code{};
  init_mb_mgr_auto(gcm.get(), &code);
  std::array<uint8_t, 16> secret{}, nonce{}, tag{};
  std::array<uint8_t, 5> header{};
  alignas(64) gcm_key_data key{};
  gcm_context_data message{};
  IMB_AES128_GCM_PRE(gcm, secret.data(), &key);
  auto cost_of_cipher = [&](aes_gcm_enc_dec_t cipher) {
    return cost_of([&](size_t) {
      cipher(&key, &message, out, in, kRecordBytes, nonce.data(), header.data(), header.size(),
             tag.data(), tag.size());
    });
  };

  return ProcessorLimits{
      .hertz = measure_hertz(),
      .uses_vaes = code == IMB_ARCH_AVX512 && (gcm->features & IMB_FEATURE_VAES) != 0,
      .copy_from_cold = cost_of([&](size_t at) { std::memcpy(out, cold + at, kRecordBytes); }),
      .copy_to_cold = cost_of([&](size_t at) { std::memcpy(cold + at, in, kRecordBytes); }),
      .seal = cost_of_cipher(gcm->gcm128_enc),
      .open = cost_of_cipher(gcm->gcm128_dec)};
}

}  // namespace pageferry::roofline
