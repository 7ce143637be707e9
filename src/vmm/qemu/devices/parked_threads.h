#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <span>

namespace pageferry::qemu {

// One of QEMU's CPUStates, which we only point to.
struct Vcpu;

// The threads of stopped vCPUs sleep here, where they can be given a job without being let go.
// QEMU's own condition would wake each of them for its big lock, and so one after another.
// Nothing here allocates, fails or knows of QEMU. Only seat_of(), sleep(), Seat::wake() and a
// seat's const methods may be called without the big lock.
class ParkedThreads {
 public:
  using Job = void(Vcpu*);
  enum class Mark { kNone, kWanted, kGiven };

  // Where one vCPU's thread sleeps. A vCPU that is plugged in at the address of one that has gone
  // gets the same seat, which is empty by then.
  class Seat {
   public:
    Vcpu* vcpu() const { return vcpu_; }
    bool is_parked() const { return (state_ & kParked) != 0; }
    // From park() until leave(). The thread has yet to look at its vCPU again, so it needs no
    // signal.
    bool is_taken() const { return state_ != 0; }
    // The thread says this first, so that it misses no wake().
    void park() { state_ = kAsleep; }
    // The thread has the big lock again.
    void leave() { state_ = 0; }
    // Ends the thread's sleep(), once it has done any job that it has.
    void wake();

    Mark mark = Mark::kNone;

   private:
    friend ParkedThreads;
    static constexpr uint32_t kTaken = 1, kParked = 2, kHasJob = 4;
    static constexpr uint32_t kAsleep = kTaken | kParked;

    std::atomic<Vcpu*> vcpu_ = nullptr;
    std::atomic<uint32_t> state_ = 0;
  };

  // Null if the vCPU has no seat.
  Seat* seat_of(const Vcpu* vcpu);
  // Gives the vCPU a seat unless it has one. Null if all are taken.
  Seat* claim(Vcpu* vcpu);
  // Does jobs until Seat::wake(). The thread calls it after Seat::park(), without the big lock.
  void sleep(Seat& seat);

  std::span<Seat* const> seats() const { return std::span(claimed_).first(claimed_count_); }
  // Has each parked thread whose seat is kWanted run `job` with its vCPU, all at once. Those seats
  // are then kGiven, and no other has changed. Until finish(), it may be called again with that
  // job.
  void start(Job* job);
  // Returns once all jobs are done.
  void finish();
  void run(Job* job) { start(job), finish(); }

 private:
  static constexpr uint32_t kSeatBits = 12, kSeats = 1 << kSeatBits;
  // The table stays sparse, so a search is short and ends.
  static constexpr uint32_t kMostVcpus = kSeats / 2;

  Seat& place_of(const Vcpu* vcpu);
  bool wake_next_worker();

  std::array<Seat, kSeats> seats_;
  std::array<Seat*, kMostVcpus> claimed_{};
  uint32_t claimed_count_ = 0;
  std::atomic<Job*> job_ = nullptr;
  // Those who have the job. Waking a thread takes microseconds, so they wake each other.
  std::array<Seat*, kMostVcpus> workers_{};
  std::atomic<uint32_t> worker_count_ = 0;
  std::atomic<uint32_t> next_to_wake_ = 0;
  std::atomic<uint32_t> unfinished_ = 0;
};

}  // namespace pageferry::qemu
