#pragma once

#include "driver/seam/runtime.h"
#include "os/wait.h"

namespace pageferry {

// An event that a thread can wait for together with a descriptor. All of the agent's are such.
class PollableEvent : public driver::Event {
 public:
  void wait(Instant until) final { wait_beside({.fd = -1}, until); }
  // The wait also ends when `other` is ready.
  virtual void wait_beside(pollfd other, Instant until) = 0;
};

// The driver's clock, threads and waiting, as Linux gives them.
class SystemRuntime final : public driver::Runtime {
 public:
  explicit SystemRuntime(bool realtime) : realtime_(realtime) {}

  Instant now() const override { return pageferry::now(); }
  Duration cpu_time() const override;
  void sleep(Duration time) override;
  std::unique_ptr<driver::Event> make_event() override;
  std::unique_ptr<driver::Mutex> make_mutex() override;
  std::unique_ptr<driver::Threads> make_threads() override;
  std::unique_ptr<driver::Background> make_background() override;
  void make_punctual(const std::string& name, Channel work) override;

  // For a thread that waits on descriptors too. `event` was made by a SystemRuntime.
  static const EventFd& descriptor_of(const driver::Event& event);

 private:
  const bool realtime_;
};

}  // namespace pageferry
