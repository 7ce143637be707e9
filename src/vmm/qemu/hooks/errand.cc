#include "vmm/qemu/hooks/errand.h"

#include "vmm/qemu/hooks/safety.h"

namespace pageferry::qemu {

std::optional<Result<>> Errand::run_in_time(const char* name, Duration patience,
                                            std::move_only_function<Result<>()> check) {
  auto ends_in = [this](Duration time) {
    return under_way_.wait_for(time) == std::future_status::ready;
  };
  if (!under_way_.valid() || ends_in(0s)) {
    std::packaged_task<Result<>()> task(
        [check = std::move(check)]() mutable { return catching([&] { return check(); }); });
    under_way_ = task.get_future();
    if (!start_thread(name, std::move(task))) return std::nullopt;
  }
  if (!ends_in(patience)) return std::nullopt;
  return under_way_.get();
}

}  // namespace pageferry::qemu
