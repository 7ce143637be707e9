#include "agent/observing/thread_names.h"

#include <gmock/gmock.h>
#include <pthread.h>
#include <unistd.h>

#include <thread>

namespace pageferry {
namespace {

TEST(ThreadNames, KnowsThreadsThatStartLaterAndNoOtherProcesses) {
  ThreadNames names;
  EXPECT_EQ(names.find(::getpid(), ThreadId(::getppid())), std::nullopt);
  std::jthread([&] {
    ::pthread_setname_np(::pthread_self(), "CPU 0/KVM");
    EXPECT_EQ(names.find(::getpid(), ThreadId(::gettid())), "CPU 0/KVM");
  });
}

TEST(ThreadNames, TakesNoThreadForForeignIfItCannotLook) {
  EXPECT_EQ(ThreadNames().find(0, {7}), "");
}

}  // namespace
}  // namespace pageferry
