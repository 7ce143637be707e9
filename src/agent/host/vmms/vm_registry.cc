#include "agent/host/vmms/vm_registry.h"

#include <sys/sysinfo.h>

#include <algorithm>
#include <variant>

#include "base/limits.h"
#include "daemon/log.h"
#include "os/process.h"
#include "vmm/boot_guard/rule/rule.h"

namespace pageferry {
namespace {

using enum Error::Kind;

constexpr auto kRunning = v1::Vm::STATE_RUNNING;
constexpr auto kWaiting = v1::Vm::STATE_WAITING;
constexpr auto kArriving = v1::Vm::STATE_ARRIVING;
constexpr auto kLeaving = v1::Vm::STATE_LEAVING;

// Each VMM has its memory mapped, and a file that is all holes costs it nothing. Beside a VM there
// may be VMMs that it has left, stale copies, and one that waits for it.
constexpr size_t kMostOfOneName = 8;
// Half of the address space is kept for the VMMs that migrations depend on.
constexpr uint64_t kMostBytesWhenIdle = 64 * 1024 * kGiB;
static_assert(kMostBytesWhenIdle >= 4 * kMaxVmBytes);

// What VMMs take of the agent.
struct Holding {
  uint64_t vmms = 0;
  uint64_t regions = 0;
  uint64_t bytes = 0;

