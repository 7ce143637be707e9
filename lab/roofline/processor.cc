#include "roofline/processor.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <limits>
#include <memory>

#include "net/gcm.h"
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
  if (!memory) return fail("allocate 1 GiB");
  if (Gcm::usable().empty()) return fail("this processor has no AES instructions");
  ::madvise(memory.get(), kColdBytes + 2 * kMiB, MADV_HUGEPAGE);
  std::memset(memory.get(), 1, kColdBytes + 2 * kMiB);
  uint8_t *cold = memory.get(), *in = cold + kColdBytes, *out = in + kRecordBytes;

  const Gcm& gcm = Gcm::usable().front();
  std::array<uint8_t, 16> secret{}, nonce{}, tag{};
  std::array<uint8_t, 5> header{};
  alignas(64) gcm_key_data key{};
  gcm_context_data message{};
  gcm.expand_key(secret.data(), &key);
  auto seal = [&](size_t) {
    gcm.begin(&key, &message, nonce.data(), header.data(), header.size());
    gcm.seal_part(&key, &message, out, in, kRecordBytes);
    gcm.finish_sealing(&key, &message, tag.data(), tag.size());
  };
  auto open = [&](size_t) {
    gcm.open(&key, &message, out, in, kRecordBytes, nonce.data(), header.data(), header.size(),
             tag.data(), tag.size());
  };

  return ProcessorLimits{
      .hertz = measure_hertz(),
      .uses_vaes = gcm.uses_vaes,
      .copy_from_cold = cost_of([&](size_t at) { std::memcpy(out, cold + at, kRecordBytes); }),
      .copy_to_cold = cost_of([&](size_t at) { std::memcpy(cold + at, in, kRecordBytes); }),
      .seal = cost_of(seal),
      .open = cost_of(open)};
}

}  // namespace pageferry::roofline
