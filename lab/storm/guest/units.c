#include "units.h"

#include "board.h"
#include "kernel.h"

typedef uint64_t Pair __attribute__((vector_size(16)));
enum { kPairs = UNIT_BYTES / sizeof(Pair), kWriterNs = 20000 };

// An odd version means that the unit is being written.
static uint16_t* version_of(uint64_t unit) { return (uint16_t*)VERSIONS_ADDRESS + unit; }
static Pair* data_of(uint64_t unit) { return (Pair*)(DATA_ADDRESS + unit * UNIT_BYTES); }

// A unit's words rise by a step. Both the first and the step are drawn anew for each version.
struct Content {
  Pair next;
  Pair step;
};

static struct Content content_of(uint64_t unit, uint16_t version) {
  uint64_t key = mix(control()->seed + (unit << 16 | version));
  return (struct Content){{key, mix(key)}, {mix(key + 1) | 1, mix(key + 2) | 1}};
}

static void write(uint64_t unit, uint16_t version) {
  struct Content content = content_of(unit, version);
  for (int i = 0; i < kPairs; ++i) data_of(unit)[i] = content.next += content.step;
}

static bool holds(uint64_t unit, uint16_t version) {
  struct Content content = content_of(unit, version);
  Pair wrong = {0, 0};
  for (int i = 0; i < kPairs; ++i) wrong |= data_of(unit)[i] ^ (content.next += content.step);
  return (wrong[0] | wrong[1]) == 0;
}

// The writer may have lost its core, so this does not spin for long.
static uint16_t await_version(uint64_t unit) {
  for (int tries = 0;; ++tries) {
    uint16_t version = __atomic_load_n(version_of(unit), __ATOMIC_ACQUIRE);
    if (version % 2 == 0) return version;
    tries < 200 ? __builtin_ia32_pause() : nap(kWriterNs * (tries - 199), control()->news);
  }
}

void unit_fill(uint64_t unit) { write(unit, 0); }

uint64_t unit_probe(uint64_t unit) {
  uint64_t began = tick();
  (void)*(volatile uint16_t*)version_of(unit);
  (void)*(volatile uint64_t*)data_of(unit);
  return tick() - began;
}

uint64_t unit_read(uint64_t unit) {
  for (;;) {
    uint16_t version = await_version(unit);
    bool is_right = holds(unit, version);
    __atomic_thread_fence(__ATOMIC_ACQUIRE);
    if (__atomic_load_n(version_of(unit), __ATOMIC_RELAXED) != version) continue;
    if (!is_right) fail("a read found wrong data");
    return version / 2;
  }
}

void unit_rewrite(uint64_t unit) {
  uint16_t version;
  do {
    version = await_version(unit);
  } while (!__sync_bool_compare_and_swap(version_of(unit), version, version + 1));
  if (!holds(unit, version)) fail("a write found wrong data");
  write(unit, version + 2);
  __atomic_store_n(version_of(unit), version + 2, __ATOMIC_RELEASE);
  ++arena()->units_written;
}