  void add(const VmmSession& vmm) {
    ++vmms;
    regions += vmm.memory().shapes().size();
    for (RegionShape shape : vmm.memory().shapes()) bytes += shape.bytes;
  }
};

// All that the tenants who ask for much can have together. The rest is kept for the others.
constexpr Holding kOpenToAll{kMaxVms - 64, 16 * kMaxVms, kMostBytesWhenIdle / 2};

uint64_t memory_of_host() {
  struct sysinfo host{};
  ::sysinfo(&host);
  return uint64_t{host.totalram} * host.mem_unit;
}

// A tenant is a user or a name.
using Tenants = std::map<std::variant<uid_t, std::string_view>, Holding>;

// What the modest hold does not count, so that after a restart all fit again in any order.
Result<> check_share(const Holding& own, const Tenants& tenants) {
  const Holding modest{kMostOfOneName, kMaxRegions, memory_of_host()};
  auto is_too_much = [&](uint64_t Holding::* what) {
    uint64_t sum = 0;
    for (const auto& [tenant, held] : tenants) sum += held.*what > modest.*what ? held.*what : 0;
    return own.*what > modest.*what && sum > kOpenToAll.*what;
  };
  auto refuse = [](const std::string& what) {
    return fail(kRefused, "this host gives large tenants {}, and keeps the rest for others", what);
  };
  if (is_too_much(&Holding::vmms)) return refuse(fmt::format("{} VMs", kOpenToAll.vmms));
  if (is_too_much(&Holding::regions)) return refuse(fmt::format("{} regions", kOpenToAll.regions));
  if (is_too_much(&Holding::bytes)) return refuse(format_size(kOpenToAll.bytes) + " of VMs");
  return {};
}

}  // namespace

Result<> VmRegistry::check_room_for(const VmmSession& vmm, State state) const {
  auto tenant_of = [&](const VmmSession& one) -> Tenants::key_type {
    if (std::ranges::count(owners_, one.user()) > 0) return one.user();
    return one.name();
  };
  Holding of_name, of_all;
  Tenants tenants;
  auto count = [&](const VmmSession& other) {
    if (other.name() == vmm.name()) of_name.add(other);
    tenants[tenant_of(other)].add(other);
    of_all.add(other);
  };
  count(vmm);
  for (const Entry& entry : entries_) count(*entry.vm);
  const Holding own = tenants[tenant_of(vmm)];

  if (of_name.vmms > kMostOfOneName || of_name.bytes > kMaxVmBytes) {
    return fail(kRefused, "too many VMMs have attached as {}; end those that it has left",
                vmm.name());
  }
  // What others hold must not keep a migration from its VMM. But a ledger can be had for the
  // asking.
  if (state == kLeaving || state == kArriving) return check_share(own, {{tenant_of(vmm), own}});
  if (of_all.bytes > kMostBytesWhenIdle) {
    return fail(kRefused, "the VMs of this host would have over {} together",
                format_size(kMostBytesWhenIdle));
  }
  return check_share(own, tenants);
}

Result<> VmRegistry::admit(Vm vm, State state, const std::function<Result<>()>& last_look) {
  // Whatever else has its name, a VMM that a migration depends on has to get in.
  if (state == kRunning || state == kWaiting) PF_TRY(drop_impostors(vm->name()));
  if (state == kRunning) PF_TRY(check_is_not_expected(vm->name(), vm->pid()));
  ScopedLock lock(mutex_);
  if (closed_) return fail(kRefused, "the agent is stopping");
  PF_TRY(check_twin(vm->name(), state, vm->pid()));
  PF_TRY(check_room_for(*vm, state));
  PF_TRY(vm->map_memory());
  if (last_look) PF_TRY(last_look());
  if (state != kWaiting && state != kArriving) vm->memory().forbid_writes();
  // If this fails, the VMM has gone or will attach again. Its session waits to see which.
  std::ignore = vm->admit();
  vm->ask_for_fence();
  entries_.push_back({std::move(vm), state});
  return {};
}

// The thread that serves the other VMM may have yet to hear that it has gone. A process that has
// hung up and comes with other memory has detached, since it would otherwise bring the same.
Result<> VmRegistry::check_twin(const std::string& name, State state, pid_t process) {
  auto is_in_the_way = [&](State other) {
    return state == kRunning ? other == kRunning || other == kArriving || other == kLeaving
                             : state == kWaiting && other == kWaiting;
  };
  for (auto& [twin, its_state, may_run] : entries_) {
    if (twin->name() != name || !is_in_the_way(its_state) || !twin->alive()) continue;
    bool has_detached = process != 0 && twin->pid() == process && twin->has_hung_up();
    if (its_state != state || !(has_detached || twin->has_exited()))
      return boot_rule::refuse_as_twin(name, twin->pid());
    its_state = v1::Vm::STATE_GONE;
  }
  return {};
}

Result<> VmRegistry::check_has_no_twin(const std::string& name) {
  PF_TRY(drop_impostors(name));
  ScopedLock lock(mutex_);
  return check_twin(name, kRunning, 0);
}

Result<> VmRegistry::check_is_not_expected(const std::string& name, pid_t process) {
  const Expected expected = expected_.with(
      [&](const auto& all) { return all.contains(name) ? all.at(name) : Expected(); });
  if (now() >= expected.until ||
      birth_of(process).value_or(Birth()).ticks_since_boot >= expected.born_before)
    return {};
  return fail(kRefused,
              "{} runs on another host and is on its way here; start this VMM as incoming", name);
}

void VmRegistry::expect(const std::string& name, Instant until) {
  expected_.with([&](auto& all) {
    std::erase_if(all, [](const auto& entry) { return entry.second.until <= now(); });
    all[name] = {until};
  });
}

void VmRegistry::note_failed_launch(const std::string& name) {
  expected_.with([&](auto& all) {
    if (all.contains(name))
      all[name].born_before = std::min(all[name].born_before, ticks_since_boot() + 1);
  });
}

void VmRegistry::set_state(const Vm& vm, State state) {
  ScopedLock lock(mutex_);
  auto entry = std::ranges::find(entries_, vm, &Entry::vm);
  if (entry == entries_.end()) return;
  entry->state = state;
  if (state != kRunning) return;
  entry->may_run = false;
  vm->ask_for_fence();  // A move has just used it.
}

void VmRegistry::set_may_run(const Vm& vm, bool may_run) {
  ScopedLock lock(mutex_);
  auto entry = std::ranges::find(entries_, vm, &Entry::vm);
  if (entry != entries_.end()) entry->may_run = may_run;
}

void VmRegistry::remove(const Vm& vm) {
  ScopedLock lock(mutex_);
  std::erase_if(entries_, [&](const Entry& entry) { return entry.vm == vm; });
}

Result<> VmRegistry::claim_leaving(const Vm& vm) {
  PF_TRY(drop_impostors(vm->name()));
  ScopedLock lock(mutex_);
  Entry* entry = PF_TRY(running(vm->name()));
  if (entry->vm != vm) return fail(kRefused, "another VMM runs {} now", vm->name());
  entry->state = kLeaving;
  return {};
}

Result<Vm> VmRegistry::claim_arriving(std::string_view name, std::string_view source,
                                      std::span<const RegionShape> shapes, Ticket ticket,
                                      const TicketOf& ticket_of) {
  Vm vm = PF_TRY(find_match(name, source, shapes, ticket, ticket_of));
  ScopedLock lock(mutex_);
  Entry* entry = PF_TRY(waiting(name, ticket != Ticket{}));
  if (entry->vm != vm) return fail(kNotFound, "another VMM waits for {} now", name);
  entry->state = kArriving;
  expected_.with([&](auto& all) { all.erase(vm->name()); });
  return entry->vm;
}

bool VmRegistry::claim_for_nothing(const Vm& vm) {
  ScopedLock lock(mutex_);
  auto entry = std::ranges::find(entries_, vm, &Entry::vm);
  if (entry == entries_.end() || entry->state != kWaiting) return false;
  entry->state = v1::Vm::STATE_GONE;
  return true;
}

std::vector<Vm> VmRegistry::all_waiting() const {
  ScopedLock lock(mutex_);
  std::vector<Vm> vms;
  for (const Entry& entry : entries_) {
    if (entry.state == kWaiting) vms.push_back(entry.vm);
  }
  return vms;
}

Result<Vm> VmRegistry::find_running(std::string_view name) {
  PF_TRY(drop_impostors(name));
  ScopedLock lock(mutex_);
  return PF_TRY(running(name))->vm;
}

Result<Vm> VmRegistry::find_waiting(std::string_view name, std::string_view source,
                                    std::span<const RegionShape> shapes, Ticket ticket) {
  return find_match(name, source, shapes, ticket, &VmmSession::ticket);
}

Result<VmRegistry::Entry*> VmRegistry::running(std::string_view name) {
  // Beside the VM there may be a stale copy, of a move that has yet to hear of its end.
  Entry* entry = find(name, {kRunning});
  if (find(name, {kLeaving}) != nullptr ||
      (entry == nullptr && find(name, {kArriving}) != nullptr)) {
    return fail(kRefused, "{0} is already being migrated; see `pageferry status {0}`", name);
  }
  if (entry == nullptr) {
    return fail(kNotFound, "no VM named {} runs on this host; see `pageferry list --vms`", name);
  }
  return entry;
}

Result<VmRegistry::Entry*> VmRegistry::waiting(std::string_view name, bool is_managed) {
  if (find(name, {kRunning}) != nullptr) {
    return fail(kRefused, "another VM named {} already runs there; rename one of them", name);
  }
  Entry* entry = find(name, {kWaiting});
  if (entry == nullptr && is_managed) {
    return fail(kNotFound, "no VMM waits for {} there; its own log may say why", name);
  }
  if (entry == nullptr) {
    return fail(kNotFound,
                "no VMM is waiting for {}; start one there first, or set launcher.command in that "
                "agent's configuration",
                name);
  }
  return entry;
}

Result<Vm> VmRegistry::find_match(std::string_view name, std::string_view source,
                                  std::span<const RegionShape> shapes, Ticket ticket,
                                  const TicketOf& ticket_of) {
  PF_TRY(drop_impostors(name));
  ScopedLock lock(mutex_);
  Vm vm = PF_TRY(waiting(name, ticket != Ticket{}))->vm;
  lock.unlock();

  if (PF_TRY(ticket_of(*vm)) != ticket) {
    return fail(kRefused, "the VMM that waits for {} is not managed as the same VM", name);
  }
  if (!vm->source().empty() && vm->source() != source) {
    return fail(kRefused,
                "the VMM that waits for {} expects it from another host than {}; restart it with "
                "that source",
                name, source);
  }
  std::span has = vm->memory().shapes();
  if (!std::ranges::equal(has, shapes)) {
    return fail(kInvalid,
                "the VM has {}, but the VMM that waits for it has {}; restart it to match",
                describe(shapes), describe(has));
  }
  return vm;
}

Vm VmRegistry::find_same(const VmmSession& vmm) const {
  ScopedLock lock(mutex_);
  auto entry = std::ranges::find_if(
      entries_, [&](const Entry& e) { return e.vm->alive() && e.vm->is_same_vmm(vmm); });
  return entry == entries_.end() ? nullptr : entry->vm;
}

bool VmRegistry::is_arriving(std::string_view name) {
  ScopedLock lock(mutex_);
  return find(name, {kArriving}) != nullptr;
}

bool VmRegistry::runs(std::string_view name, bool or_receives) {
  ScopedLock lock(mutex_);
  return std::ranges::any_of(entries_, [&](const Entry& e) {
    bool has_it =
        e.state == kRunning || e.state == kLeaving || (or_receives && e.state == kArriving);
    return has_it && e.vm->name() == name && e.vm->alive() && !e.vm->has_exited();
  });
}

bool VmRegistry::may_still_run(std::string_view name) {
  ScopedLock lock(mutex_);
  return std::ranges::any_of(entries_, [&](const Entry& e) {
    return e.may_run && e.vm->name() == name && e.vm->alive() && !e.vm->has_exited();
  });
}

size_t VmRegistry::size() const {
  ScopedLock lock(mutex_);
  return entries_.size();
}

std::vector<v1::Vm> VmRegistry::list() const {
  ScopedLock lock(mutex_);
  const std::vector<Entry> entries = entries_;
  lock.unlock();
  std::vector<v1::Vm> vms;
  for (const Entry& entry : entries) {
    v1::Vm& vm = vms.emplace_back();
    vm.set_name(entry.vm->name());
    vm.set_state(entry.state);
    vm.set_pid(entry.vm->pid());
    vm.set_presence_id(entry.vm->presence_id());
    vm.set_managed(entry.vm->is_managed());
    vm.set_unallocated_bytes(entry.vm->memory().hole_bytes());
    if (std::optional<std::string> why = entry.vm->why_no_fence()) {
      vm.mutable_fence()->set_is_there(why->empty());
      vm.mutable_fence()->set_why_none(*why);
    }
    for (RegionShape shape : entry.vm->memory().shapes()) {
      v1::Region& region = *vm.add_regions();
      region.set_bytes(shape.bytes);
      region.set_page_bytes(shape.page_bytes);
    }
  }
  return vms;
}

void VmRegistry::close_all() {
  ScopedLock lock(mutex_);
  closed_ = true;
  for (const Entry& entry : entries_) entry.vm->close();
}

// Authenticating reads files, which a VMM may be able to delay, so it is done without the lock.
Result<> VmRegistry::drop_impostors(std::string_view name) {
  auto is_idle = [&](const Entry& entry) {
    return entry.vm->name() == name && (entry.state == kRunning || entry.state == kWaiting);
  };
  std::vector<Entry> idle;
  ScopedLock lock(mutex_);
  std::ranges::copy_if(entries_, std::back_inserter(idle), is_idle);
  lock.unlock();

  for (const Entry& suspect : idle) {
    Result<> right = authenticate_(*suspect.vm);
    if (right) continue;
    if (right.error().kind != kRefused && !suspect.vm->has_exited()) return right;
    ScopedLock drop_lock(mutex_);
    auto is_it = [&](const Entry& entry) { return entry.vm == suspect.vm && is_idle(entry); };
    if (std::erase_if(entries_, is_it) == 0) continue;
    suspect.vm->close();
    drop_lock.unlock();
    log::warn("dropped a VMM", {{"vm", name}, {"error", right.error().message}});
  }
  return {};
}

VmRegistry::Entry* VmRegistry::find(std::string_view name, std::initializer_list<State> states) {
  auto entry = std::ranges::find_if(entries_, [&](const Entry& e) {
    return e.vm->name() == name && std::ranges::count(states, e.state) > 0;
  });
  return entry == entries_.end() ? nullptr : &*entry;
}

}  // namespace pageferry
