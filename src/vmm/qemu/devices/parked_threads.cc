#include "vmm/qemu/devices/parked_threads.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace pageferry::qemu {
namespace {

// Each worker wakes so many others before it does its own job.
constexpr int kFanOut = 2;

// std::atomic's wait() would spin and yield first, in hundreds of threads at once.
void sleep_while(std::atomic<uint32_t>& word, uint32_t value) {
  ::syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, value, nullptr);
}

void end_sleep_on(std::atomic<uint32_t>& word) {
  ::syscall(SYS_futex, &word, FUTEX_WAKE_PRIVATE, 1);
}

}  // namespace

void ParkedThreads::Seat::wake() {
  if ((state_.fetch_and(~kParked) & kParked) != 0) end_sleep_on(state_);
}

ParkedThreads::Seat& ParkedThreads::place_of(const Vcpu* vcpu) {
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  for (uint64_t index = reinterpret_cast<uintptr_t>(vcpu) * kGoldenRatio >> (64 - kSeatBits);;) {
    Seat& seat = seats_[index++ % kSeats];
    if (const Vcpu* owner = seat.vcpu_; owner == vcpu || owner == nullptr) return seat;
  }
}

ParkedThreads::Seat* ParkedThreads::seat_of(const Vcpu* vcpu) {
  Seat& seat = place_of(vcpu);
  return vcpu != nullptr && seat.vcpu_ == vcpu ? &seat : nullptr;
}

ParkedThreads::Seat* ParkedThreads::claim(Vcpu* vcpu) {
  Seat& seat = place_of(vcpu);
  if (seat.vcpu_ == vcpu) return &seat;
  if (claimed_count_ == kMostVcpus) return nullptr;
  claimed_[claimed_count_++] = &seat;
  seat.vcpu_ = vcpu;
  return &seat;
}

void ParkedThreads::sleep(Seat& seat) {
  for (uint32_t state = 0; (state = seat.state_) != Seat::kTaken;) {
    if (state == Seat::kAsleep) {
      sleep_while(seat.state_, state);
      continue;
    }
    for (int i = 0; i < kFanOut; ++i) wake_next_worker();
    job_.load()(seat.vcpu_);
    seat.state_ &= ~Seat::kHasJob;
    if (--unfinished_ == 0) end_sleep_on(unfinished_);
  }
}

void ParkedThreads::start(Job* job) {
  job_ = job;
  uint32_t count = worker_count_;
  for (Seat* seat : seats()) {
    if (seat->mark != Mark::kWanted || count == kMostVcpus) continue;
    ++unfinished_;
    uint32_t asleep = Seat::kAsleep;
    if (seat->state_.compare_exchange_strong(asleep, Seat::kAsleep | Seat::kHasJob)) {
      seat->mark = Mark::kGiven;
      workers_[count++] = seat;
    } else {
      --unfinished_;
    }
  }
  worker_count_ = count;
  wake_next_worker();
}

// A thread that has seen its job early has found nobody to wake, so some may still sleep.
void ParkedThreads::finish() {
  while (wake_next_worker()) {
  }
  while (const uint32_t left = unfinished_) sleep_while(unfinished_, left);
  worker_count_ = 0;
  next_to_wake_ = 0;
}

bool ParkedThreads::wake_next_worker() {
  for (uint32_t index = next_to_wake_; index < worker_count_;) {
    if (!next_to_wake_.compare_exchange_weak(index, index + 1)) continue;
    end_sleep_on(workers_[index]->state_);
    return true;
  }
  return false;
}

}  // namespace pageferry::qemu
