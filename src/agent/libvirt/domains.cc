#include "agent/libvirt/domains.h"

#include <fmt/ranges.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <charconv>
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/domain_ticket.h"
#include "base/units.h"
#include "base/vm_spec.h"
#include "daemon/printable.h"
#include "os/process.h"
#include "os/wait.h"

namespace pageferry {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using ownership::DomainJob;
using ownership::DomainState;

constexpr Duration kMoment = 100ms;
constexpr Duration kRestAfterSilence = 2s;
// Two changes of a file within this long may have the same time.
constexpr Duration kFileTick = 20ms;
// More than QEMU has nodes and slots. A command line must not swell the host's reports.
constexpr int kMostBackends = 512;

// A domain's own folder is closed to us, but it is in the same file system as those around it.
uint64_t page_bytes_at(fs::path path) {
  struct statfs facts{};
  while (::statfs(path.c_str(), &facts) != 0 && path.has_relative_path()) path = path.parent_path();
  return facts.f_type == HUGETLBFS_MAGIC ? facts.f_bsize : 4 * kKiB;
}

uint64_t number_in(const json& object, const char* key, uint64_t otherwise) {
  auto found = object.find(key);
  return found != object.end() && found->is_number_unsigned() ? found->get<uint64_t>() : otherwise;
}

std::string text_in(const json& object, const char* key) {
  auto found = object.find(key);
  return found != object.end() && found->is_string() ? found->get<std::string>() : "";
}

void add_region(v1::Vm& vm, uint64_t bytes, uint64_t page_bytes) {
  v1::Region& region = *vm.add_regions();
  region.set_bytes(bytes);
  region.set_page_bytes(page_bytes);
}

void add_backend(v1::Vm& vm, const json& object) {
  if (!text_in(object, "qom-type").starts_with("memory-backend-")) return;
  if (vm.regions_size() >= kMostBackends) return;
  std::string folder = text_in(object, "mem-path");
  add_region(vm, number_in(object, "size", 0),
             folder.empty() ? number_in(object, "hugetlbsize", 4 * kKiB) : page_bytes_at(folder));
}

// libvirt writes "-m size=KIBk" or "-m MIB".
uint64_t parse_memory_option(const std::string& value) {
  return value.starts_with("size=") ? std::strtoull(value.c_str() + 5, nullptr, 10) * kKiB
                                    : std::strtoull(value.c_str(), nullptr, 10) * kMiB;
}

struct Options {
  bool has_slots = false;  // For DIMMs.
  bool is_incoming = false;
  bool has_adapter = false;
};

// `fixed` gets the regions that are not DIMMs.
Options read_command_line(const fs::path& file, v1::Vm& vm, std::vector<v1::Region>& fixed) {
  std::ifstream in(file);
  uint64_t bytes = 0;
  Options options;
  for (std::string option, value; std::getline(in, value, '\0'); option = value) {
    if (option == "-m") bytes = parse_memory_option(value);
    options.has_slots |= option == "-m" && value.contains(",slots=");
    options.is_incoming |= value == "-incoming";
    options.has_adapter |= option == "-chardev" && value.starts_with("socket,id=pageferry,");
    int before = vm.regions_size();
    if (option == "-object") add_backend(vm, json::parse(value, nullptr, false));
    if (vm.regions_size() > before && !value.contains("\"memdimm") && !value.contains("\"memua-"))
      fixed.push_back(vm.regions(before));
    if (option == "-uuid" && !validate_vm_name(vm.name()) && uuid_in(value)) vm.set_name(value);
  }
  if (vm.regions().empty() && bytes > 0) add_region(vm, bytes, 4 * kKiB);
  if (fixed.empty() && !vm.regions().empty()) fixed.push_back(vm.regions(0));
  return options;
}

// libvirt backs a DIMM as it does its node unless it is told otherwise. `before` has the nodes.
void resize(v1::Vm& vm, const std::vector<v1::Region>& before, const DomainMemory& memory) {
  uint64_t bytes = memory.bytes;
  std::vector<RegionShape> odd_dimms;
  for (auto [size, page_bytes, node] : memory.dimms) {
    if (page_bytes == 0 && node < before.size()) page_bytes = before[node].page_bytes();
    if (page_bytes == 0 || page_bytes == before.front().page_bytes()) continue;
    odd_dimms.push_back({size, page_bytes});
    bytes -= std::min(bytes, size);
  }
  vm.clear_regions();
  for (const v1::Region& region : before) {
    uint64_t kept = std::min(bytes, region.bytes());
    if (kept > 0) add_region(vm, kept, region.page_bytes());
    bytes -= kept;
  }
  if (bytes > 0) add_region(vm, bytes, before.front().page_bytes());
  for (const RegionShape& dimm : odd_dimms) add_region(vm, dimm.bytes, dimm.page_bytes);
}

// QEMU's own memory counts as the guest's, which is off by little.
uint64_t unallocated_bytes(const fs::path& status, const v1::Vm& vm) {
  uint64_t bytes = 0;
  for (const v1::Region& region : vm.regions()) {
    if (region.page_bytes() == 4 * kKiB) bytes += region.bytes();
  }
  std::ifstream in(status);
  for (std::string word; bytes > 0 && in >> word;) {
    uint64_t kib = 0;
    if ((word == "RssAnon:" || word == "RssShmem:") && in >> kib) {
      bytes -= std::min(bytes, kib * kKiB);
    }
  }
  return bytes;
}

std::optional<int64_t> written_unix_ms(const fs::path& file) {
  struct stat facts{};
  if (::stat(file.c_str(), &facts) != 0) return std::nullopt;
  return facts.st_mtim.tv_sec * 1000 + facts.st_mtim.tv_nsec / 1'000'000;
}

bool was_written_since(const fs::path& file, int64_t unix_ms) {
  return written_unix_ms(file) > unix_ms;
}

Uuid parse_uuid(std::string text) {
  std::erase(text, '-');
  Uuid uuid{};
  for (size_t i = 0; i < uuid.size(); ++i)
    std::from_chars(&text[2 * i], &text[2 * i + 2], uuid[i], 16);
  return uuid;
}

}  // namespace

