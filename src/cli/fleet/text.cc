#include "cli/fleet/text.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/units.h"
#include "cli/text.h"

namespace pageferry::cli {
namespace {

constexpr int kHostsShown = 12;  // Of each kind, in a rollout.

std::string count_of(size_t count, std::string_view thing) {
  return fmt::format("{} {}{}", count, thing, count == 1 ? "" : "s");
}

std::string roughly(double time_s) {
  if (time_s < 120) return fmt::format("{:.0f} s", time_s + 0.5);
  return time_s < 7200 ? fmt::format("{:.0f} min", time_s / 60)
                       : fmt::format("{:.1f} h", time_s / 3600);
}

std::string state_of(const v1::HostStatus& host) {
  bool is_expected = host.state() == v1::HostStatus::STATE_REBOOTING;
  return word_of(v1::HostStatus::State_Name(host.state())) + (host.overdue() ? ", overdue" : "") +
         (host.silent() && !is_expected ? ", silent" : "");
}

// What keeps a host from being rebooted, apart from the VMs that it lists.
std::string trouble_of(const v1::HostStatus& host) {
  if (host.silent()) return "";
  if (!host.unaccounted().empty()) return host.unaccounted();
  if (host.has_awaits_nova()) return host.awaits_nova();
  if (!host.disk_problem().empty() || host.expects().empty()) return host.disk_problem();
  return "it expects " + host.expects();
}

std::string summary_of(const v1::HostStatus& host) {
  std::string trouble = trouble_of(host);
  return fmt::format("{} is {}{}", host.name(), state_of(host),
                     trouble.empty() ? "" : " (" + trouble + ")");
}

// `pending` is the state of a move that has yet to begin.
std::string state_of(const v1::Departure& vm, std::string_view pending = "waiting") {
  std::string phase = word_of(v1::Phase_Name(vm.phase()));
  if (!vm.not_hurried().empty())
    return fmt::format("{}, and the deadline cannot hurry it: {}", phase, vm.not_hurried());
  if (vm.phase() != v1::PHASE_UNSPECIFIED) return phase;
  if (vm.migrating_in_nova())
    return "Nova is moving it" + (vm.problem().empty() ? "" : "; earlier, " + vm.problem());
  if (vm.to().empty() && !vm.problem().empty()) return "stays: " + vm.problem();
  if (vm.refusal().empty()) return std::string(pending);
  if (vm.placed_by_nova())
    return "stays, unless Nova has live_migration_with_native_tls: " + vm.refusal();
  return "stays, unless libvirt.migrate_command passes --tls: " + vm.refusal();
}

bool is_refused(const v1::Departure& vm) { return !vm.refusal().empty(); }

// The problem of one that Nova is moving is that of an earlier try.
bool is_homeless(const v1::Departure& vm) {
  return vm.to().empty() && !vm.problem().empty() && !vm.migrating_in_nova();
}

// No agent reports the move of a plain QEMU, and the estimate knows nothing of its progress.
bool is_seen_only_by_nova(const v1::Departure& vm) {
  return vm.migrating_in_nova() && vm.phase() == v1::PHASE_UNSPECIFIED;
}

std::string departures_of(const v1::HostStatus& host, std::string_view pending = "waiting") {
  if (host.departures().empty()) return "";
  std::vector<Row> rows = {{"", "VM", "MEMORY", "TO", "MOVER", "STATE"}};
  std::string explanations;
  for (const v1::Departure& vm : host.departures()) {
    bool is_open = vm.placed_by_nova() && vm.to().empty() && !is_homeless(vm);
    rows.push_back({"", vm.vm(), format_size(vm.bytes()), is_open ? "Nova's choice" : vm.to(),
                    word_for(vm.verdict()), state_of(vm, pending)});
    // Its state has that reason already.
    if (!is_refused(vm) && !is_homeless(vm)) explanations += explanation_of(vm.vm(), vm.verdict());
  }
  // Only a dry run has verdicts.
  if (std::ranges::none_of(host.departures(), &v1::Departure::has_verdict)) {
    for (Row& row : rows) row.erase(row.end() - 2);
  }
  return align(rows) + explanations;
}

std::string headline_of(const v1::HostStatus& host) {
  std::string line = summary_of(host);
  if (host.state() != v1::HostStatus::STATE_DRAINING || host.vms() == 0) return line;
  line +=
      fmt::format(": {} left, about {}", count_of(host.vms(), "VM"), roughly(host.time_left_s()));
  auto stuck = std::ranges::find_if(host.departures(), is_homeless);
  if (stuck != host.departures().end())
    line += fmt::format("; {} {}", stuck->vm(), state_of(*stuck));
  auto moving = std::ranges::find_if(host.departures(), is_seen_only_by_nova);
  if (moving != host.departures().end()) line += "; Nova is moving " + moving->vm();
  return line;
}

std::string hold_up_of(const v1::HostStatus& host) {
  auto stuck = std::ranges::find_if(host.departures(), is_homeless);
  if (host.state() == v1::HostStatus::STATE_REBOOTING && host.silent()) {
    return host.name() + " has yet to come back from its reboot";
  }
  if (stuck == host.departures().end()) return summary_of(host);
  return fmt::format("{} cannot be emptied: {} {}", host.name(), stuck->vm(), state_of(*stuck));
}

std::string headline_of(std::span<const v1::RolloutStatus> cells) {
  std::set<std::string> names;
  std::set<std::string> states;
  uint64_t hosts = 0, rebooted = 0, patched = 0, out = 0, held_up = 0, moves = 0, failed = 0;
  double left_s = 0;
  for (const v1::RolloutStatus& cell : cells) {
    if (!cell.has_rollout() || cell.rollout().hosts() == 0) continue;
    names.insert(cell.rollout().plan().name());
    states.insert(word_of(v1::Rollout::State_Name(cell.rollout().state())));
    hosts += cell.rollout().hosts();
    rebooted += cell.patched();
    patched += cell.new_kernels();
    out += cell.out_size();
    held_up += cell.held_up_size();
    moves += cell.rollout().moves_completed();
    failed += cell.rollout().moves_failed();
    left_s = std::max(left_s, cell.time_left_s());
  }
  if (names.empty()) return "There has been no rollout.\n";
  std::string line = fmt::format("Rollout {} is {}: {} of {} rebooted", fmt::join(names, " and "),
                                 fmt::join(states, " and "), rebooted, count_of(hosts, "host"));
  if (patched > 0) line += fmt::format(" ({} patched with a new kernel)", patched);
  line += fmt::format(", {} out", out);
  if (held_up > 0) line += fmt::format(", {} held up", held_up);
  line += ", " + count_of(moves, "move");
  if (failed > 0) line += fmt::format(" and {} failed", failed);
  if (left_s > 0) line += fmt::format(", about {} left", roughly(left_s));
  return line + ".\n";
}

void add_some(std::string& text, const std::vector<std::string>& lines) {
  for (size_t i = 0; i < std::min<size_t>(lines.size(), kHostsShown); ++i)
    text += "  " + lines[i] + "\n";
  if (lines.size() > kHostsShown) {
    text += fmt::format("  and {} more; see `pageferry hosts`\n", lines.size() - kHostsShown);
  }
}

}  // namespace

std::string losses_of(const v1::HostStatus& host) {
  std::string text;
  for (const v1::Loss& loss : host.losses()) {
    if (loss.has_wrong_in_nova()) {
      text += loss.wrong_in_nova() + ".\n";
      continue;
    }
    if (loss.stale_memory()) {
      text += fmt::format("{} from {} has arrived with STALE MEMORY.\n", loss.vm(), host.name());
      continue;
    }
    if (loss.arrived_stopped()) {
      text += fmt::format("{} from {} ARRIVED STOPPED at {}.\n", loss.vm(), host.name(),
                          loss.lost_by());
      continue;
    }
    text += fmt::format("{} {} on its way from {}.\n", loss.vm(),
                        loss.unsure() ? "may have been lost" : "was LOST", host.name());
  }
  for (const std::string& vm : host.unaudited()) {
    text += fmt::format("{} from {} has arrived, but its memory could not be audited.\n", vm,
                        host.name());
  }
  return text;
}

bool has_homeless(const v1::HostStatus& host) {
  return std::ranges::any_of(host.departures(), is_homeless);
}

bool would_leave_vms(const v1::HostStatus& host) {
  return has_homeless(host) || !host.unaccounted().empty() ||
         std::ranges::any_of(host.departures(), is_refused);
}

std::string table(const v1::ListHostsResponse& list) {
  if (list.hosts().empty()) return "No host has reported.\n";
  std::vector<Row> rows = {
      {"HOST", "CELL", "RACK", "STATE", "VMS", "FREE 4K", "FREE 2M", "FREE 1G"}};
  const bool has_reboots = std::ranges::any_of(list.hosts(), &v1::HostStatus::rebooted);
  if (has_reboots) rows.front().emplace_back("ROLLOUT");
  for (const v1::HostStatus& host : list.hosts()) {
    Row& row = rows.emplace_back(Row{host.name(), host.cell(), host.rack(),
                                     state_of(host) + (host.unpatched() ? ", unpatched" : ""),
                                     host.unheard() ? "?" : std::to_string(host.vms())});
    for (uint64_t page : {4 * kKiB, 2 * kMiB, kGiB}) {
      auto pool = std::ranges::find(host.free(), page, &v1::Pool::page_bytes);
      row.push_back(pool == host.free().end() ? "-" : format_size(pool->bytes()));
    }
    if (has_reboots)
      row.emplace_back(host.new_kernel() ? "patched" : host.rebooted() ? "rebooted" : "-");
  }
  std::string text = align(rows);
  for (const v1::HostStatus& host : list.hosts()) {
    if (!trouble_of(host).empty()) text += fmt::format("{}: {}.\n", host.name(), trouble_of(host));
    text += losses_of(host);
  }
  for (const auto& [cell, doubt] :
       std::map<std::string, std::string>(list.doubts().begin(), list.doubts().end())) {
    text += fmt::format("Cell {} has stopped: {}.\n", cell, doubt);
  }
  return text;
}

std::string describe(const v1::HostStatus& host) {
  return headline_of(host) + ".\n" + departures_of(host) + losses_of(host);
}

std::string describe_dry_run(const v1::HostStatus& host) {
  return fmt::format("Draining {} would take about {}{}. Nothing has been changed.\n{}{}",
                     host.name(), roughly(host.time_left_s()),
                     would_leave_vms(host) ? ", and leave VMs behind" : " if every move succeeds",
                     departures_of(host, "would be tried"),
                     host.unaccounted().empty() ? "" : "Not listed: " + host.unaccounted() + ".\n");
}

std::string describe(std::span<const v1::RolloutStatus> cells) {
  std::string text = headline_of(cells);
  std::vector<std::string> out;
  std::vector<std::string> held_up;
  for (const v1::RolloutStatus& cell : cells) {
    if (cell.rollout().state() == v1::Rollout::STATE_PAUSED) {
      text +=
          fmt::format("  cell {} is paused: {}\n", cell.cell(), cell.rollout().paused_because());
    } else if (cell.rollout().reason_is_news_in() != 0) {
      text += fmt::format("  in cell {}, {}\n", cell.cell(), cell.rollout().paused_because());
    }
    if (!cell.doubt().empty()) {
      text += fmt::format("  cell {} has stopped: {}\n", cell.cell(), cell.doubt());
    }
    for (const v1::HostStatus& host : cell.out()) out.push_back(headline_of(host));
    for (const v1::HostStatus& host : cell.held_up())
      held_up.push_back("not patched: " + hold_up_of(host));
  }
  add_some(text, held_up);
  add_some(text, out);
  return text;
}

}  // namespace pageferry::cli
