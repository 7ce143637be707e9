#include "vmm/qemu/devices/parked_threads.h"

#include <gtest/gtest.h>

#include <memory>
#include <mutex>
#include <thread>
#include <vector>

namespace pageferry::qemu {

struct Vcpu {
  std::thread::id thread;
  int jobs = 0, jobs_elsewhere = 0;
};

namespace {

using Mark = ParkedThreads::Mark;

void count_job(Vcpu* vcpu) {
  ++(vcpu->thread == std::this_thread::get_id() ? vcpu->jobs : vcpu->jobs_elsewhere);
}

// Threads that park again whenever they are woken, as those of a stopped VM do.
class ParkedThreadsTest : public testing::Test {
 protected:
  ParkedThreadsTest() {
    for (Vcpu& vcpu : vcpus) {
      threads_.emplace_back([this, &vcpu, seat = parked->claim(&vcpu)] {
        std::unique_lock lock(big_lock);
        vcpu.thread = std::this_thread::get_id();
        while (!ends_) {
          seat->park();
          lock.unlock();
          parked->sleep(*seat);
          lock.lock();
          seat->leave();
        }
      });
    }
  }

  ~ParkedThreadsTest() override {
    std::scoped_lock lock(big_lock);
    ends_ = true;
    for (auto* seat : parked->seats()) seat->wake();
  }

  void await_all_parked() {
    for (auto* seat : parked->seats()) {
      while (!seat->is_parked()) std::this_thread::yield();
    }
  }

  std::vector<Vcpu> vcpus{40};
  std::unique_ptr<ParkedThreads> parked = std::make_unique<ParkedThreads>();
  std::mutex big_lock;

 private:
  bool ends_ = false;
  std::vector<std::jthread> threads_;
};

TEST_F(ParkedThreadsTest, OnlyWantedThreadsThatAreParkedRunAJobAndStayParked) {
  await_all_parked();
  std::scoped_lock lock(big_lock);
  for (auto* seat : parked->seats().subspan(1)) seat->mark = Mark::kWanted;
  parked->seats()[1]->wake();
  parked->run(count_job);
  for (size_t i = 0; i < vcpus.size(); ++i) {
    auto* seat = parked->seat_of(&vcpus[i]);
    EXPECT_EQ(vcpus[i].jobs, i >= 2 ? 1 : 0);
    EXPECT_EQ(seat->mark, i == 0 ? Mark::kNone : i == 1 ? Mark::kWanted : Mark::kGiven);
    EXPECT_EQ(seat->is_parked(), i != 1);
  }
}

TEST_F(ParkedThreadsTest, MarksSayWhoHasRunAJobWhileThreadsAreWokenWithoutTheLock) {
  std::jthread waker([this](const std::stop_token& stop) {
    for (size_t i = 0; !stop.stop_requested(); i += 7, std::this_thread::yield())
      parked->seat_of(&vcpus[i % vcpus.size()])->wake();
  });
  for (int round = 0; round < 300; ++round) {
    std::this_thread::yield();
    std::scoped_lock lock(big_lock);
    for (size_t i = 0; auto* seat : parked->seats()) {
      seat->mark = Mark::kWanted;
      if (++i % 7 == 0) parked->start(count_job);
    }
    parked->run(count_job);
    for (auto* seat : parked->seats()) {
      // A seat that stayed kWanted would get the next round's job before its turn, and again at it.
      const Mark mark = std::exchange(seat->mark, Mark::kNone);
      ASSERT_EQ(std::exchange(seat->vcpu()->jobs, 0), mark == Mark::kGiven ? 1 : 0);
      ASSERT_EQ(seat->vcpu()->jobs_elsewhere, 0);
    }
  }
}

TEST(ParkedThreads, AVcpuKeepsItsSeatAndNoneIsGivenOnceTheTableIsFull) {
  auto parked = std::make_unique<ParkedThreads>();
  std::vector<Vcpu> vcpus(5000);
  size_t seated = 0;
  for (Vcpu& vcpu : vcpus) seated += parked->claim(&vcpu) != nullptr ? 1 : 0;
  EXPECT_EQ(seated, 2048);
  for (size_t i = 0; i < vcpus.size(); ++i) {
    EXPECT_EQ(parked->seat_of(&vcpus[i]), i < seated ? parked->seats()[i] : nullptr);
    EXPECT_EQ(parked->claim(&vcpus[i]), parked->seat_of(&vcpus[i]));
  }
  EXPECT_EQ(parked->seat_of(nullptr), nullptr);
}

}  // namespace
}  // namespace pageferry::qemu