std::optional<Uuid> uuid_in(const std::string& text) {
  return is_uuid(text) ? std::optional(parse_uuid(text)) : std::nullopt;
}

std::string to_text(const Uuid& uuid) {
  std::string text = fmt::format("{:02x}", fmt::join(uuid, ""));
  for (size_t dash : {8, 13, 18, 23}) text.insert(dash, 1, '-');
  return text;
}

Result<std::vector<std::string>> Domains::names() const {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator file(run_dir_, error), end; file != end; file.increment(error)) {
    if (file->path().extension() == ".xml") names.push_back(file->path().stem());
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return fail("looking for libvirt's domains in {}: {}", run_dir_.native(), error.message());
  }
  return names;
}

// libvirt 11.3 can forget a domain and keep its files, if an incoming QEMU dies just before the end
// of its migration. The files count unless the QEMU has gone and libvirtd denies the domain.
bool Domains::is_left_over(const std::string& name) {
  std::error_code error;
  const fs::file_time_type written = fs::last_write_time(run_dir_ / (name + ".xml"), error);
  if (error || writer_of(run_dir_ / (name + ".pid")) != 0) return false;
  if (left_over_.with([&](auto& all) { return all.contains(name) && all[name] == written; }))
    return true;
  if (now() < doubts_again_at_.load()) return false;
  const Result<bool> is_known = ask_if_known(socket(), name);
  if (!is_known) doubts_again_at_.store(now() + kRestAfterSilence);
  if (is_known.value_or(true)) return false;
  left_over_.with([&](auto& all) { all[name] = written; });
  return true;
}

Result<std::vector<v1::Vm>> Domains::list() {
  const Known before = known_.load();
  Known found;
  const std::vector<std::string> with_files = PF_TRY(names());
  for (const std::string& name : with_files) {
    if (!is_left_over(name)) found[name] = describe(name, before);
  }
  left_over_.with([&](auto& all) {
    std::erase_if(all,
                  [&](const auto& one) { return std::ranges::count(with_files, one.first) == 0; });
  });
  std::vector<v1::Vm> domains;
  for (auto& [name, domain] : found) {
    follow_dimms(name, domain);
    const v1::Vm& vm = domain.vm;
    domains.emplace_back(vm).set_unallocated_bytes(
        unallocated_bytes(proc_ / std::to_string(vm.pid()) / "status", vm));
  }
  known_.store(std::move(found));
  return domains;
}

std::vector<v1::Vm> Domains::list_or_recall() {
  if (Result<std::vector<v1::Vm>> listed = list()) return *std::move(listed);
  std::vector<v1::Vm> domains;
  for (const auto& [name, domain] : known_.load()) domains.push_back(domain.vm);
  return domains;
}

uint64_t Domains::last_size_of(const std::string& vm) const {
  uint64_t bytes = 0;
  const Domain domain = describe(vm, known_.load());
  for (const v1::Region& region : domain.vm.regions()) bytes += region.bytes();
  return bytes;
}

