#pragma once

#include <atomic>
#include <future>
#include <mutex>
#include <optional>
#include <thread>

#include "pageferry.h"
#include "vmm/fence/fence.h"

namespace pageferry::vmm {

// The fence, as the library keeps it around a VMM's callbacks. It does nothing for a VMM that keeps
// its own. Any thread may use it.
class VmFence {
 public:
  explicit VmFence(const pageferry_options& options);
  ~VmFence();

  // As the VMM attaches. A VM that is to boot is taken, and will_run() follows.
  Result<> begin();
  // Returns a memfd with that text, which stays open until the next call, of the same thread.
  Result<int> why_none();

  bool has_missed_last_run(const fence::Move& departure);

  void set_move(const pageferry_move& move);
  Result<> before_pause();
  Result<> after_save(std::span<const std::byte> state);
  void after_move();
  Result<> before_load(std::span<const std::byte> state);
  Result<> take();
  // The VMM's user may start a VM for which take() has failed, or that was paused as overtaken. The
  // first method then waits until it can take the VM, and so never returns for a stale copy. The
  // second does not wait: the next renewal takes the VM, or finds it overtaken.
  void will_run();
  void note_running();
  void give_up();
  // Calls the VMM's `resume`, and returns its status.
  int resume();

  // `call` hears, on another thread, that the VM may have been started elsewhere while it runs
  // here. It has to have the callback thread call the second, which returns whether it paused the
  // VM.
  void on_overtaken(std::function<void()> call) { on_overtaken_.store(std::move(call)); }
  bool pause_if_overtaken();
  // The VM has been detached. Its locks go, even if a callback never returns. This does not wait.
  void end();

 private:
  Result<> use(auto step);
  void find_disks();
  void keep_renewing();
  void renew_until_end();
  Result<> renew();
  Result<> take_for_users_start();

  const pageferry_options options_;  // Only its callbacks and flags last.
  std::optional<fence::Fence> fence_;
  Fd answer_;
  Synchronized<std::function<void()>> on_overtaken_;
  enum class Lapse : uint8_t { kNone, kLeftUntaken, kRunsUntaken };
  std::atomic<Lapse> lapse_ = Lapse::kNone;
  std::mutex mending_lapse_;  // A renewal must not mark a run once a move has saved the VM.
  std::atomic<bool> is_given_up_ = false;
  bool has_ended_ = false;
  std::promise<void> ending_;
  std::future<void> end_ = ending_.get_future();
  std::thread renewal_;
};

}  // namespace pageferry::vmm
