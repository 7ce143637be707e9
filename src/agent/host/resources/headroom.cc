#include "agent/host/resources/headroom.h"

#include <dlfcn.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <latch>
#include <vector>

#include "base/limits.h"

namespace pageferry {
namespace {

using enum Error::Kind;

// docs/configuration.md states these.
constexpr size_t kHostDescriptors = 64;       // API callers, files, and a VMM that attaches again.
constexpr size_t kMigrationDescriptors = 32;  // What it opens as it starts, and keeps.
constexpr size_t kLaterDescriptors = 48;      // Its lanes, their successors, its state, lending.
constexpr size_t kMigrationThreads = 2 * kMaxLanesPerChannel + 8;
constexpr uint64_t kMigrationBytes = 2 * kMaxStateBytes;

size_t descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

// These are counted and not tried, because a VMM's reply that came meanwhile would be cut short.
Result<> check_descriptors(size_t own, size_t running) {
  struct stat table{};  // Its size is the number that are open.
  ::stat("/proc/self/fd", &table);
  size_t needed =
      table.st_size + own + running * kLaterDescriptors + max_strangers() + kHostDescriptors;
  if (needed <= descriptor_limit()) return {};
  return fail(kRefused, "{}; it has {} and needs over {}", kShortOfDescriptors, descriptor_limit(),
              needed);
}

Result<> try_memory(uint64_t bytes) {
  void* memory =
      try_to_map(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return fail(kRefused, "{}", kShortOfMemory);
  ::munmap(memory, bytes);
  return {};
}

// Threads have many limits, of which some are shared with other processes, so only trying tells.
Result<> try_threads(size_t count) {
  std::latch tried(1);
  auto stand_by = [](void* latch) -> void* {
    static_cast<std::latch*>(latch)->wait();
    return nullptr;
  };
  std::vector<pthread_t> threads;
  threads.reserve(count);
  for (pthread_t thread{};
       threads.size() < count && try_to_create_thread(&thread, nullptr, stand_by, &tried) == 0;) {
    threads.push_back(thread);
  }
  tried.count_down();
  for (pthread_t thread : threads) ::pthread_join(thread, nullptr);
  if (threads.size() == count) return {};
  return fail(kRefused, "{}", kShortOfThreads);
}

// A migration starts its threads as it prepares, so of those under way only the latest may still
// lack some.
Result<> try_threads_and_memory(size_t migrations) {
  if (migrations == 0) return {};
  size_t starting = std::min<size_t>(migrations, 2);
  PF_TRY(try_memory(starting * kMigrationBytes));
  return try_threads(starting * kMigrationThreads);
}

}  // namespace

size_t max_strangers() {
  return std::clamp(descriptor_limit() / 8, 2 * kMaxLanesPerChannel, kMaxHandshakes);
}

Result<> check_headroom_for_migration(size_t running) {
  PF_TRY(check_descriptors(kMigrationDescriptors, running + 1));
  return try_threads_and_memory(running + 1);
}

Result<> check_headroom_for_vm(size_t running) {
  PF_TRY(check_descriptors(0, running));
  return try_threads_and_memory(std::min<size_t>(running, 1));
}

Result<> check_headroom_for_connection(size_t running) { return check_descriptors(1, running); }

int try_to_create_thread(pthread_t* thread, const pthread_attr_t* attributes, void* (*start)(void*),
                         void* argument) {
  auto* create = reinterpret_cast<decltype(&pthread_create)>(::dlsym(RTLD_NEXT, "pthread_create"));
  return create(thread, attributes, start, argument);
}

void* try_to_map(void* at, size_t bytes, int access, int flags, int fd, off_t offset) {
  return ::mmap64(at, bytes, access, flags, fd, offset);
}

}  // namespace pageferry
