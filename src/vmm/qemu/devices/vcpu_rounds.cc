#include "vmm/qemu/devices/vcpu_rounds.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <span>
#include <string>
#include <tuple>

#include "os/wait.h"
#include "vmm/qemu/hooks/build.h"
#include "vmm/qemu/hooks/safety.h"

namespace pageferry::qemu {
namespace {

// With this file an operator keeps QEMU's own rounds, from the next move on.
constexpr const char* kOffSwitch = "/etc/pageferry/serial-vcpus";

// Within so many words lie the fields that are searched for.
constexpr size_t kWordsOfClass = 40, kWordsOfVcpu = 48;
constexpr size_t kParentOfObject = 4;

// The PrecopyNotifyReason that comes just before QEMU reads the registers.
constexpr int kBeforeDeviceState = 3;

// QEMU calls handlers by rising priority as the VM starts, and in reverse as it stops. These two
// enclose only those that have none, such as the clock's.
constexpr int kBelowClock = -1, kAboveClock = 0;

constexpr Duration kLongestSpin = 10ms;
constexpr int kTriesPerYield = 16;
constexpr size_t kApicsInABatch = 16;

VcpuRounds* installed = nullptr;  // QEMU gives these hooks no context.

// This thread has the big lock, and does the work that it asks of parked vCPUs.
[[gnu::tls_model("initial-exec")]] thread_local bool stands_in = false;

template <typename Function>
void set_hook(Function*& hook, std::type_identity_t<Function*> function) {
  std::atomic_ref(hook).store(function);
}

// It leaves the hook alone if QEMU's lock profiler has taken it.
template <typename Function>
void replace_hook(Function*& hook, std::type_identity_t<Function*> from,
                  std::type_identity_t<Function*> to) {
  std::atomic_ref(hook).compare_exchange_strong(from, to);
}

}  // namespace

void VcpuRounds::check() {
  if (uses_kvm_ != nullptr && *uses_kvm_) is_allowed_ = try_to_check();
}

Result<> VcpuRounds::try_to_check() {
  PF_TRY(check_build(monitor_, {"7.2", "10.0"}, "work on all vCPUs at once"));
  PF_TRY(link_.check());
  // Putting the state of such a vCPU changes QEMU's map of memory.
  if (*xen_mode_ != 0) return fail("it emulates Xen");
  // A thread's variable lies at the same offset in every thread.
  const auto* current = exported<char>("current_cpu");
  if (current == nullptr) return fail("it does not export current_cpu");
  current_vcpu_offset_ = current - static_cast<char*>(__builtin_thread_pointer());
  BigLock lock(qemu_);
  PF_TRY(find_operations());
  PF_TRY(find_apic_loader());
  return find_work_condition();
}

Result<> VcpuRounds::find_operations() {
  std::span words(accelerator_(), kWordsOfClass);
  auto found = std::ranges::find(words, reinterpret_cast<void*>(after_reset_));
  if (found != words.end()) {
    operations_ =
        reinterpret_cast<Operations*>(&*found - offsetof(Operations, after_reset) / sizeof(void*));
    if (operations_->kick == nullptr && operations_->put_registers == put_registers_ &&
        operations_->get_registers == get_registers_ && operations_->before_load == before_load_)
      return {};
  }
  return fail("its operations on vCPUs have an unknown layout");
}

// KVM's APIC has eight methods that its parent class lacks, no pre_save, and then post_load and two
// more.
Result<> VcpuRounds::find_apic_loader() {
  void **own = find_class_("kvm-apic"), **common = find_class_("apic-common");
  std::string pattern;
  for (size_t i = 0; own != nullptr && common != nullptr && i < kWordsOfClass; ++i) {
    pattern += common[i] != nullptr ? 'c' : own[i] != nullptr ? 'k' : '-';
    if (!pattern.ends_with("kkkkkkkk-kkk")) continue;
    apic_loader_ = reinterpret_cast<decltype(apic_loader_)>(&own[i - 2]);
    return {};
  }
  return fail("its APIC has an unknown layout");
}

// It has a vCPU do some work, and sees how both threads go about that.
Result<> VcpuRounds::find_work_condition() {
  [[gnu::tls_model("initial-exec")]] static thread_local std::pair<void*, void*> latest;
  Wait* watcher = [](void* condition, void* mutex, const char* file, int line) {
    latest = {condition, mutex};
    installed->wait_(condition, mutex, file, line);
  };
  if (*wait_hook_ != wait_) return fail("its lock profiler was on as it started");
  installed = this;
  set_hook(*wait_hook_, watcher);
  bool is_current = false;
  auto look = [](Vcpu* vcpu, void* found) {
    *static_cast<bool*>(found) = installed->current_vcpu() == vcpu;
  };
  run_on_(find_vcpu_(0), look, &is_current);
  replace_hook(*wait_hook_, watcher, wait_);
  std::tie(work_condition_, big_lock_) = latest;
  if (is_current && work_condition_ != nullptr) return {};
  return fail("it hands work to its vCPUs in an unknown way");
}

Vcpu*& VcpuRounds::current_vcpu() const {
  return *reinterpret_cast<Vcpu**>(static_cast<char*>(__builtin_thread_pointer()) +
                                   current_vcpu_offset_);
}

void VcpuRounds::prepare() {
  if (uses_kvm_ == nullptr || !*uses_kvm_) return;
  if (Result<> prepared = try_to_prepare(); !prepared)
    say({"QEMU will deal with its vCPUs one after another: ", prepared.error().message});
}

void VcpuRounds::expect_stop() {
  if (threads_ != nullptr && is_prepared()) spin_for_the_lock();
}

Result<> VcpuRounds::try_to_prepare() {
  PF_TRY(is_allowed_);
  const bool is_off = ::access(kOffSwitch, F_OK) == 0;
  BigLock lock(qemu_);
  replace_hook(*wait_hook_, wait_hook, wait_);
  if (is_off) return fail("{} exists", kOffSwitch);
  if (*wait_hook_ != wait_) return fail("its lock profiler is on");
  if (threads_ == nullptr) add_hooks();
  set_hook(*wait_hook_, wait_hook);
  if (!is_stopped_(find_vcpu_(0))) return {};
  // Each of these then waits anew, and is parked.
  for (Object* vcpu : devices_.find(machine_(), "cpu")) kick_(reinterpret_cast<Vcpu*>(vcpu));
  return {};
}

// These stay, since threads call some without a lock. With no thread parked, they do as QEMU does.
void VcpuRounds::add_hooks() {
  threads_ = new ParkedThreads;
  set_hook(operations_->kick, [](Vcpu* vcpu) { installed->handle_kick(vcpu); });
  set_hook(operations_->put_registers, [](Vcpu* vcpu) { installed->put_registers(vcpu); });
  set_hook(operations_->before_load, [](Vcpu* vcpu) {
    installed->stand_in(true);
    installed->before_load_(vcpu);
    installed->stand_in(false);
  });
  load_apic_ = *apic_loader_;
  set_hook(*apic_loader_, [](Object* apic) { installed->load_apic(apic); });
  notifier_.notify = [](Notifier*, void* step) {
    if (*static_cast<int*>(step) == kBeforeDeviceState) installed->get_all_registers();
    return 0;
  };
  on_migration_step_(&notifier_);
  on_state_change_(
      [](void*, bool running, int) { installed->handle_state_change(running, running); }, nullptr,
      kBelowClock);
  on_state_change_(
      [](void*, bool running, int) { installed->handle_state_change(running, !running); }, nullptr,
      kAboveClock);
}

// The clock reads each vCPU's TSC at a stop, and tells each vCPU of the pause at a start.
void VcpuRounds::handle_state_change(bool running, bool is_first_handler) {
  stand_in(is_first_handler);
  if (!running) spins_until_ = Instant();
  if (!running || is_first_handler || !is_prepared()) return;
  set_hook(*wait_hook_, wait_);
  // QEMU would wake them one after another, under the lock that the first is waiting for.
  spin_for_the_lock();
  mark_all(Mark::kWanted);
  threads_->run([](Vcpu* vcpu) { installed->threads_->seat_of(vcpu)->wake(); });
  mark_all(Mark::kNone);
}

void VcpuRounds::stand_in(bool begins) {
  stands_in = begins;
  wake_kicked();
}

void VcpuRounds::wake_kicked() {
  if (Seat* seat = std::exchange(kicked_, nullptr)) seat->wake();
}

void VcpuRounds::handle_kick(Vcpu* vcpu) {
  if (stands_in) wake_kicked();
  Seat* seat = threads_->seat_of(vcpu);
  if (seat == nullptr || !seat->is_taken()) return signal_thread_(vcpu);
  // While it waits for the last vCPU to stop, QEMU kicks all the others again and again.
  if (!seat->is_parked() || is_idle_(vcpu)) return;
  // Between two APICs, QEMU 7.2 has each vCPU flush the TLB that only TCG uses.
  if (has_big_lock_() && unfinished_apics_ > 0) return do_work_of(*seat);
  if (!stands_in || !is_prepared()) return seat->wake();
  kicked_ = seat;  // It is woken unless the next thing that this thread does is to wait for it.
}

void VcpuRounds::wait_hook(void* condition, void* mutex, const char* file, int line) {
  installed->handle_wait(condition, mutex, file, line);
}

// Each of QEMU's waits is in a loop, and may end for no reason.
void VcpuRounds::handle_wait(void* condition, void* mutex, const char* file, int line) {
  if (stands_in && kicked_ != nullptr && condition == work_condition_) {
    return do_work_of(*std::exchange(kicked_, nullptr));
  }
  if (stands_in) wake_kicked();
  if (stands_in || !park(condition, mutex, file, line)) wait_(condition, mutex, file, line);
}

// Even if it has been woken since, the vCPU's thread needs the big lock in order to go on.
void VcpuRounds::do_work_of(Seat& seat) {
  Vcpu* before = std::exchange(current_vcpu(), seat.vcpu());
  do_queued_work_(seat.vcpu());
  current_vcpu() = before;
  if (!is_idle_(seat.vcpu())) seat.wake();
}

// Returns false unless this is the wait of a stopped vCPU's thread for something to do.
bool VcpuRounds::park(void* condition, void* mutex, const char* file, int line) {
  Vcpu* vcpu = current_vcpu();
  if (vcpu == nullptr || mutex != big_lock_ || !is_stopped_(vcpu)) return false;
  // That is on the one condition to which the vCPU points.
  std::span words(reinterpret_cast<void* const*>(vcpu), kWordsOfVcpu);
  Seat* seat = std::ranges::count(words, condition) > 0 ? threads_->claim(vcpu) : nullptr;
  if (seat == nullptr) return false;
  seat->park();
  if (!is_idle_(vcpu)) return seat->leave(), true;  // A kick needs no lock.
  // As in any such wait, QEMU goes on taking this thread to have the big lock. A job relies on
  // that.
  unlock_(mutex, file, line);
  threads_->sleep(*seat);
  lock_hook(mutex, file, line);
  seat->leave();
  return true;
}

// As they stop and as they start, all vCPUs need the big lock for a moment each. If they slept for
// it, each would have to wait until the one before it had woken it.
void VcpuRounds::spin_for_the_lock() {
  spins_until_ = now() + kLongestSpin;
  replace_hook(*lock_hook_, lock_, lock_hook);
}

void VcpuRounds::lock_hook(void* mutex, const char* file, int line) {
  for (; now() < installed->spins_until_.load(); ::sched_yield()) {
    for (int i = 0; i < kTriesPerYield; ++i, __builtin_ia32_pause()) {
      if (installed->try_lock_(mutex, file, line) == 0) return;
    }
  }
  replace_hook(*installed->lock_hook_, lock_hook, installed->lock_);
  installed->lock_(mutex, file, line);
}

void VcpuRounds::mark_all(Mark mark) {
  for (Seat* seat : threads_->seats()) seat->mark = mark;
}

// QEMU then finds that it has them already. They may be read no sooner, since until now a device
// may have sent an interrupt to an APIC.
void VcpuRounds::get_all_registers() {
  if (!has_big_lock_() || !is_prepared()) return;
  mark_all(Mark::kWanted);
  threads_->run(get_registers_);
  mark_all(Mark::kNone);
}

void VcpuRounds::put_registers(Vcpu* vcpu) {
  finish_apics();
  Seat* seat = threads_->seat_of(vcpu);
  if (seat != nullptr && std::exchange(seat->mark, Mark::kNone) == Mark::kGiven) return;
  put_registers_(vcpu);
  if (!expects_load_ || !is_prepared() || vcpu != find_vcpu_(0)) return;
  // The first vCPU has Hyper-V's settings for the whole machine, and the TSC that KVM matches the
  // others' with. So those follow it. QEMU goes on to ask for each.
  mark_all(Mark::kWanted);
  if (seat != nullptr) seat->mark = Mark::kNone;
  threads_->run(put_registers_);
}

// KVM rebuilds its map of all APICs for each that is set, but only once for those that wait
// together. So they are set in batches, while QEMU parses the next vCPUs. Every other part of the
// stream may send interrupts, and so finds all APICs before it set.
void VcpuRounds::load_apic(Object* apic) {
  Seat* seat = threads_->seat_of(reinterpret_cast<Vcpu* const*>(apic)[kParentOfObject]);
  if (!expects_load_ || !is_prepared() || seat == nullptr ||
      child_(seat->vcpu(), "lapic") != apic) {
    finish_apics();
    return load_apic_(apic);
  }
  if (unfinished_apics_++ == 0) mark_all(Mark::kNone);
  seat->mark = Mark::kWanted;
  if (unfinished_apics_ % kApicsInABatch == 0) threads_->start(load_apic_of);
  if (!is_a_vcpu_next()) finish_apics();
}

void VcpuRounds::load_apic_of(Vcpu* vcpu) {
  installed->load_apic_(installed->child_(vcpu, "lapic"));
}

void VcpuRounds::finish_apics() {
  if (std::exchange(unfinished_apics_, 0) == 0) return;
  threads_->run(load_apic_of);
  for (Seat* seat : threads_->seats()) {
    if (std::exchange(seat->mark, Mark::kNone) == Mark::kWanted) load_apic_of(seat->vcpu());
  }
}

// A section ends with a footer and its number. The next has its kind, number and name. A vCPU has
// three sections in a row, of which its APIC is the last.
bool VcpuRounds::is_a_vcpu_next() const {
  constexpr std::string_view kNext =
      "\x7e????\x04????\x0a"
      "cpu_common";
  void* stream = *incoming_migration_();
  for (int i = 0; i < std::ssize(kNext); ++i) {
    if (stream == nullptr || (kNext[i] != '?' && peek_(stream, i) != kNext[i])) return false;
  }
  return true;
}

}  // namespace pageferry::qemu
