#include <pthread.h>

#include <cstdlib>

#include "vmm/library/test_vmm.h"

// A sanitizer brings an allocator of its own.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)

namespace {

// So many allocations on the library's threads succeed, and then a few fail.
constinit std::atomic<int64_t> allocations_left = INT64_MAX;
constexpr int kFailures = 3;

bool is_library_thread() {
  char name[16] = {};
  ::pthread_getname_np(::pthread_self(), name, sizeof name);
  return std::string_view(name).starts_with("pf-");
}

}  // namespace

[[gnu::noinline]] void* operator new(size_t bytes) {
  if (allocations_left < 1000 && is_library_thread()) {
    if (int64_t left = --allocations_left; left < 0 && left >= -kFailures) throw std::bad_alloc();
  }
  return std::malloc(bytes);
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, size_t) noexcept { std::free(memory); }

namespace pageferry {
namespace {

class ShortageTest : public LibraryTest, public testing::WithParamInterface<int> {
 protected:
  // A VMM whose callbacks only count.
  void attach_counting() {
    pageferry_options chosen = options();
    chosen.callbacks.pause = [](void* self) { return of(self).running_ = false, 0; };
    chosen.callbacks.save = [](void*, pageferry_state* state) {
      return pageferry_state_append(state, "state", 5);
    };
    chosen.callbacks.resume = [](void* self) { return of(self).running_ = true, 0; };
    chosen.callbacks.ended = [](void* self, pageferry_ending) { ++of(self).endings_; };
    std::jthread admitting([&] { restart_agent(); });
    vm_ = pageferry_attach(&chosen);
  }

  // Waits for `done()`, and lets the VMM attach again meanwhile.
  void await(auto done) {
    while (!done()) {
      pollfd caller{listener_.get(), POLLIN};
      wait_for({&caller, 1}, now() + 1ms);
      if (caller.revents == 0) continue;
      if (auto again = VmmSession::accept(accept(), kNever))
        std::ignore = session().reconnect(**again);
    }
  }
  bool succeeds(auto answer) {
    await([&] { return answer.wait_for(0s) == std::future_status::ready; });
    return answer.get().has_value();
  }

  static ShortageTest& of(void* self) {
    return static_cast<ShortageTest&>(*static_cast<LibraryTest*>(self));
  }

  std::atomic<bool> running_ = true;
  std::atomic<int> endings_ = 0;
};

TEST_P(ShortageTest, AVmRunsOnWhicheverAllocationFails) {
  attach_counting();
  allocations_left = GetParam();
  if (succeeds(agent_->begin(ledger_))) succeeds(agent_->pause());
  EXPECT_TRUE(succeeds(agent_->resume()));
  session().end(PAGEFERRY_STAYED);
  await([&] { return endings_ > 0; });
  EXPECT_TRUE(succeeds(agent_->resume()));
  allocations_left = INT64_MAX;
  EXPECT_TRUE(running_ && session().alive());
  EXPECT_EQ(endings_, 1);
  pageferry_detach(std::exchange(vm_, nullptr));
}

INSTANTIATE_TEST_SUITE_P(Nth, ShortageTest, testing::Range(0, 40));

}  // namespace
}  // namespace pageferry

#endif
