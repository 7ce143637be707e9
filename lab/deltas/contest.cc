#include "deltas/contest.h"

#include <cstring>
#include <ctime>

#include "base/tls_record.h"
#include "wire/frames.h"

namespace pageferry::deltas {
namespace {

// Each step takes this many blocks in turn, so that the next finds few of them in a cache.
constexpr size_t kRoundBlocks = 16384;

Duration cpu_time_of(auto work) {
  auto now = [] {
    timespec time{};
    ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  };
  Duration start = now();
  work();
  return now() - start;
}

uint64_t framed(uint64_t payload) {
  return wire::link_bytes(wire::Chunk{}) + payload + payload / kTlsRecordBytes * kTlsRecordOverhead;
}

class Contest {
 public:
  Contest(const Rival& rival, const Snapshots& snapshots)
      : method_(*rival.method), compressor_(rival.compressor), snapshots_(snapshots) {}

  Result<Score> run() {
    for (std::span rest = std::span(snapshots_.dirty); !rest.empty();) {
      blocks_ = rest.first(std::min(rest.size(), kRoundBlocks));
      rest = rest.subspan(blocks_.size());
      prepare();
      score_.tagging += cpu_time_of([&] { tag(); });
      score_.source += cpu_time_of([&] { send(); });
      score_.destination += cpu_time_of([&] { receive(); });
      PF_TRY(check());
    }
    return score_;
  }

 private:
  // The dirty blocks of one chunk travel in one frame.
  struct Frame {
    size_t first;
    size_t end;
    std::span<const std::byte> payload;
  };

  const std::byte* old_block(size_t i) const { return snapshots_.older + blocks_[i] * kBlockBytes; }
  const std::byte* new_block(size_t i) const { return snapshots_.newer + blocks_[i] * kBlockBytes; }
  std::byte* held(size_t i) { return &held_[i * kBlockBytes]; }
  std::byte* tags(size_t i) { return &tags_[i * Method::kMaxTagBytes]; }

  void prepare() {
    frames_.clear();
    for (size_t i = 0; i < blocks_.size(); ++i) {
      std::memcpy(held(i), old_block(i), kBlockBytes);
      if (i == 0 || blocks_[i] / kChunkBlocks != blocks_[i - 1] / kChunkBlocks) {
        frames_.push_back({i});
      }
      frames_.back().end = i + 1;
    }
  }

  void tag() {
    for (size_t i = 0; i < blocks_.size(); ++i) method_.tag(old_block(i), tags(i));
  }

  void send() {
    std::span room(link_);
    for (Frame& frame : frames_) {
      std::span plain = compressor_.pack ? std::span(plain_) : room;
      size_t bytes = 0;
      for (size_t i = frame.first; i < frame.end; ++i) {
        bytes += lengths_[i] = method_.encode(tags(i), new_block(i), &plain[bytes]);
      }
      if (compressor_.pack) bytes = compressor_.pack(plain.first(bytes), room);
      frame.payload = room.first(bytes);
      room = room.subspan(bytes);
      score_.forward_bytes += framed(bytes);
      size_t tag_bytes = (frame.end - frame.first) * method_.tag_bytes();
      if (tag_bytes > 0) score_.back_bytes += framed(tag_bytes);
    }
  }

  void receive() {
    for (const Frame& frame : frames_) {
      std::span rest = frame.payload;
      if (compressor_.unpack) rest = std::span(plain_).first(compressor_.unpack(rest, plain_));
      for (size_t i = frame.first; i < frame.end; rest = rest.subspan(lengths_[i++])) {
        if (method_.apply(rest.first(lengths_[i]), held(i))) continue;
        std::memcpy(held(i), new_block(i), kBlockBytes);
        ++score_.retries;
        score_.back_bytes += framed(0);
        score_.forward_bytes += framed(kBlockBytes);
      }
    }
  }

  Result<> check() {
    for (size_t i = 0; i < blocks_.size(); ++i) {
      if (std::memcmp(held(i), new_block(i), kBlockBytes) != 0) {
        return fail("block {} came out wrong", blocks_[i]);
      }
    }
    return {};
  }

  using Bytes = std::vector<std::byte>;

  Method& method_;
  const Compressor& compressor_;
  const Snapshots& snapshots_;
  const size_t most_ = std::min(kRoundBlocks, snapshots_.dirty.size());
  Score score_;
  std::span<const size_t> blocks_;  // Of this round.
  std::vector<Frame> frames_;
  std::vector<size_t> lengths_ = std::vector<size_t>(most_);
  Bytes tags_ = Bytes(most_ * Method::kMaxTagBytes);
  Bytes link_ = Bytes(2 * most_ * Method::kMaxPatchBytes);  // Compressing can add bytes.
  Bytes plain_ = Bytes(kChunkBlocks * Method::kMaxPatchBytes);
  Bytes held_ = Bytes(most_ * kBlockBytes);  // The destination's memory.
};

}  // namespace

Snapshots::Snapshots(std::span<const std::byte> old_memory, std::span<const std::byte> new_memory)
    : older(old_memory.data()), newer(new_memory.data()) {
  for (size_t block = 0; block < std::min(old_memory.size(), new_memory.size()) / kBlockBytes;
       ++block) {
    size_t at = block * kBlockBytes;
    if (std::memcmp(older + at, newer + at, kBlockBytes) != 0) dirty.push_back(block);
  }
}

Result<Score> play(const Rival& rival, const Snapshots& snapshots) {
  return Contest(rival, snapshots).run();
}

}  // namespace pageferry::deltas