fs::path Domains::file_of(const v1::Vm& domain) const {
  for (const auto& [name, known] : known_.load()) {
    if (known.vm.name() == domain.name() && known.vm.pid() == domain.pid())
      return run_dir_ / (name + ".xml");
  }
  return run_dir_;  // This never goes, so nothing is concluded.
}

// The number in the pid file outlasts its process, and QEMU can rewrite both that and its command
// line. So neither is asked.
Result<std::optional<Domains::Qemu>> Domains::qemu_of(const std::string& vm, pid_t process) const {
  // This comes first, since a tenant may have named a domain after another's UUID.
  if (is_uuid(vm) && process != 0) {
    for (const std::string& name : PF_TRY(names())) {
      if (validate_vm_name(name)) continue;
      if (PF_TRY(writer_of(run_dir_ / (name + ".pid"))) == process) return Qemu{name, process};
    }
  }
  std::error_code error;
  if (fs::exists(run_dir_ / (vm + ".xml"), error)) {
    return Qemu{vm, PF_TRY(writer_of(run_dir_ / (vm + ".pid")))};
  }
  if (error) return fail("looking for {} in {}: {}", vm, run_dir_.native(), error.message());
  return std::nullopt;
}

Result<std::map<pid_t, Domains::Name>> Domains::vms_by_qemu() {
  std::map<pid_t, Name> vms;
  Uuids before = uuids_.load(), found;
  for (const std::string& name : PF_TRY(names())) {
    pid_t qemu = writer_of(run_dir_ / (name + ".pid")).value_or(0);
    if (qemu == 0) continue;
    vms[qemu] = {name, true};
    if (validate_vm_name(name)) continue;
    Name uuid = before[{name, qemu}];
    if (auto told = uuid.is_certain ? std::nullopt : told_uuid(name)) uuid = {*told, true};
    if (uuid.vm.empty()) uuid.vm = describe(name, known_.load()).vm.name();
    if (!is_uuid(uuid.vm)) uuid.vm.clear();
    vms[qemu] = found[{name, qemu}] = uuid;
  }
  uuids_.store(std::move(found));
  return vms;
}

std::optional<std::string> Domains::told_uuid(const std::string& name) const {
  const Instant asked = now();
  if (asked < looks_up_again_at_.load()) return std::nullopt;
  if (Result<Uuid> uuid = glance_at_uuid(socket(), name)) return to_text(*uuid);
  // So a libvirtd that hangs takes a small share of the time, and one that refuses delays nobody.
  looks_up_again_at_.store(now() + std::min<Duration>(10 * (now() - asked), kRestAfterSilence));
  return std::nullopt;
}

Result<std::vector<Uuid>> Domains::uuids_of_live(const std::string& vm, bool only_booted) const {
  std::vector<Uuid> uuids;
  // This much needs no descriptor.
  std::error_code error;
  if (!fs::exists(is_uuid(vm) ? run_dir_ : run_dir_ / (vm + ".xml"), error) && !error) return uuids;
  for (const std::string& name : PF_TRY(names())) {
    bool goes_by_uuid = !validate_vm_name(name);
    if (goes_by_uuid ? !is_uuid(vm) : name != vm) continue;
    pid_t qemu = PF_TRY(writer_of(run_dir_ / (name + ".pid")));
    if (qemu == 0) continue;
    std::ifstream in(proc_ / std::to_string(qemu) / "cmdline");
    if (!in && errno != ENOENT && errno != ESRCH) return fail_errno("looking at process {}", qemu);
    std::string uuid;
    bool is_incoming = false;
    for (std::string option, value; std::getline(in, value, '\0'); option = value) {
      if (option == "-uuid") uuid = value;
      is_incoming |= value == "-incoming";
    }
    if (is_uuid(uuid) && (!goes_by_uuid || uuid == vm) && !(only_booted && is_incoming))
      uuids.push_back(parse_uuid(uuid));
  }
  return uuids;
}

// A command line is read only once, since that takes a lock which the guest's faults need too.
Result<std::vector<Domains::Live>> Domains::live() {
  const std::vector<Live> before = live_.load();
  std::vector<Live> all;
  for (const std::string& name : PF_TRY(names())) {
    const pid_t qemu = PF_TRY(writer_of(run_dir_ / (name + ".pid")));
    auto known = std::ranges::find_if(
        before, [&](const Live& one) { return one.domain == name && one.qemu == qemu; });
    if (known != before.end()) all.push_back(*known);
    if (known != before.end() || qemu == 0) continue;
    std::ifstream in(proc_ / std::to_string(qemu) / "cmdline");
    if (!in && (::kill(qemu, 0) == 0 || errno != ESRCH))
      return fail("the QEMU of {} cannot be seen in /proc", printable(name));
    for (std::string option, uuid; std::getline(in, uuid, '\0'); option = uuid) {
      if (option != "-uuid") continue;
      const bool is_plain = validate_vm_name(name).has_value();
      all.push_back({name, is_plain ? name : uuid, {domain_ticket(is_plain ? uuid : name)}, qemu});
      break;
    }
  }
  live_.store(all);
  return all;
}

