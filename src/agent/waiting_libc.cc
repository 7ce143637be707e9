// In the agent, a call that finds no memory, thread or descriptor waits until there is one, if its
// callers would otherwise abort. Those include the standard library and gRPC, so the program
// defines these functions in place of the C library's. The wait is as safe as a SIGSTOP, and
// host/headroom.h keeps it rare.

#include "agent/waiting_libc.h"

#include <dlfcn.h>
#include <fmt/core.h>
#include <malloc.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <thread>

#include "agent/host/resources/headroom.h"
#include "os/wait.h"

namespace pageferry {
namespace {

constexpr Duration kRetry = 5ms;
constexpr Duration kComplaintInterval = 1s;
constexpr Duration kLongestWaitInAStop = 1s;

constinit std::atomic<bool> is_stopping = false;

// It writes the line itself, because the log allocates.
void complain(std::string_view lack) {
  using namespace std::chrono;
  constinit static std::atomic<Instant> next;
  Instant due = next;
  if (now() < due || !next.compare_exchange_strong(due, now() + kComplaintInterval)) return;
  auto time = floor<microseconds>(system_clock::now());
  year_month_day date(floor<days>(time));
  hh_mm_ss clock(time - floor<days>(time));
  std::array<char, 256> line;
  auto written = fmt::format_to_n(
      line.data(), line.size(),
      R"({{"time":"{}-{:02}-{:02}T{:02}:{:02}:{:02}.{:06}Z","level":"warn","event":"waiting",)"
      R"("error":"{}"}})"
      "\n",
      int{date.year()}, unsigned{date.month()}, unsigned{date.day()}, clock.hours().count(),
      clock.minutes().count(), clock.seconds().count(), clock.subseconds().count(), lack);
  std::ignore = ::write(STDERR_FILENO, line.data(), written.out - line.data());
}

// Repeats `call` for as long as `is_short` says so of its result.
auto await(std::string_view lack, auto call, auto is_short) {
  for (Duration waited{};; waited += kRetry) {
    auto result = call();
    if (!is_short(result)) return result;
    if (is_stopping && waited >= kLongestWaitInAStop) ::_exit(0);
    complain(lack);
    std::this_thread::sleep_for(kRetry);
  }
}

[[maybe_unused]] int await_descriptor(auto open) {
  return await(kShortOfDescriptors, open, [](int fd) {
    return fd < 0 && (errno == EMFILE || errno == ENFILE || errno == ENOMEM);
  });
}

// No wait would help a size that only a mistake can ask for.
[[maybe_unused]] void* await_memory(size_t bytes, auto allocate) {
  return await(kShortOfMemory, allocate, [&](const void* memory) {
    bool failed = memory == nullptr || memory == MAP_FAILED;
    return failed && errno == ENOMEM && bytes > 0 && bytes < 4 * kGiB;
  });
}

template <typename Function>
Function* in_libc(const char* name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));
}

}  // namespace

void exit_rather_than_wait() { is_stopping = true; }

}  // namespace pageferry

using namespace pageferry;

// NOLINTBEGIN(*-reserved-identifier, *-identifier-naming, *-declaration-parameter-name)
extern "C" {

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*start)(void*),
                   void* argument) noexcept {
  return await(
      kShortOfThreads, [&] { return try_to_create_thread(thread, attributes, start, argument); },
      [](int error) { return error == EAGAIN; });
}

// ThreadSanitizer ignores gRPC's calls by their return address. Through these it would see gRPC
// open a descriptor, but not close it, and take the next one with that number for the same.
#ifndef __SANITIZE_THREAD__

int eventfd(unsigned count, int flags) noexcept {
  return await_descriptor([&] { return in_libc<decltype(eventfd)>("eventfd")(count, flags); });
}

int signalfd(int fd, const sigset_t* mask, int flags) noexcept {
  return await_descriptor([&] { return in_libc<decltype(signalfd)>("signalfd")(fd, mask, flags); });
}

int epoll_create1(int flags) noexcept {
  return await_descriptor([&] { return in_libc<decltype(epoll_create1)>("epoll_create1")(flags); });
}

#endif

// A sanitizer brings an allocator of its own.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)

// dlsym() allocates, so these are called by the second names that glibc has for the purpose.
void* __libc_malloc(size_t);
void* __libc_calloc(size_t, size_t);
void* __libc_realloc(void*, size_t);
void* __libc_memalign(size_t, size_t);

void* malloc(size_t bytes) noexcept {
  return await_memory(bytes, [&] { return __libc_malloc(bytes); });
}

void* calloc(size_t count, size_t size) noexcept {
  size_t bytes = 0;
  if (__builtin_mul_overflow(count, size, &bytes)) bytes = SIZE_MAX;
  return await_memory(bytes, [&] { return __libc_calloc(count, size); });
}

void* realloc(void* memory, size_t bytes) noexcept {
  return await_memory(bytes, [&] { return __libc_realloc(memory, bytes); });
}

void* memalign(size_t alignment, size_t bytes) noexcept {
  return await_memory(bytes, [&] { return __libc_memalign(alignment, bytes); });
}

void* aligned_alloc(size_t alignment, size_t bytes) noexcept { return memalign(alignment, bytes); }

int posix_memalign(void** memory, size_t alignment, size_t bytes) noexcept {
  *memory = memalign(alignment, bytes);
  return *memory != nullptr ? 0 : errno;
}

// Abseil takes the memory for gRPC's locks straight from the kernel. A file's mapping may fail.
void* mmap(void* at, size_t bytes, int access, int flags, int fd, off_t offset) noexcept {
  auto map = [&] { return try_to_map(at, bytes, access, flags, fd, offset); };
  return (flags & MAP_ANONYMOUS) != 0 ? await_memory(bytes, map) : map();
}

#endif

}  // extern "C"
// NOLINTEND(*-reserved-identifier, *-identifier-naming, *-declaration-parameter-name)
