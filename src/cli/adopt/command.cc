// `pageferry adopt`. It reads the host, lists the steps that are left, and takes them.

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <nlohmann/json.hpp>

#include "agent/config/config.h"
#include "cli/adopt/cores.h"
#include "cli/adopt/edits.h"
#include "cli/adopt/hazardous_domains.h"
#include "cli/adopt/libvirtd_restart.h"
#include "cli/adopt/qemus_path.h"
#include "cli/commands.h"
#include "cli/display.h"
#include "cli/host_checks.h"
#include "cli/text.h"
#include "daemon/config_reader.h"
#include "os/memfd.h"
#include "vmm/qemu/launch/launch.h"

namespace pageferry::cli {
namespace {

namespace fs = std::filesystem;
using enum Error::Kind;

constexpr const char* kCleartext = "/etc/pageferry/allow-cleartext-fallback";
constexpr const char* kDefinitions = "/etc/libvirt/qemu";

struct Plan {
  Steps steps;
  std::vector<std::string> notes;
  bool needs_choice = false;  // It would stop some domains from moving.

  void add(const Steps& more) { steps.insert(steps.end(), more.begin(), more.end()); }
};

template <typename T>
Result<T> about(const fs::path& file, Result<T> result) {
  if (result) return result;
  return fail(result.error().kind, "{}: {}", file.native(), result.error().message);
}

fs::path libvirts_run_dir(const Options& options) {
  return load_config(options.config).value_or(Config()).libvirt.run_dir;
}

// Replaces a daemon's file, and restarts the daemon. A note in /run keeps the restart due until
// it has happened, so that a second run makes up for an interrupted one.
Result<Steps> plan_edit(const fs::path& file, const std::string& text, std::string_view what,
                        const std::string& unit, const Options& options) {
  fs::path due = fmt::format("/run/pageferry-adopt.{}", unit);
  bool has_systemd = ::access("/run/systemd/system", F_OK) == 0;
  Steps steps;
  if (text != PF_TRY(read_text(file))) {
    steps.emplace_back(fmt::format("edit {}: {}", file.native(), what), [=]() -> Result<> {
      if (has_systemd && !std::ofstream(due)) return fail_errno("making {}", due.native());
      return replace_text(file, text);
    });
  }
  if (has_systemd && (!steps.empty() || ::access(due.c_str(), F_OK) == 0)) {
    steps.emplace_back(fmt::format("restart {}, if it runs", unit), [=, &options]() -> Result<> {
      if (unit == "libvirtd") {
        PF_TRY(restart_libvirtd(libvirts_run_dir(options)));
      } else {
        PF_TRY(output_of("systemctl try-restart " + unit));
      }
      return remove_file(due);
    });
  }
  return steps;
}

Result<Config> config_of(std::string_view text) {
  Fd file = PF_TRY(create_memfd("agent.toml", std::as_bytes(std::span(text))));
  return load_config(fmt::format("/proc/self/fd/{}", file.get()));
}

Result<Cores> cores_in(const fs::path& file, Result<Cores> (*parse)(std::string_view)) {
  return about(file, parse(PF_TRY(read_text(file))));
}

Result<Cores> novas_cores() {
  Cores dedicated;
  for (const char* folder :
       {"/etc/nova", "/etc/nova/nova.conf.d", "/etc/nova/nova-compute.conf.d"}) {
    for (const fs::path& file : files_in(folder, ".conf"))
      dedicated.merge(PF_TRY(cores_in(file, dedicated_by_nova)));
  }
  return dedicated;
}

// The value that threads.cpus should get, or "" if it is right as it is.
Result<std::string> choose_cores(const Config& config) {
  Cores dedicated = PF_TRY(novas_cores());
  auto is_dedicated = [&](unsigned core) { return dedicated.contains(core); };
  if (std::ranges::any_of(config.threads.cpus, is_dedicated)) {
    return fail(kRefused, "threads.cpus has some of cores {}, which Nova dedicates to VMs",
                format_cores(dedicated));
  }
  // An operator may have isolated cores for the agent itself.
  if (!config.threads.cpus.empty()) return "";
  dedicated.merge(PF_TRY(cores_in("/sys/devices/system/cpu/isolated", parse_cores)));
  Cores others = PF_TRY(cores_in("/sys/devices/system/cpu/online", parse_cores));
  if (std::erase_if(others, is_dedicated) == 0) return "";
  if (others.empty())
    return fail(kRefused, "all cores are dedicated to VMs. Leave some for the host and the agent");
  return format_cores(others);
}

Result<Steps> plan_agents_file(const Options& options, const std::string& user) {
  const fs::path file = options.config;
  PF_TRY(load_config(file));
  std::optional<uid_t> id = find_user(user);
  if (!id) return fail(kInvalid, "libvirt runs QEMU as {}, but there is no such user", user);
  // Our earlier edits are made afresh, since Nova's cores may have changed.
  std::string text = without_edits(PF_TRY(read_text(file)));
  Config theirs = PF_TRY(config_of(text));
  std::vector<std::string> changes;
  if (*id != 0 && std::ranges::count(theirs.local.vmm_users, *id) == 0) {
    text = PF_TRY(about(file, with_vmm_user(text, user)));
    changes.push_back(fmt::format("let {} attach", user));
  }
  if (std::string cores = PF_TRY(choose_cores(theirs)); !cores.empty()) {
    text = PF_TRY(about(file, with_cpus(text, cores)));
    changes.push_back("keep the agent on cores " + cores);
  }
  if (changes.empty()) changes.emplace_back("take out what is no longer needed");
  return plan_edit(file, text, fmt::format("{}", fmt::join(changes, ", and ")), "pageferry-agent",
                   options);
}

// The package has done this for libvirt's usual user, and neither is undone. A user who is only a
// number can be in no group.
Result<Steps> plan_joining_group(const std::string& user) {
  uid_t id = find_user(user).value_or(0);
  if (id == 0 || !output_of(fmt::format("getent group pageferry-vm && getent passwd {}", id)))
    return Steps();
  std::string groups = PF_TRY(output_of(fmt::format("id --groups --name {}", id)));
  if (fmt::format(" {} ", groups).contains(" pageferry-vm ")) return Steps();
  auto join = [=]() -> Result<> {
    PF_TRY(
        output_of(fmt::format(R"sh(gpasswd --add "$(id --user --name {})" pageferry-vm)sh", id)));
    return {};
  };
  return Steps{{fmt::format("put {} in the group pageferry-vm, for /dev/userfaultfd", user), join}};
}

// The path comes last, so that no domain starts on pageferry before it can attach.
Result<Plan> plan_adopting(const Options& options) {
  Steps path = PF_TRY(plan_taking_qemus_path());
  std::string conf = PF_TRY(read_text(kQemuConf));
  std::string user = PF_TRY(about(kQemuConf, read_qemu_conf(conf))).user;
  conf = PF_TRY(about(kQemuConf, with_userfaultfd(conf)));
  Plan plan;
  plan.add(PF_TRY(plan_agents_file(options, user)));
  plan.add(PF_TRY(plan_joining_group(user)));
  plan.add(
      PF_TRY(plan_edit(kQemuConf, conf, "let QEMU open /dev/userfaultfd", "libvirtd", options)));
  plan.add(path);
  plan.notes.emplace_back("A running domain comes onto pageferry when it next starts or arrives.");
  if (::access(kCleartext, F_OK) != 0) {
    plan.notes.push_back(fmt::format(
        "From then on, its move to a host that is not adopted needs libvirt's TLS, or {}.",
        kCleartext));
    std::vector<uid_t> users = PF_TRY(load_config(options.config)).local.vmm_users;
    users.insert(users.end(), {0, find_user(user).value_or(0)});
    auto admits = [&](const std::string& name) {
      const std::optional<uid_t> id = find_user(name);
      return id && std::ranges::count(users, *id) != 0;
    };
    for (const auto& [domain, why] :
         PF_TRY(find_hazardous_domains({libvirts_run_dir(options), kDefinitions}, admits))) {
      plan.notes.push_back(fmt::format("{} would stop moving, except with --tls: {}", domain, why));
      plan.needs_choice = !path.empty();
    }
  }
  return plan;
}

bool a_domain_runs_on_pageferry(const Options& options) {
  return std::ranges::any_of(files_in(libvirts_run_dir(options), ".pid"), [](const fs::path& file) {
    pid_t qemu = 0;
    std::ifstream(file) >> qemu;
    // One that is just starting is still the emulator, or has yet to load the adapter.
    return std::ranges::any_of(std::array{"maps", "environ"}, [&](const char* part) {
      return read_text(fmt::format("/proc/{}/{}", qemu, part))
          .value_or("")
          .contains("pageferry-qemu");
    });
  });
}

bool is_readable(const fs::path& file, std::string_view text) {
  return file == kQemuConf ? read_qemu_conf(text).has_value() : config_of(text).has_value();
}

// The path comes first, and whatever state the files are in.
Result<Plan> plan_undoing(const Options& options) {
  Plan plan{PF_TRY(plan_returning_qemus_path())};
  if (is_qemus_path_the_sites()) {
    plan.notes.push_back(
        fmt::format("{0} stays as it is, since it may be this site's wrapper for {1}. If it is an "
                    "old QEMU, remove it and run this again.",
                    qemu::kUsualQemu, qemu::kMovedQemu));
  }
  if (a_domain_runs_on_pageferry(options)) {
    plan.notes.emplace_back(
        "Domains still run on pageferry, so the settings that they need stay. Run this again when "
        "they have stopped or left.");
    return plan;
  }
  for (auto [file, unit] :
       {std::pair(options.config.c_str(), "pageferry-agent"), std::pair(kQemuConf, "libvirtd")}) {
    Result<std::string> text = read_text(file);
    if (!text) continue;
    std::string undone = without_edits(*text);
    if (is_readable(file, *text) && !is_readable(file, undone)) {
      plan.notes.push_back(fmt::format(
          "{} would be unreadable without the marked edits. Take them out yourself.", file));
    } else {
      plan.add(PF_TRY(plan_edit(file, undone, "take out what was added", unit, options)));
    }
  }
  return plan;
}

std::string describe(const Plan& plan, const Options& options) {
  std::vector<std::string> steps;
  for (const Step& step : plan.steps) steps.push_back(step.what);
  if (options.json) return json_line({{"steps", steps}, {"notes", plan.notes}});
  std::string text = steps.empty()
                         ? "There is nothing to do.\n"
                         : fmt::format("This {}:\n  {}\n", options.dry_run ? "would" : "will",
                                       fmt::join(steps, "\n  "));
  for (const std::string& note : plan.notes) text += note + "\n";
  return text;
}

Result<> take(const Steps& steps) {
  for (const Step& step : steps) {
    if (Result<> taken = step.take(); !taken)
      return fail("could not {}: {}", step.what, taken.error().message);
  }
  return {};
}

// Domains can start on pageferry until QEMU has its path back, so the rest is planned anew then.
Result<> undo(const Plan& announced, const Options& options) {
  Steps path = PF_TRY(plan_returning_qemus_path());
  PF_TRY(take(path));
  Plan rest = PF_TRY(plan_undoing(options));
  if (rest.notes != announced.notes) print(describe(rest, options));
  return take(rest.steps);
}

}  // namespace

Finding check_novas_cores(const Config& config) {
  constexpr std::string_view kRemedy = "run `pageferry adopt`, as root";
  Result<Cores> taken = novas_cores();
  if (!taken) return {Finding::Level::kWarning, taken.error().message, std::string(kRemedy)};
  const std::vector<unsigned>& ours = config.threads.cpus;
  std::erase_if(*taken,
                [&](unsigned core) { return !ours.empty() && !std::ranges::count(ours, core); });
  if (taken->empty()) return {Finding::Level::kOk, "the agent keeps off those that are for VMs"};
  return {Finding::Level::kWarning,
          fmt::format("the agent may run on {}, which Nova dedicates to VMs", format_cores(*taken)),
          std::string(kRemedy)};
}

Exit adopt(const Options& options) {
  Fd lock = options.dry_run ? Fd() : PF_TRY(lock_packages());
  Plan plan = PF_TRY(options.undo ? plan_undoing(options) : plan_adopting(options));
  print(describe(plan, options));
  if (options.dry_run) return ExitCode::kOk;
  if (plan.needs_choice && !options.yes) {
    return give_up(ExitCode::kRefused,
                   "nothing was changed, since some domains would stop moving. Change them, or run "
                   "this again with --yes");
  }
  if (Result<> done = options.undo ? undo(plan, options) : take(plan.steps); !done)
    return give_up(ExitCode::kError, "{}. Mend that, and run this again", done.error().message);
  if (!options.json)
    print(options.undo ? "This host is not adopted.\n" : "This host is adopted.\n");
  return ExitCode::kOk;
}

}  // namespace pageferry::cli
