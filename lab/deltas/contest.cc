#include "deltas/contest.h"

#include <cstring>
#include <ctime>

#include "agent/migration/tag_memory.h"
#include "base/tls_record.h"
#include "delta/differ.h"
#include "delta/patcher.h"
#include "os/random.h"
#include "wire/codec.h"

namespace pageferry::deltas {
namespace {

// Each step takes this many blocks in turn, so that the next finds few of them in a cache.
constexpr size_t kRoundBlocks = 16384;
// A batch stays within one page, as a fault's does. Those of bulk have less framing.
constexpr uint64_t kPageBlocks = 2 * kMiB / kBlockBytes;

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

class Contest {
 public:
  Contest(const Way& way, const Snapshots& snapshots) : way_(way), snapshots_(snapshots) {}

  Result<Score> run() {
    for (std::span rest = std::span(snapshots_.dirty); !rest.empty();) {
      blocks_ = rest.first(std::min(rest.size(), kRoundBlocks));
      rest = rest.subspan(blocks_.size());
      prepare();
      if (way_.patches) score_.tagging += cpu_time_of([&] { tag(); });
      score_.source += cpu_time_of([&] { send(); });
      score_.destination += cpu_time_of([&] { receive(); });
      for (const Parcel& parcel : parcels_) count_bytes(parcel);
      PF_TRY(check());
    }
    return score_;
  }

 private:
  using Bytes = std::vector<std::byte>;

  // A batch on its way.
  struct Parcel {
    size_t first = 0;  // In `blocks_`.
    size_t count = 0;
    std::vector<Piece> pieces;
    bool patched = false;
    size_t plain_bytes = 0;
    std::span<const std::byte> payload;
  };

  const std::byte* old_block(size_t i) const { return snapshots_.older + blocks_[i] * kBlockBytes; }
  const std::byte* new_block(size_t i) const { return snapshots_.newer + blocks_[i] * kBlockBytes; }
  std::byte* held(size_t i) { return &held_[i * kBlockBytes]; }

  // The blocks are known to be dirty, as with a log.
  void prepare() {
    parcels_.clear();
    for (size_t i = 0; i < blocks_.size(); ++i) {
      std::memcpy(held(i), old_block(i), kBlockBytes);
      if (i == 0 || parcels_.back().count == kChunkBlocks ||
          blocks_[i] / kPageBlocks != blocks_[i - 1] / kPageBlocks) {
        parcels_.push_back({.first = i});
      }
      ++parcels_.back().count;
      std::vector<Piece>& pieces = parcels_.back().pieces;
      ChunkIndex chunk{blocks_[i] / kChunkBlocks};
      if (pieces.empty() || pieces.back().chunk != chunk) pieces.push_back({chunk});
      pieces.back().comparable = pieces.back().blocks |= BlockMask{1} << blocks_[i] % kChunkBlocks;
    }
  }

  void tag() {
    for (size_t i = 0; i < blocks_.size(); ++i) {
      tags_.store(blocks_[i], tags_of(old_block(i), blocks_[i]));
    }
  }

  void send() {
    std::span room(link_);
    for (Parcel& parcel : parcels_) {
      parcel.plain_bytes = diff(parcel, way_.compressor.pack ? plain_ : room);
      size_t bytes = parcel.plain_bytes;
      if (way_.compressor.pack) bytes = way_.compressor.pack(std::span(plain_).first(bytes), room);
      parcel.payload = room.first(bytes);
      room = room.subspan(bytes);
    }
  }

  // Returns the length of the payload, whose copy into `room` stands for the one that TLS makes.
  size_t diff(Parcel& parcel, std::span<std::byte> room) {
    size_t data = 0;
    differ_.begin_batch();
    auto chunk_of = [&](const Piece& piece) {
      return snapshots_.newer + piece.chunk.value * kChunkBytes;
    };
    std::array<Fingerprint, kChunkBlocks> unlike_any{};
    for (const Piece& piece : parcel.pieces) differ_.prefetch(piece, chunk_of(piece), unlike_any);
    for (Piece& piece : parcel.pieces) {
      unlike_any = {};
      piece.changes = differ_.diff(piece, chunk_of(piece), unlike_any);
      data += std::popcount(piece.changes.data);
    }
    differ_.end_batch();
    std::span patches = differ_.patches();
    parcel.patched = !patches.empty();
    if (parcel.patched) return std::ranges::copy(patches, room.begin()).out - room.begin();
    for (size_t i = 0; i < data; ++i) {
      std::memcpy(&room[i * kBlockBytes], differ_.take_data(1).data(), kBlockBytes);
    }
    return data * kBlockBytes;
  }

