#include "vmm/qemu/hooks/safety.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/resource.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "base/units.h"

namespace pageferry::qemu {
namespace {

TEST(SafetyDeathTest, ALineThatCannotBeWrittenIsLost) {
  auto say_to_a_full_disk = [] {
    ::dup2(::open("/dev/full", O_WRONLY), STDERR_FILENO);
    say("anything");
    ::_exit(0);
  };
  EXPECT_EXIT(say_to_a_full_disk(), testing::ExitedWithCode(0), "");
}

TEST(Safety, AnExceptionFailsItsStep) {
  Result<> step = catching([]() -> Result<> { throw std::out_of_range("no such member"); });
  EXPECT_THAT(step.error().message, testing::HasSubstr("no such member"));
}

// A sanitizer brings an allocator of its own.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)

// Exits with 0 if an allocation that has to wait for room gets it, and with 1 if it throws.
void allocate_without_room(bool waits) {
  rlimit usual{};
  ::getrlimit(RLIMIT_AS, &usual);
  std::promise<void> began;
  std::thread relief([&] {
    began.get_future().wait();
    std::this_thread::sleep_for(50ms);
    if (waits) ::setrlimit(RLIMIT_AS, &usual);
  });
  rlimit none{0, usual.rlim_max};
  ::setrlimit(RLIMIT_AS, &none);
  began.set_value();
  try {
    MemoryPatience patience(waits);
    void* volatile memory = ::operator new(256 * kMiB);
    ::_exit(memory != nullptr ? 0 : 2);
  } catch (const std::bad_alloc&) {
    ::_exit(1);
  }
}

TEST(SafetyDeathTest, AnAllocationWaitsForMemoryOnlyWhereThatIsAskedFor) {
  EXPECT_EXIT(allocate_without_room(true), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(allocate_without_room(false), testing::ExitedWithCode(1), "");
}

TEST(SafetyDeathTest, AThreadThatCannotBeHadIsAnError) {
  auto start_without_room = [] {
    pthread_attr_t vast;
    ::pthread_attr_init(&vast);
    ::pthread_attr_setstacksize(&vast, size_t{1} << 60);
    ::pthread_setattr_default_np(&vast);
    ::_exit(start_thread("none", [] {}) ? 1 : 0);
  };
  EXPECT_EXIT(start_without_room(), testing::ExitedWithCode(0), "");
}

#endif

}  // namespace
}  // namespace pageferry::qemu
