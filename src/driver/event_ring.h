#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <optional>
#include <vector>

#include "base/check.h"
#include "core/driving.h"

namespace pageferry::driver {

// What a thread does, or what happens to it. waits.proto has the same, and explains each.
enum class Activity : uint8_t {
  kWaiting = 1,
  kLocking,
  kDeciding,
  kComparing,
  kSending,
  kReading,
  kPlacing,
  kDown,
  // The rest are moments.
  kTrapped,
  kAsked,
  kHeard,
  kAlso,
  kReceived,
  kWoken,
};

// Which of a migration's threads an event is of.
struct TraceThread {
  static constexpr uint8_t kFirstOfPool = LaneId::kCount + 3;

  constexpr TraceThread() = default;
  // NOLINTNEXTLINE(google-explicit-constructor): a lane has one thread.
  constexpr TraceThread(LaneId lane) : value(lane.value) {}
  static constexpr TraceThread observer() { return LaneId{LaneId::kCount + 1}; }
  static constexpr TraceThread any_of_pool() { return LaneId{LaneId::kCount + 2}; }
  static constexpr TraceThread of_pool(unsigned index) {
    return LaneId{static_cast<uint8_t>(std::min<unsigned>(kFirstOfPool + index, UINT8_MAX))};
  }

  bool is_lane() const { return value < LaneId::kCount; }
  auto operator<=>(const TraceThread&) const = default;

  uint8_t value = LaneId::kCount;  // By default, any thread but those above.
};

// Which fields are set depends on the activity. It never holds guest data.
struct TraceEvent {
  Instant time;
  Duration cpu{};     // That the thread has used in all, or zero if it was not read.
  Duration length{};  // Of a wait at most, or of what has just ended.
  Sequence frame;
  uint32_t first_chunk = 0;
  uint32_t bytes = 0;  // Of a frame. For a request, how far into its first chunk the page begins.
  uint16_t chunks = 0;
  uint16_t migration = 0;
  TraceThread thread;
  Activity activity = Activity::kDeciding;
  // Of a wait. A lane that is down has kNoLane if it has never been up.
  WaitReason reason = WaitReason::kNothingToSend;
  bool urgent = false;

  TraceEvent with(ChunkRange range) const {
    TraceEvent event = *this;
    event.first_chunk = static_cast<uint32_t>(range.first.value);
    event.chunks = static_cast<uint16_t>(std::min<uint64_t>(range.size(), UINT16_MAX));
    return event;
  }
  ChunkRange range() const { return {{first_chunk}, {uint64_t{first_chunk} + chunks}}; }
};

// The latest events of all of a host's migrations. Any number of threads may add and read at once,
// and none of them takes a lock, waits for another or allocates.
class EventRing {
 public:
  // It has all its memory from the start.
  explicit EventRing(size_t capacity) : slots_(capacity) {
    PF_CHECK(std::has_single_bit(capacity));
  }

  // ThreadSanitizer would keep a vector clock for each word that is released here, which takes
  // gigabytes, from an allocator on which realtime threads spin. The ring has only atomics, so
  // there is no race for it to find.
  [[gnu::no_sanitize_thread]] void add(const TraceEvent& event) {
    Slot& slot = slots_[added_.fetch_add(1, std::memory_order_relaxed) & (slots_.size() - 1)];
    auto words = std::bit_cast<Words>(event);
    slot[0].store(kBeingWritten, std::memory_order_relaxed);
    for (size_t i = words.size(); i-- > 0;) slot[i].store(words[i], std::memory_order_release);
  }

  // Calls `visit(event)` for each, the latest first, until that returns false. An event that is
  // being written is left out, or an older one stands in its place, so times are only roughly in
  // order.
  void read_back(auto visit) const {
    uint64_t added = added_.load(std::memory_order_relaxed);
    for (uint64_t place = added; place > 0 && added - place < slots_.size(); --place) {
      std::optional<TraceEvent> event = read(slots_[(place - 1) & (slots_.size() - 1)]);
      if (event && !visit(*event)) return;
    }
  }

 private:
  static_assert(std::has_unique_object_representations_v<TraceEvent>);
  using Words = std::array<uint64_t, sizeof(TraceEvent) / sizeof(uint64_t)>;
  using Slot = std::array<std::atomic<uint64_t>, Words().size()>;

  // The first word is the time. It is written last, and guards the others as in a sequence lock.
  static constexpr uint64_t kBeingWritten = 0;

  [[gnu::no_sanitize_thread]] static std::optional<TraceEvent> read(const Slot& slot) {
    Words words;
    for (size_t i = 0; i < words.size(); ++i) words[i] = slot[i].load(std::memory_order_acquire);
    if (words[0] == kBeingWritten || words[0] != slot[0].load(std::memory_order_relaxed)) return {};
    return std::bit_cast<TraceEvent>(words);
  }

  std::vector<Slot> slots_;
  alignas(64) std::atomic<uint64_t> added_ = 0;
};

}  // namespace pageferry::driver
