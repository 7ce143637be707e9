#include "vmm/qemu/hooks/errand.h"

#include "vmm/qemu/hooks/safety.h"

namespace pageferry::qemu {

void Errand::begin(const char* name, std::move_only_function<Result<>()> check) {
  if (under_way_.valid() && under_way_.wait_for(0s) != std::future_status::ready) return;
  std::packaged_task<Result<>()> task(
      [check = std::move(check)]() mutable { return catching([&] { return check(); }); });
  under_way_ = task.get_future();
  if (!start_thread(name, std::move(task))) under_way_ = {};
}

std::optional<Result<>> Errand::await(Instant deadline) {
  if (!under_way_.valid() || under_way_.wait_until(deadline) != std::future_status::ready)
    return std::nullopt;
  return under_way_.get();
}

}  // namespace pageferry::qemu
