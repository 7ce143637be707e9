#pragma once

#include <memory>
#include <mutex>

#include "core/link/grantor.h"
#include "core/link/link_scheduler.h"
#include "core/link/zeroing_turns.h"
#include "core/settings.h"
#include "driver/hash_pool.h"
#include "driver/seam/runtime.h"
#include "driver/tracer.h"

namespace pageferry::driver {

// What the migrations of one agent share. It outlives them.
class Host {
 public:
  // docs/configuration.md explains each.
  struct Options {
    Settings settings;
    Rate rate;
    Rate max_rate;
    uint64_t bulk_ahead = 0;
    double contended_share = 0.5;
    unsigned urgent_lanes = 0;
    unsigned bulk_lanes = 0;
    unsigned hash_threads = 0;
    size_t kept_events = 1;  // A power of two.
    Instant reattached_by;   // Until then, the VMMs of an earlier agent may yet come back.
  };

  Host(Runtime& runtime, const Options& its_options)
      : options(its_options),
        link_mutex(runtime.make_mutex()),
        link(options.rate, options.bulk_ahead, options.contended_share),
        hash_pool(runtime, options.hash_threads),
        events(options.kept_events),
        postcopies_mutex_(runtime.make_mutex()),
        zeroing_mutex_(runtime.make_mutex()),
        grantor_mutex_(runtime.make_mutex()),
        grantor_(options.rate) {
    if (options.max_rate > Rate()) link.limit().set(options.max_rate);
  }

  // Returns `use(Grantor&)`. The grantor calls Destinations, so hold none of their locks. Every
  // arriving VM's faults may need this lock, so `use` enters a core only by SharedCore::glance().
  auto with_grantor(auto use) {
    std::scoped_lock lock(*grantor_mutex_);
    return use(grantor_);
  }

  // The same for news of faults and data, which matter only while several hosts send to this one.
  void with_grantor_if_shared(auto use) {
    if (grantor_.is_shared()) with_grantor(use);
  }

  // Returns `use(Postcopies&)`, which knows the VMs that are arriving.
  auto with_postcopies(auto use) {
    std::scoped_lock lock(*postcopies_mutex_);
    return use(postcopies_);
  }

  // Returns `use(ZeroingTurns&)`.
  auto with_zeroing_turns(auto use) {
    std::scoped_lock lock(*zeroing_mutex_);
    return use(zeroing_turns_);
  }

  const Options options;
  const std::unique_ptr<Mutex> link_mutex;  // Covers the link and every Source.
  LinkScheduler link;
  WriteGate& write_gate = link.gate();  // It needs no lock.
  HashPool hash_pool;
  EventRing events;
  std::atomic<uint16_t> migrations_traced = 0;  // Each takes its number in the ring from this.

 private:
  const std::unique_ptr<Mutex> postcopies_mutex_;
  Postcopies<AttemptId> postcopies_;
  const std::unique_ptr<Mutex> zeroing_mutex_;
  ZeroingTurns zeroing_turns_;
  const std::unique_ptr<Mutex> grantor_mutex_;
  Grantor grantor_;
};

}  // namespace pageferry::driver
