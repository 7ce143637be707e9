#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/limits.h"

namespace pageferry::deltas {

// One way to bring a dirty block up to date. Each call gets room for the most that it can write.
class Method {
 public:
  static constexpr size_t kMaxTagBytes = 256;
  static constexpr size_t kMaxPatchBytes = kBlockBytes + 256;

  virtual ~Method() = default;

  // What the source must know of each old block, packed. It is kept there, or sent back to it.
  virtual size_t tag_bytes() const = 0;
  virtual void tag(const std::byte* old_block, std::byte* tags) = 0;
  // Returns the patch's length.
  virtual size_t encode(const std::byte* tags, const std::byte* block, std::byte* patch) = 0;
  // Turns `block` from old into new. False means that the check failed, and all of it must be sent.
  virtual bool apply(std::span<const std::byte> patch, std::byte* block) = 0;
};

// Compresses what follows one frame. Both calls return the length of what they wrote.
struct Compressor {
  using Step = std::function<size_t(std::span<const std::byte> from, std::span<std::byte> to)>;

  Step pack;
  Step unpack;
};

struct Rival {
  std::string name;
  std::shared_ptr<Method> method;
  Compressor compressor{};
};

// Whole blocks come first. In a first pass the destination holds nothing, so only they take part.
std::vector<Rival> rivals(bool first_pass);

}  // namespace pageferry::deltas
