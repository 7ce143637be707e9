#include "vmm/qemu/devices/watchdogs.h"

#include <algorithm>
#include <array>

#include "base/units.h"

namespace pageferry::qemu {
namespace {

constexpr int kGuestClock = 1;  // It stands still with the VM.
constexpr int64_t kTickNs = 50ms / 1ns;
// The state of q35's own watchdog ends with its ports, and has less than this before them.
constexpr uintptr_t kChipsetStateBytes = 64;
constexpr size_t kMostWatchdogs = 16;

}  // namespace

Result<> Watchdogs::install() {
  PF_TRY(link_.check());
  auto tick = [](void* self) { static_cast<Watchdogs*>(self)->put_off(); };
  make_timer_(&tick_, nullptr, kGuestClock, 1, 0, tick, this);
  on_change_(
      [](void* context, bool running, int) {
        auto& self = *static_cast<Watchdogs*>(context);
        if (!running || !self.are_held_ || (self.cards_.empty() && self.chipset_ports_.empty()))
          return;
        self.last_tick_ns_ = self.read_clock_(kGuestClock);
        self.put_off();
      },
      this);
  return {};
}

void Watchdogs::find() {
  cards_.clear();
  for (const char* type : {"i6300esb", "ib700", "ipmi-bmc-sim"}) {
    for (Object* card : devices_.find(root_(), type)) cards_.push_back(card);
  }
  chipset_ports_ = devices_.find(root_(), "ICH9-LPC");
  for (Object*& chipset : chipset_ports_) chipset = child_(chipset, "sm-tco[0]");
  std::erase(chipset_ports_, nullptr);
}

bool Watchdogs::is_a_watchdogs(const Timer& timer) const {
  auto is_just_before = [&](Object* ports) {
    return reinterpret_cast<uintptr_t>(ports) - reinterpret_cast<uintptr_t>(timer.context) - 1 <
           kChipsetStateBytes;
  };
  return std::ranges::count(cards_, timer.context) != 0 ||
         std::ranges::any_of(chipset_ports_, is_just_before);
}

// QEMU keeps the timers that are set in one list, the earliest first, and runs them in that order.
// So the tick comes before any watchdog, however long QEMU's main thread has waited for a page.
void Watchdogs::put_off() {
  set_timer_(&tick_, 0);
  std::array<Timer*, kMostWatchdogs> found;
  size_t count = 0;
  for (Timer* timer = tick_.next; timer != nullptr && count < found.size(); timer = timer->next) {
    if (is_a_watchdogs(*timer)) found[count++] = timer;
  }
  int64_t now_ns = read_clock_(kGuestClock);
  for (Timer* timer : std::span(found).first(count))
    set_timer_(timer, now_ns + std::max(timer->deadline_ns - last_tick_ns_, 2 * kTickNs));
  last_tick_ns_ = now_ns;
  are_held_ ? set_timer_(&tick_, now_ns + kTickNs) : end_timer_(&tick_);
}

}  // namespace pageferry::qemu