  void receive() {
    for (const Parcel& parcel : parcels_) {
      std::span input = parcel.payload;
      if (way_.compressor.unpack) {
        input = std::span(plain_).first(way_.compressor.unpack(input, plain_));
      }
      size_t i = parcel.first;
      for (const Piece& piece : parcel.pieces) {
        for (BlockMask left = piece.blocks; left != 0; left &= left - 1, ++i) {
          if ((piece.changes.zeros & left & -left) != 0) {
            std::memset(held(i), 0, kBlockBytes);
          } else if (!parcel.patched) {
            std::memcpy(held(i), input.data(), kBlockBytes);
            input = input.subspan(kBlockBytes);
          } else if (!patcher_.apply(wire::take_patch(input).value(), held(i),
                                     held(i) + kBlockBytes)) {
            retry(i);
          }
        }
      }
    }
  }

  void retry(size_t i) {
    std::memcpy(held(i), new_block(i), kBlockBytes);
    ++score_.retries;
    score_.back_bytes += wire::link_bytes(wire::Mismatch{}) + wire::link_bytes(wire::Ack{});
    score_.forward_bytes += wire::link_bytes(wire::Chunk{.data = 1});
  }

  void count_bytes(const Parcel& parcel) {
    wire::Patches patches{.bytes = static_cast<uint32_t>(parcel.plain_bytes)};
    uint64_t as_chunks = 0;
    for (const Piece& piece : parcel.pieces) {
      patches.updates.push_back({});
      as_chunks += wire::link_bytes(wire::Chunk{.data = piece.changes.data});
    }
    score_.forward_bytes += parcel.patched ? wire::link_bytes(patches) : as_chunks;
    score_.forward_bytes += parcel.payload.size() - parcel.plain_bytes;
    score_.back_bytes += wire::link_bytes(wire::Ack{});
    if (way_.patches) count_tags(parcel);
  }

  void count_tags(const Parcel& parcel) {
    wire::TagReply reply;
    for (const Piece& piece : parcel.pieces)
      reply.request.chunks.push_back({piece.chunk, piece.blocks});
    for (size_t i = 0; i < parcel.count; ++i) reply.tags.push_back({});
    wire::FrameBuffer buffer;
    score_.forward_bytes += wire::encode(reply.request, buffer).size() + kTlsRecordOverhead;
    score_.back_bytes += wire::encode(reply, buffer).size() + kTlsRecordOverhead;
  }

  Result<> check() {
    for (size_t i = 0; i < blocks_.size(); ++i) {
      if (std::memcmp(held(i), new_block(i), kBlockBytes) != 0) {
        return fail("block {} came out wrong", blocks_[i]);
      }
    }
    return {};
  }

  const Way& way_;
  const Snapshots& snapshots_;
  const FingerprintKey key_ = draw_random<FingerprintKey>();
  const TagMemory tag_memory_{TagStore::bytes_for(snapshots_.blocks, snapshots_.blocks)};
  TagStore tags_{snapshots_.blocks, tag_memory_.bytes()};
  Differ differ_{key_, way_.patches ? &tags_ : nullptr};
  const Patcher patcher_{key_};
  Score score_;
  std::span<const uint64_t> blocks_;  // Of this round.
  std::vector<Parcel> parcels_;
  Bytes plain_ = Bytes(kChunkBytes);
  Bytes held_ = Bytes(std::min(kRoundBlocks, snapshots_.dirty.size()) * kBlockBytes);
  Bytes link_ = Bytes(2 * held_.size());  // Compressing can add bytes.
};

}  // namespace

Snapshots::Snapshots(std::span<const std::byte> old_memory, std::span<const std::byte> new_memory)
    : older(old_memory.data()),
      newer(new_memory.data()),
      blocks(std::min(old_memory.size(), new_memory.size()) / kBlockBytes) {
  for (uint64_t block = 0; block < blocks; ++block) {
    size_t at = block * kBlockBytes;
    if (std::memcmp(older + at, newer + at, kBlockBytes) != 0) dirty.push_back(block);
  }
}

Result<Score> play(const Way& way, const Snapshots& snapshots) {
  return Contest(way, snapshots).run();
}

}  // namespace pageferry::deltas