bool Domains::has_started_since(const Live& domain, int64_t unix_ms) const {
  return was_written_since(run_dir_ / (domain.domain + ".pid"), unix_ms);
}

Result<Uuid> Domains::uuid_of(const Qemu& qemu) const {
  Uuid uuid = PF_TRY(ask_for_uuid(socket(), qemu.domain));
  // The name may have passed to another domain while we asked.
  if (PF_TRY(writer_of(run_dir_ / (qemu.domain + ".pid"))) != qemu.pid) {
    return fail("process {} is no longer the QEMU of {}", qemu.pid, printable(qemu.domain));
  }
  return uuid;
}

// libvirtd writes the domain's file anew whenever it pauses or resumes it.
DomainState Domains::last_state_of(const v1::Vm& domain) {
  fs::path file = file_of(domain);
  std::string name = file.stem();
  std::error_code error;
  fs::file_time_type written = fs::last_write_time(file, error);
  if (error || file == run_dir_) return DomainState::kRefused;
  std::optional<DomainState> known = known_.with([&](const Known& all) {
    auto one = all.find(name);
    bool is_current = one != all.end() && one->second.state_from == written;
    return is_current ? std::optional(one->second.state) : std::nullopt;
  });
  if (known || now() < glances_again_at_.load()) return known.value_or(DomainState::kAway);
  bool is_settled = fs::file_time_type::clock::now() > written + kFileTick;
  DomainState answer = glance_at_state(socket(), name);
  if (is_unanswered(answer)) {
    glances_again_at_.store(now() + kRestAfterSilence);
    return answer;
  }
  known_.with([&](Known& all) {
    auto one = all.find(name);
    if (one == all.end()) return;
    one->second.was_seen_running |=
        answer == DomainState::kRunning && one->second.vm.pid() == domain.pid();
    if (!is_settled) return;
    one->second.state = answer;
    one->second.state_from = written;
  });
  return answer;
}

// In a postcopy it runs already, but libvirtd keeps the job, also once that has failed.
std::optional<bool> Domains::has_arrived(const v1::Vm& domain) {
  auto find_in = [&](Known& all) -> Domain* {
    for (auto& [name, one] : all) {
      if (one.vm.name() == domain.name() && one.vm.pid() == domain.pid()) return &one;
    }
    return nullptr;
  };
  const std::optional<bool> known = known_.with([&](Known& all) {
    const Domain* one = find_in(all);
    return one != nullptr ? one->has_arrived : std::nullopt;
  });
  if (known != false || domain.state() != v1::Vm::STATE_RUNNING ||
      now() < glances_again_at_.load() ||
      last_state_of(domain) != (domain.paused() ? DomainState::kPaused : DomainState::kRunning))
    return known;
  // A libvirtd that has restarted leaves a domain paused if it does not know what came of its move.
  if (std::error_code error;
      domain.paused() && fs::last_write_time(file_of(domain).replace_extension(".pid"), error) <=
                             fs::last_write_time(run_dir_ / "driver.pid", error))
    return false;
  const DomainJob job = job_of(domain, [end = now() + kMoment] { return now() > end; });
  if (job == DomainJob::kAway || job == DomainJob::kRefused)
    glances_again_at_.store(now() + kRestAfterSilence);
  if (job != DomainJob::kNone && job != DomainJob::kOther) return false;
  known_.with([&](Known& all) {
    if (Domain* one = find_in(all)) one->has_arrived = true;
  });
  return true;
}

bool Domains::may_not_have_run(const v1::Vm& domain) {
  return known_.with([&](const Known& all) {
    return std::ranges::any_of(all, [&](const auto& entry) {
      const Domain& one = entry.second;
      return one.vm.name() == domain.name() && one.vm.pid() == domain.pid() &&
             one.has_arrived.has_value() && !one.was_seen_running;
    });
  });
}

DomainState Domains::state_of(const v1::Vm& domain) const {
  fs::path file = file_of(domain);
  return file == run_dir_ ? DomainState::kRefused : ask_for_state(socket(), file.stem().native());
}

