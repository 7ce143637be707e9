#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <nlohmann/json.hpp>

#include "guest/board.h"
#include "guest/saved_state.h"
#include "guest/vcpu.h"

namespace pageferry::guest {

// One copy of a VM: its memory and vCPUs, and the steps of its life. It knows nothing of how it is
// moved. It starts with its vCPUs parked, for boot() or load(). Any thread may call it.
class Machine {
 public:
  Machine(Workload workload, Memory memory, Truth truth, FaultTimer::PageIsHere page_is_here);
  ~Machine() { power_off(); }

  const Memory& memory() const { return board_.memory; }
  DirtyLog& dirty_log() { return board_.dirty_log; }
  Throttle& throttle() { return board_.throttle; }
  ThrottleMeter& throttle_meter() { return board_.throttle_meter; }

  // Fills memory and runs the VM.
  void boot();
  // Stops the vCPUs, and ends their threads.
  void power_off();
  // Fails unless this copy runs the VM, which it then does for the length of `act`.
  Result<> while_running(const std::function<void()>& act);

  // Begins a migration's `precopy` phase. pause() does so if nobody has.
  Result<> start_migration();
  void pause();
  std::vector<std::byte> save(size_t min_bytes);
  Result<> load(std::span<const std::byte> state);
  void resume();
  // How often the VM has been resumed, here and on its way here. Only for resume()'s caller.
  uint64_t runs() const { return runs_; }
  // Begins the `after` phase, in the copy that runs the VM when a migration is over.
  void end_migration();

  // Checks `count` places of a VM that is loaded but not resumed, as loading devices would.
  void read_while_loading(size_t count);

  nlohmann::json report();

  // Stops the vCPUs, for good unless `run_on`, and adds to the report whether memory is right.
  Result<nlohmann::json> verify(bool run_on);

  Result<> plant(Damage damage, uint64_t offset, uint64_t bytes);

  // What a balloon does to the page at `offset`, which no vCPU may use.
  Result<> punch(uint64_t offset, bool then_read);
  Result<> refill(uint64_t offset, bool one_block);

  // Writes new data to the 4 KiB block at `offset`, and keeps that from the dirty log.
  Result<> write_unlogged(uint64_t offset, Admission admission);

 private:
  enum class Stage { kEmpty, kLoaded, kRunning, kPaused };

  struct SavedHeader {
    uint64_t identity;
    uint64_t runs;
    Instant clock;
    std::chrono::system_clock::time_point wall_clock;
  };

  uint64_t identity() const;
  Fields fields(SavedHeader& header, std::span<uint64_t> pages_taken);
  Result<> require_running() const;
  Result<uint64_t> running_page_at(uint64_t offset) const;   // Returns its size.
  Result<uint64_t> running_block_at(uint64_t offset) const;  // Returns its size.
  void begin_precopy(Instant time);
  nlohmann::json report_locked();

  Board board_;
  std::deque<Pattern> patterns_;
  std::deque<Vcpu> vcpus_;

  std::mutex mutex_;
  Stage stage_ = Stage::kEmpty;
  uint64_t runs_ = 0;           // The ledger's count of runs, if no other copy has run since.
  Instant halted_at_ = kNever;  // When verify() stopped the vCPUs for good.
};

}  // namespace pageferry::guest
