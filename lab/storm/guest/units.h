// The guest's data, in units of UNIT_BYTES. A unit's bytes are a function of the seed, its place
// and its version, and versions are kept apart from the units. So no unit that is zeroed, torn,
// misplaced or stale looks right. Any vCPUs may call at once, and a wrong unit ends in fail().
#pragma once

#include <stdbool.h>
#include <stdint.h>

static inline uint64_t mix(uint64_t x) {
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
  x = (x ^ x >> 27) * 0x94d049bb133111eb;
  return x ^ x >> 31;
}

// Gives a unit its first content.
void unit_fill(uint64_t unit);

// Loads from the unit and from its version, with no lock held, and returns the ticks that it took.
uint64_t unit_probe(uint64_t unit);

// Checks all of the unit, and returns how often it has been rewritten, modulo 2^15.
uint64_t unit_read(uint64_t unit);

// Checks all of the unit, and gives it a new version.
void unit_rewrite(uint64_t unit);
