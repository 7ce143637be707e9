// libpageferry-qemu, which `pageferry run` preloads into QEMU. It joins libpageferry's callbacks to
// QEMU's monitor, adds hooks, and replaces none of QEMU's functions.

#include <pthread.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <mutex>
#include <thread>

#include "vmm/qemu/launch.h"
#include "vmm/qemu/machine.h"

namespace pageferry::qemu {
namespace {

// As docs/cli.md has them.
constexpr int kExitError = 1;
constexpr int kExitRefused = 5;

struct Adapter {
  Machine machine;
  bool arriving = false;
  std::mutex starting;  // A move may begin before the VM's first `cont` has returned.
  std::future<int> restoring;
};

Adapter& adapter_of(void* context) { return *static_cast<Adapter*>(context); }

void say(std::string_view text) { fmt::print(stderr, "pageferry: {}\n", text); }

// The JSON library throws at an answer of an unexpected shape. That must fail the step, and not end
// the process that runs the VM.
Result<> attempt(auto step) {
  Result<> result;
  try {
    result = step();
  } catch (const std::exception& exception) {
    result = fail("this QEMU is not understood: {}", exception.what());
  }
  if (!result) say(result.error().message);
  return result;
}

int status_of(auto step) { return attempt(step) ? 0 : -1; }

// Takes a step once no other thread uses the machine.
int take_step(void* context, auto step) {
  Adapter& adapter = adapter_of(context);
  std::scoped_lock lock(adapter.starting);
  if (adapter.restoring.valid()) adapter.restoring.wait();
  return status_of([&] { return step(adapter.machine); });
}

int pause(void* context) {
  return take_step(context, [](Machine& machine) { return machine.pause(); });
}

int save(void* context, pageferry_state* state) {
  return take_step(context, [&](Machine& machine) { return machine.save(state); });
}

int load(void* context, const void* state, size_t length) {
  std::span bytes(static_cast<const char*>(state), length);
  return take_step(context, [&](Machine& machine) { return machine.load(bytes); });
}

int resume(void* context) {
  Adapter& adapter = adapter_of(context);
  int status = take_step(context, [](Machine& machine) { return machine.resume(); });
  // QEMU's main thread may now be waiting for a page, and the blackout should not count that. If no
  // thread can be had, the next step does it.
  adapter.restoring = std::async(std::launch::async | std::launch::deferred, [&adapter] {
    return status_of([&] { return adapter.machine.restore(); });
  });
  if (status == 0 || !adapter.arriving) return status;
  // The VM is ours by now, so to fail would be to lose it, over a disk that may only be locked.
  say("the VM arrives stopped; mend that, and give QEMU's monitor `cont`");
  return 0;
}

void ended(void* context, pageferry_ending ending) {
  if (ending == PAGEFERRY_DISCARDED) {
    // QEMU's main thread may be waiting for a page, so it cannot be asked.
    say("this copy of the VM was discarded; `pageferry status` says why");
    ::_exit(kExitError);
  }
  adapter_of(context).arriving = false;
  take_step(context, [&](Machine& machine) {
    return ending == PAGEFERRY_MOVED ? machine.quit() : Result<>();
  });
}

// The agent goes on without the log, so a failure here only says why it will.
Result<> or_compare(Result<> result) {
  if (result) return result;
  return fail("memory will be compared, as QEMU's dirty log cannot be used: {}",
              result.error().message);
}

int start_log(void* context) {
  return take_step(context,
                   [](Machine& machine) { return or_compare(machine.dirty_log().start()); });
}

int collect_log(void* context, size_t region, uint64_t offset, uint64_t length, uint64_t* bitmap) {
  return take_step(context, [&](Machine& machine) {
    return or_compare(machine.dirty_log().collect({region, offset}, length, bitmap));
  });
}

void stop_log(void* context) {
  take_step(context, [](Machine& machine) {
    machine.dirty_log().stop();
    return Result<>();
  });
}

Result<> attach(const Orders& orders, Gate& gate) {
  // Like the attachment, it lasts until QEMU exits.
  Monitor monitor = PF_TRY(Monitor::open(Fd(orders.monitor)));
  auto* adapter = new Adapter{Machine(std::move(monitor), gate), orders.incoming};
  PF_TRY(adapter->machine.open(orders.incoming));
  std::span regions = adapter->machine.ram().regions();
  pageferry_options options{
      .size = sizeof options,
      .name = orders.name.c_str(),
      .regions = regions.data(),
      .region_count = regions.size(),
      // A disk with cache=none can be plugged in at any time, so only QEMU's log is trusted.
      .flags = PAGEFERRY_UNTRACKED_WRITES | (orders.incoming ? unsigned{PAGEFERRY_INCOMING} : 0),
      .callbacks = {pause, save, load, resume, ended},
      .context = adapter,
      .dirty_log = {start_log, collect_log, stop_log}};
  std::scoped_lock lock(adapter->starting);
  if (pageferry_attach(&options) == nullptr) return fail("{}", pageferry_last_error());
  if (*pageferry_last_error() != '\0') say(pageferry_last_error());
  return orders.incoming || orders.start_paused ? Result<>() : adapter->machine.resume();
}

[[gnu::constructor]] void start() {
  std::optional<Orders> orders = take_orders();
  if (!orders) return;
  auto* gate = new Gate;  // QEMU may call it until the very end.
  if (!attempt([&] { return gate->install(); })) ::_exit(kExitRefused);
  // QEMU reads its signals from a signalfd, which sees only those that no thread would take.
  sigset_t all, before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  std::thread([orders = *std::move(orders), gate] {
    Result<> attached = attempt([&] { return attach(orders, *gate); });
    if (attached) return;
    ::_exit(attached.error().kind == Error::Kind::kRefused ? kExitRefused : kExitError);
  }).detach();
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

}  // namespace
}  // namespace pageferry::qemu
