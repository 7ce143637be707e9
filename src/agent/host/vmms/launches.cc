#include "agent/host/vmms/launches.h"

#include <algorithm>

#include "daemon/log.h"

namespace pageferry {
namespace {

// A source that has lost its destination calls again far more often than this.
constexpr Duration kRedialTime = 3s;

bool is_in_packaged_unit(const VmmSession& vmm) {
  return vmm.pid() != 0 && unit_of(vmm.pid()).value_or("") ==
                               fmt::format("pageferry-incoming@{}.service", vmm.name());
}

}  // namespace

Launches::Launches(VmRegistry& vms, const Launcher& launcher, Duration timeout,
                   Duration peer_timeout, Instant reattached_by)
    : vms_(vms),
      launcher_(launcher),
      timeout_(timeout),
      sources_are_back_(reattached_by + kRedialTime),
      sources_have_given_up_(sources_are_back_ + peer_timeout) {
  if (!launcher.has_started_any()) return;
  ScopedLock starting(mutex_);
  for (Launcher::Pending& launch : launcher.pending()) {
    bool had_ended = launch.until != kNever;
    launch.until = std::min(launch.until, (had_ended ? now() : sources_are_back_) + timeout);
    launcher.note_pending(launch);
    (had_ended ? launches_ : inherited_).push_back({std::move(launch), !had_ended});
  }
  after_restart_ = std::jthread([this](const std::stop_token& stop) {
    std::stop_callback wake(stop, [this] { stop_.ring(); });
    while (!stop.stop_requested() && now() < sources_are_back_) stop_.wait(sources_are_back_);
    ScopedLock lock(mutex_);
    if (stop.stop_requested()) return;
    launches_.insert(launches_.end(), inherited_.begin(), inherited_.end());
    inherited_.clear();
    discard_strays();
  });
}

void Launches::begin_search(AttemptId attempt, std::string_view vm, std::string_view source) {
  ScopedLock lock(mutex_);
  searches_.push_back({{attempt, std::string(vm), std::string(source)}});
}

void Launches::note_launching(AttemptId attempt) {
  ScopedLock lock(mutex_);
  auto search = std::ranges::find(searches_, attempt, &Search::attempt);
  if (search != searches_.end()) search->is_launching = true;
}

void Launches::note_launch(AttemptId attempt) {
  ScopedLock lock(mutex_);
  auto search = std::ranges::find(searches_, attempt, &Search::attempt);
  if (search == searches_.end()) return;
  launches_.push_back(*search);
  launches_.back().is_launching = false;  // The search says so, for as long as it lasts.
  launcher_.note_pending(*search);
}

void Launches::note_failure(std::string_view vm, std::string_view why) {
  last_.store(fail("it brought no VMM for {}: {}", vm, why));
}

void Launches::end_search(AttemptId attempt, bool found) {
  ScopedLock lock(mutex_);
  auto search = std::ranges::find(searches_, attempt, &Search::attempt);
  if (search == searches_.end()) return;
  auto is_alike = [&](const Search& other) {
    return other.vm == search->vm && other.source == search->source;
  };
  auto launch = std::ranges::find(launches_, attempt, &Search::attempt);
  if (found && launch == launches_.end()) launch = std::ranges::find_if(launches_, is_alike);
  if (launch != launches_.end() && found) {
    forget(launches_, launch);
    last_.store({});
  } else if (launch != launches_.end()) {
    launch->until = now() + timeout_;
    launcher_.note_pending(*launch);
  } else if (auto older = std::ranges::find_if(inherited_, is_alike);
             found && older != inherited_.end()) {
    forget(inherited_, older);
  }
  // This was the migration for which an earlier agent launched, or its source has given that up.
  for (auto* among : {&launches_, &inherited_}) {
    for (Search& other : *among) other.is_launching &= !is_alike(other);
  }
  searches_.erase(search);
  discard_strays();
}

bool Launches::is_still_starting(std::string_view vm) {
  ScopedLock lock(mutex_);
  auto is_open = [&](const Search& launch) { return launch.vm == vm && now() < launch.until; };
  return (std::ranges::any_of(launches_, is_open) || std::ranges::any_of(inherited_, is_open)) &&
         launcher_.has_process_for(vm);
}

Result<> Launches::check_none_for_another(std::string_view vm, std::string_view source) {
  ScopedLock lock(mutex_);
  auto is_in_the_way = [&](const Search& one) {
    return one.is_launching && now() < one.until && one.vm == vm && one.source != source;
  };
  if (std::ranges::any_of(searches_, is_in_the_way))
    return fail(Error::Kind::kRefused, "a VM named {} is on its way there from another host", vm);
  for (const auto* among : {&launches_, &inherited_}) {
    if (now() >= sources_have_given_up_ || std::ranges::none_of(*among, is_in_the_way)) continue;
    return fail(Error::Kind::kRefused,
                "a VM named {} was on its way there from another host as its agent restarted, and "
                "may still be; try again in {}",
                vm, format_duration(sources_have_given_up_ - now()));
  }
  return {};
}

void Launches::forget(std::vector<Search>& among, std::vector<Search>::iterator launch) {
  launcher_.forget_pending(launch->attempt);
  among.erase(launch);
}

// A stray never counts as waiting, or it would fail a move from another host that looks just then.
Result<> Launches::admit(const Vm& vm) {
  ScopedLock lock(mutex_);
  bool strays = is_stray(*vm);
  lock.unlock();
  PF_TRY(vms_.admit(vm, strays ? v1::Vm::STATE_GONE : v1::Vm::STATE_WAITING));
  if (strays) discard(vm);
  lock.lock();
  discard_strays();
  return {};
}

// Finding one uses its launch up. A launcher may leave the VMM to a daemon, and only the source
// that it was given, or the packaged unit, tells it then from one that an operator has started.
bool Launches::is_stray(const VmmSession& vmm) {
  std::erase_if(launches_, [&](const Search& launch) {
    if (now() < launch.until) return false;
    launcher_.forget_pending(launch.attempt);
    return true;
  });
  auto wants_it = [&](const Search& search) {
    return search.vm == vmm.name() && (vmm.source().empty() || vmm.source() == search.source);
  };
  if (vmm.is_managed() || std::ranges::any_of(searches_, wants_it)) return false;
  bool descends = vmm.pid() != 0 && launcher_.has_started(vmm.pid(), vmm.name()).value_or(false);
  auto launch = std::ranges::find_if(launches_, [&](const Search& one) {
    return wants_it(one) && (descends || !vmm.source().empty() || is_in_packaged_unit(vmm));
  });
  if (launch == launches_.end()) return descends && now() >= sources_are_back_;
  forget(launches_, launch);
  return true;
}

// Freeing its memory waits for the lock on its file, which the VMM can hold.
void Launches::discard(const Vm& vm) {
  log::info("launched VMM no longer needed", {{"vm", vm->name()}, {"pid", vm->pid()}});
  vm->end(PAGEFERRY_DISCARDED);
  freeing_.spawn([vm] { vm->memory().free_reserves(); });
}

void Launches::discard_strays() {
  for (const Vm& vm : vms_.all_waiting()) {
    if (is_stray(*vm) && vms_.claim_for_nothing(vm)) discard(vm);
  }
}

}  // namespace pageferry