DomainJob Domains::job_of(const v1::Vm& domain, const std::function<bool()>& is_moot) const {
  fs::path file = file_of(domain);
  if (file == run_dir_) return DomainJob::kRefused;
  Result<bool> answer = has_job({.domain = file.stem()}, is_moot);
  if (answer) return *answer ? DomainJob::kOther : DomainJob::kNone;
  if (answer.error().kind == Error::Kind::kRefused) return DomainJob::kIncoming;
  return answer.error().kind == Error::Kind::kPending ? DomainJob::kAway : DomainJob::kRefused;
}

// A process loses its command line with its memory, before its sockets close.
bool Domains::has_exited(const v1::Vm& domain) const {
  std::ifstream in(proc_ / std::to_string(domain.pid()) / "cmdline");
  // With `hidepid`, /proc hides one that lives.
  if (!in)
    return domain.pid() != 0 && ::kill(static_cast<pid_t>(domain.pid()), 0) != 0 && errno == ESRCH;
  return in.peek() == EOF && !in.bad();
}

bool Domains::has_started_since(const v1::Vm& domain, int64_t unix_ms) const {
  return was_written_since(file_of(domain).replace_extension(".pid"), unix_ms);
}

std::optional<int64_t> Domains::started_unix_ms(const v1::Vm& domain) const {
  return written_unix_ms(file_of(domain).replace_extension(".pid"));
}

bool Domains::has_libvirtd_started_since(int64_t unix_ms) const {
  return was_written_since(run_dir_ / "driver.pid", unix_ms);
}

Result<Fd> Domains::events() const { return ask_for_events(socket()); }

Result<bool> Domains::has_job(const Qemu& qemu, const std::function<bool()>& is_moot) const {
  return ask_if_in_job(socket(), qemu.domain, is_moot);
}

bool Domains::has_socket() const {
  std::error_code error;
  return fs::exists(socket(), error);
}

// One that runs, or was killed, has its pid file.
bool Domains::is_libvirtd_off() const {
  std::error_code error;
  return !has_socket() && !fs::exists(run_dir_ / "driver.pid", error) && !error;
}

// It changes the folder as it removes that file.
bool Domains::may_libvirtd_have_run_since(int64_t unix_ms) const {
  return was_written_since(run_dir_, unix_ms);
}

Result<> Domains::check_all_among(std::span<const v1::Vm> vms) {
  for (const v1::Vm& domain : PF_TRY(list())) {
    if (std::ranges::count(vms, domain.name(), &v1::Vm::name) > 0) continue;
    return fail("libvirt has just started {}", domain.name());
  }
  return {};
}

// The command line has only the memory that a domain started with. libvirtd writes its file anew
// after each change, and makes none while it is away.
void Domains::follow_dimms(const std::string& name, Domain& domain) {
  if (!domain.has_slots || domain.vm.regions().empty() || now() < asks_again_at_.load()) return;
  std::error_code error;
  fs::file_time_type written = fs::last_write_time(run_dir_ / (name + ".xml"), error);
  if (error || written == domain.sized_from) return;
  Result<DomainMemory> memory = ask_for_memory(socket(), name);
  if (!memory) return asks_again_at_.store(now() + kRestAfterSilence);
  resize(domain.vm, domain.without_dimms, *memory);
  domain.sized_from = written;
}

bool Domains::may_have_adapter(const v1::Vm& domain) {
  return known_.with([&](const Known& all) {
    return std::ranges::none_of(all, [&](const auto& named) {
      const Domain& known = named.second;
      return known.vm.pid() == domain.pid() && !known.vm.regions().empty() && !known.has_adapter;
    });
  });
}

Domains::Domain Domains::describe(const std::string& name, const Known& known) const {
  int pid = 0;
  std::ifstream(run_dir_ / (name + ".pid")) >> pid;
  auto same = known.find(name);
  if (same != known.end() && same->second.vm.pid() == pid && !same->second.vm.regions().empty()) {
    return same->second;
  }
  v1::Vm vm;
  vm.set_name(printable(name));
  vm.set_state(v1::Vm::STATE_RUNNING);
  vm.set_pid(pid);
  vm.set_managed(true);
  std::vector<v1::Region> regions;
  Options options = read_command_line(proc_ / std::to_string(pid) / "cmdline", vm, regions);
  // QEMU can rewrite its command line, and name another's UUID there.
  if (!validate_vm_name(name) && is_uuid(vm.name()))
    vm.set_name(told_uuid(name).value_or(vm.name()));
  return {.vm = std::move(vm),
          .without_dimms = std::move(regions),
          .has_slots = options.has_slots,
          .has_adapter = options.has_adapter,
          .has_arrived = options.is_incoming ? std::optional(false) : std::nullopt};
}

}  // namespace pageferry
