#include "cli/text.h"

#include <fmt/chrono.h>
#include <google/protobuf/util/json_util.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <vector>

#include "base/check.h"
#include "base/units.h"
#include "base/vm_spec.h"

namespace pageferry::cli {
namespace {

std::string milliseconds(double time) { return seconds(time / 1000); }

std::string started_of(const v1::Migration& m) {
  return fmt::format("{:%F %T}", fmt::localtime(std::time_t{m.started_unix_ms() / 1000}));
}

std::string direction_of(const v1::Migration& m) {
  return (m.role() == v1::ROLE_DESTINATION ? "from " : "to ") + m.peer();
}

bool is_paused(const v1::Migration& m) {
  return m.guest() == v1::GUEST_PAUSED || m.guest() == v1::GUEST_PAUSED_BY_MOVE;
}

std::string mover_of(const v1::Migration& m) {
  if (m.mover() != v1::MOVER_QEMU) return "";
  if (m.mover_reason().empty()) return "QEMU's own migration";
  return "QEMU's own migration, because " + m.mover_reason();
}

std::string headline(const v1::Migration& m) {
  if (m.runs_twice() && m.outcome() == v1::OUTCOME_COMPLETED) {
    return fmt::format("{} RUNS TWICE: it was sent to {}, but {}. Stop both at once.", m.vm(),
                       m.peer(), m.reason());
  }
  if (m.runs_twice()) {
    return fmt::format("{} RUNS TWICE: it stayed here, and also runs on {}. Stop both at once.",
                       m.vm(), m.peer());
  }
  if (m.paused_copy_is_stale()) {
    return fmt::format(
        "{} has run on {}. The copy here is stale{}.", m.vm(), m.peer(),
        m.vmm_has_gone() ? ", and its VMM has gone" : " and STILL PAUSED: end its VMM");
  }
  if (m.shut_down())
    return fmt::format("{} was shut down on its way {}. Nothing is lost.", m.vm(), direction_of(m));
  std::string stays = fmt::format("{} runs on at the source.", m.vm());
  if (is_paused(m)) stays = fmt::format("{} stays at the source.", m.vm());
  if (m.still_paused()) {
    stays =
        fmt::format("{} is STILL PAUSED at the source. `pageferry cancel {}` tries to resume it.",
                    m.vm(), m.id());
  }
  // A destination does not hear whether the source could resume it, and libvirt may not answer.
  if (m.role() == v1::ROLE_DESTINATION || (m.managed() && !m.still_paused())) {
    stays = fmt::format("{} stays at the source.", m.vm());
  } else if (m.managed()) {
    stays = fmt::format(
        "{0} is STILL PAUSED at the source. If it runs nowhere else, `virsh resume {0}`.", m.vm());
  }
  if (m.vmm_has_gone())
    stays = fmt::format("{} was STILL PAUSED when last seen, and its VMM has GONE since.", m.vm());
  switch (m.outcome()) {
    case v1::OUTCOME_COMPLETED:
      return fmt::format("Moved {} in {}{}.{}", route_of(m), seconds(m.total_s()),
                         m.arrived_stopped() ? ", but it ARRIVED STOPPED" : "",
                         m.audit() == v1::AUDIT_STALE
                             ? " It has STALE MEMORY: reboot it, and check its data."
                             : "");
    case v1::OUTCOME_CANCELLED:
      return fmt::format("Moving {} was cancelled. {}", route_of(m), stays);
    case v1::OUTCOME_FAILED:
      // A destination can fail by itself, with no word from the source.
      if (m.role() == v1::ROLE_DESTINATION) {
        stays = fmt::format(
            "It never ran here. Ask {} whether it runs on there, or is kept there for another "
            "attempt.",
            m.peer());
      }
      return fmt::format("Moving {} failed. {}", route_of(m), stays);
    case v1::OUTCOME_LOST:
      return fmt::format("{} was LOST on its way {}.", m.vm(), direction_of(m));
    case v1::OUTCOME_UNKNOWN:
      return fmt::format("This host does not know what became of {}. Ask {}.", m.vm(), m.peer());
    default:
      return fmt::format("Moving {}: {}, {}.", route_of(m), state_of(m), percent_of(m));
  }
}

std::string precopy_of(const v1::Migration& m) {
  if (m.precopy_s() == 0) return "";
  if (m.progress_is_unknown()) return "at least " + passes(m.passes());
  return fmt::format("{}, {}", seconds(m.precopy_s()), passes(m.passes()));
}

std::string postcopy_of(const v1::Migration& m) {
  if (m.postcopy_s() > 0)
    return seconds(m.postcopy_s()) + (m.cap_overrun() ? ", OVER THE CAP" : "");
  return m.outcome() == v1::OUTCOME_COMPLETED && m.transferred_bytes() > 0 ? "not needed" : "";
}

std::string tracking_of(const v1::Migration& m) {
  if (m.tracking() == v1::TRACKING_UNSPECIFIED) return "";
  std::string text = m.tracking() == v1::TRACKING_LOG     ? "the VMM's dirty log"
                     : m.tracking() == v1::TRACKING_PAGES ? "whole pages, by the kernel"
                                                          : "none, so all memory is compared";
  return m.tracking_note().empty() ? text : fmt::format("{} ({})", text, m.tracking_note());
}

std::string verified_of(const v1::Migration& m) {
  if (m.missed_blocks() > 0) {
    return fmt::format(
        "TRACKING MISSED {} BLOCKS, which were sent all the same: move this VM only with --verify",
        m.missed_blocks());
  }
  bool all_compared = m.has_missed_blocks() && m.outcome() == v1::OUTCOME_COMPLETED;
  return all_compared ? "tracking missed no block" : "";
}

std::string audit_of(const v1::Migration& m) {
  if (m.outcome() != v1::OUTCOME_COMPLETED || m.audit() == v1::AUDIT_UNSPECIFIED) return "";
  if (m.audit() == v1::AUDIT_STALE)
    return fmt::format("TRACKING MISSED {} BLOCKS, which were NOT SENT", m.stale_blocks());
  return m.audit() == v1::AUDIT_CLEAN ? "clean" : "unknown, since it could not be finished";
}

std::string transferred_of(const v1::Migration& m) {
  if (m.transferred_bytes() == 0) return "";
  std::string text = format_size(m.transferred_bytes());
  if (has_ended(m) && m.rate_gbit() > 0)
    text += fmt::format(", {} on average", format_rate(Rate::gbit(m.rate_gbit())));
  return text + (m.tls() ? ", with TLS" : ", NOT ENCRYPTED");
}

// Only QEMU tells whether its VM is paused, and for a domain libvirtd does too.
std::string state_of_vm(const v1::Vm& vm) {
  if (vm.state() != v1::Vm::STATE_RUNNING) return word_of(v1::Vm::State_Name(vm.state()));
  if (vm.managed() && !vm.has_paused()) return "running or paused";
  return vm.paused() ? "paused" : "running";
}

// pageferry cannot carry a domain whose QEMU is not attached.
std::string manager_of(const v1::Vm& vm) {
  if (!vm.managed()) return "";
  return vm.presence_id() != 0 ? " (libvirt)" : " (libvirt, not attached)";
}

}  // namespace

std::string align(const std::vector<Row>& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  std::string text;
  for (const Row& row : rows) {
    for (size_t i = 0; i < row.size(); ++i) text += fmt::format("{:{}}", row[i], widths[i] + 2);
    text.erase(text.find_last_not_of(' ') + 1);
    text += '\n';
  }
  return text;
}

std::string seconds(double time) { return format_duration(from_seconds(std::min(time, 1e9))); }

std::string passes(uint32_t count) {
  return fmt::format("{} pass{}", count, count == 1 ? "" : "es");
}

std::string labelled(std::string_view label, std::string_view value) {
  return fmt::format("  {:<13}{}\n", label, value);
}

std::string route_of(const v1::Migration& m) { return m.vm() + " " + direction_of(m); }

std::string state_of(const v1::Migration& m) {
  if (m.runs_twice()) return "RUNS TWICE";
  if (m.audit() == v1::AUDIT_STALE) return "STALE MEMORY";
  if (m.shut_down()) return "shut down";
  if (has_ended(m)) return word_of(v1::Outcome_Name(m.outcome()));
  if (m.phase() == v1::PHASE_PRECOPY && m.mover() == v1::MOVER_PAGEFERRY)
    return fmt::format("precopy, pass {}", m.passes() + 1);
  return word_of(v1::Phase_Name(m.phase()));
}

std::string percent_of(const v1::Migration& m) {
  if (m.progress_is_unknown() && m.progress() < 1) return "?";
  return fmt::format("{}%", static_cast<int>(m.progress() * 100 + 1e-9));
}

std::string pace_of(const v1::Migration& m) {
  if (has_ended(m) || m.rate_gbit() == 0) return "";
  std::string rate = format_rate(Rate::gbit(m.rate_gbit()));
  return m.has_time_left_s() ? fmt::format("{}, {} left", rate, seconds(m.time_left_s())) : rate;
}

std::string faults_of(const v1::Migration& m) {
  const v1::FaultTimes& faults = m.faults();
  if (faults.count() == 0) return "";
  return fmt::format("{} served, p50 {}, p99 {}, slowest {}", faults.count(),
                     milliseconds(faults.p50_ms()), milliseconds(faults.p99_ms()),
                     milliseconds(faults.max_ms()));
}

std::string forecast_of(const v1::Migration& m) {
  if (!m.has_postcopy_forecast_s()) return "";
  std::string text = m.postcopy_forecast_s() == 0
                         ? "no postcopy"
                         : fmt::format("up to {} of postcopy", seconds(m.postcopy_forecast_s()));
  if (m.phase() == v1::PHASE_PRECOPY) text += " if it switched over now";
  if (m.has_postcopy_cap()) text += "; the cap is " + seconds(m.postcopy_cap().max_postcopy_s());
  return text;
}

std::string throttle_of(const v1::Migration& m) {
  if (!m.has_throttle()) return "";
  const v1::Throttle& throttle = m.throttle();
  std::string limit = throttle.has_cpu_percent()
                          ? fmt::format("all vCPUs slowed to {}%", throttle.cpu_percent())
                          : fmt::format("the heaviest writers held to {}",
                                        format_rate(Rate::gbit(throttle.dirty_gbit())));
  return fmt::format("{} for {}{}", limit, seconds(throttle.throttled_s()),
                     throttle.active() ? " so far" : ", now lifted");
}

std::string lending_of(const v1::Lending& lending) {
  return fmt::format("{} at most, {} faults over budget, {} of stall in taking back",
                     format_size(lending.peak_bytes()), lending.over_budget(),
                     seconds(lending.take_back_stall_s()));
}

std::string summary(const v1::Migration& m) {
  std::string text = headline(m) + "\n";
  if (!m.since().empty()) {
    text =
        fmt::format("This is an EARLIER move of {}. Since then {}.\n{}", m.vm(), m.since(), text);
  }
  auto add = [&](std::string_view label, const std::string& value, bool wanted = true) {
    if (wanted && !value.empty()) text += labelled(label, value);
  };
  add("reason", m.reason());
  add("mover", mover_of(m));
  add("guest", "paused now", is_paused(m));
  add("waiting for", m.waiting_for());
  add("pace", pace_of(m));
  add("link",
      "taken for contended, so this host takes a set share: frames are late even one at a time, as "
      "with other traffic, a longer route or busy hosts",
      m.contended());
  add("capped at", format_rate(Rate::gbit(m.max_rate_gbit())), m.max_rate_gbit() > 0);
  add("host's cap", format_rate(Rate::gbit(m.host_max_rate_gbit())), m.host_max_rate_gbit() > 0);
  add("memory", format_size(m.memory_bytes()), m.memory_bytes() > 0);
  add("transferred", transferred_of(m));
  add("deltas", "saved " + format_size(m.saved_bytes()), m.saved_bytes() > 0);
  add("tracking", tracking_of(m));
  add("verified", verified_of(m));
  add("audit", audit_of(m));
  add("precopy", precopy_of(m));
  add("forecast", forecast_of(m), !has_ended(m) || m.has_postcopy_cap());
  add("throttle", throttle_of(m));
  add("blackout", (m.blackout_is_at_least() ? "at least " : "") + milliseconds(m.blackout_ms()),
      m.blackout_ms() > 0);
  add("blackout", "not known here; ask " + m.peer(), m.blackout_is_unknown() && has_ended(m));
  add("postcopy", postcopy_of(m));
  add("postcopy", m.postcopy_note());
  add("faults", faults_of(m));
  add("lending", lending_of(m.lending()), m.has_lending());
  add("reconnects", std::to_string(m.reconnects()), m.reconnects() > 0);
  add("BUG", fmt::format("{} pages were placed twice: please report this", m.placed_twice()),
      m.placed_twice() > 0);
  add("migration", fmt::format("{}, started {}", m.id(), started_of(m)));
  return text;
}

std::string table(const v1::ListMigrationsResponse& list) {
  if (list.migrations().empty()) return "No migrations.\n";
  std::vector<Row> rows = {
      {"ID", "VM", "PEER", "STATE", "DONE", "MEMORY", "STARTED", "TIME", "MOVER"}};
  for (const v1::Migration& m : list.migrations()) {
    bool waiting = !has_ended(m) && !m.waiting_for().empty();
    rows.push_back({m.id(), m.vm(), direction_of(m), state_of(m) + (waiting ? " (waiting)" : ""),
                    percent_of(m), format_size(m.memory_bytes()), started_of(m),
                    seconds(m.total_s()), word_of(v1::Mover_Name(m.mover()))});
  }
  return align(rows);
}

std::string doubt_of_fence(const v1::Vm& vm) {
  return fmt::format(
      "{} has no fence against other hosts, unless this one exports its local disk {}", vm.name(),
      vm.fence().local_disk());
}

std::string hindrance_of(const v1::Vm& domain) {
  if (!domain.blocker().empty())
    return fmt::format("QEMU cannot migrate {}: {}", domain.name(), domain.blocker());
  if (domain.refusal().empty()) return "";
  return fmt::format("pageferry cannot carry {}: {}. It moves only with --tls", domain.name(),
                     domain.refusal());
}

std::string word_for(const v1::Vm::Verdict& verdict) {
  constexpr const char* kWords[] = {"unknown", "pageferry", "postcopy only", "QEMU's own",
                                    "cannot move"};
  return kWords[v1::Vm::Verdict::Kind_IsValid(verdict.kind()) ? verdict.kind() : 0];
}

std::string explanation_of(std::string_view vm, const v1::Vm::Verdict& verdict) {
  if (verdict.reason().empty()) return "";
  const std::string remedy = verdict.remedy().empty() ? "" : " " + verdict.remedy() + ".";
  return fmt::format("{}: {}, because {}.{}\n", vm, word_for(verdict), verdict.reason(), remedy);
}

std::string table(const v1::ListVmsResponse& list) {
  std::string doubt =
      list.has_unaccounted() ? fmt::format("There may be more: {}.\n", list.unaccounted()) : "";
  if (list.vms().empty()) return "No VMM is attached.\n" + doubt;
  std::vector<Row> rows = {{"VM", "STATE", "PID", "MEMORY", "MOVER"}};
  std::string blocked;
  for (const v1::Vm& vm : list.vms()) {
    std::vector<RegionShape> shapes;
    for (const v1::Region& region : vm.regions()) {
      shapes.push_back({region.bytes(), region.page_bytes()});
    }
    rows.push_back({vm.name(), state_of_vm(vm) + manager_of(vm), std::to_string(vm.pid()),
                    describe(shapes), vm.has_verdict() ? word_for(vm.verdict()) : "-"});
    const std::string hindrance = hindrance_of(vm);
    blocked += hindrance.empty() ? explanation_of(vm.name(), vm.verdict()) : hindrance + "\n";
    if (vm.has_fence() && !vm.fence().is_there())
      blocked += fmt::format("{} has no fence: {}.\n", vm.name(), vm.fence().why_none());
    if (!vm.fence().local_disk().empty()) blocked += doubt_of_fence(vm) + ".\n";
  }
  return align(rows) + blocked + doubt;
}

std::string json_line(const google::protobuf::Message& message) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  options.always_print_primitive_fields = true;
  std::string text;
  PF_CHECK(google::protobuf::util::MessageToJsonString(message, &text, options).ok());
  return text + "\n";
}

std::string json_line(const nlohmann::json& object) {
  return object.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

}  // namespace pageferry::cli
