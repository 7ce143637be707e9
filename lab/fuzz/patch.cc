// Feeds the patch decoder any bytes, and has the matcher make patches for any edits and any tags.

#include <random>
#include <vector>

#include "base/check.h"
#include "delta/patcher.h"
#include "delta/tags.h"
#include "fuzz/input.h"

namespace pageferry::fuzz {
namespace {

// On the heap and of the exact size, so that ASan sees any byte too far.
using Bytes = std::vector<std::byte>;

constexpr FingerprintKey kKey{1, 2};

// Nothing but a whole block is accepted without its fingerprint, and no refused move is written.
bool check_applying(const wire::Patch& patch, Bytes& block) {
  static const Patcher patcher(kKey);
  static const Fingerprinter hash(kKey);
  Bytes before = block;
  bool accepted = patcher.apply(patch, block.data());
  bool is_whole = patch.slices == wire::kAllSlices && patch.moved == 0;
  PF_CHECK(accepted == (is_whole || hash(block.data()) == patch.fingerprint));
  PF_CHECK(accepted || patch.moved == 0 || block == before);
  return accepted;
}

void decode_anything(Input& input, Bytes block) {
  std::span given = input.bytes(SIZE_MAX);
  Bytes stream(given.begin(), given.end());
  for (std::span<const std::byte> rest = stream;;) {
    size_t before = rest.size();
    Result<wire::Patch> patch = wire::take_patch(rest);
    if (!patch) return;
    PF_CHECK(rest.size() < before);
    check_applying(*patch, block);
  }
}

Bytes edited(Bytes block, Input& input) {
  for (unsigned left = input.below(6); left > 0; --left) {
    size_t unit = input.rarely() ? 1 : wire::kWordBytes;
    auto place = [&] { return input.raw<uint16_t>() * unit % kBlockBytes; };
    size_t to = place();
    size_t from = place();
    size_t count = std::min(place() + 1, kBlockBytes - std::max(to, from));
    if (input.flag()) {
      std::memmove(&block[to], &block[from], count);
    } else {
      std::memset(&block[to], input.flag() ? 0 : input.raw<uint8_t>(), count);
    }
  }
  return block;
}

void make_and_apply(Input& input, const Bytes& old) {
  static const Fingerprinter hash(kKey);
  Bytes wanted = edited(old, input);
  uint64_t number = input.number();
  Tags held = input.rarely() ? input.raw<Tags>() : tags_of(old.data(), number);
  wire::Recipe recipe =
      Matcher().match(held, tags_of(wanted.data(), number), wanted.data(), number);

  Bytes encoded(wire::patch_bytes(recipe));
  PF_CHECK(wire::put_patch(encoded, recipe, hash(wanted.data()), wanted.data()).empty());
  std::span<const std::byte> rest = encoded;
  wire::Patch patch = wire::take_patch(rest).value();
  PF_CHECK(rest.empty());

  for (Bytes block : {old, wanted, edited(old, input)}) {
    bool was_right = block == wanted;
    bool accepted = check_applying(patch, block);
    PF_CHECK(accepted == (block == wanted) && (accepted || !was_right));
  }
}

void run(Input input) {
  std::independent_bits_engine<std::minstd_rand, 8, unsigned> noise(input.raw<uint8_t>());
  Bytes block(kBlockBytes);
  for (std::byte& byte : block) byte = static_cast<std::byte>(noise());
  block = edited(block, input);
  if (input.flag()) return make_and_apply(input, block);
  decode_anything(input, block);
}

}  // namespace
}  // namespace pageferry::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  pageferry::fuzz::run({data, size});
  return 0;
}
