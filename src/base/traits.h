#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>

#include "base/disk_traits.h"
#include "base/result.h"

namespace pageferry {

// What a guest has come to rely on in its machine, apart from its memory. A VMM tells these as
// lines of `name=value`, and its agent adds the flags of the host's CPU. See docs/vmm.md.
struct Traits {
  using Features = std::set<std::string>;
  using Disks = std::map<std::string, DiskTraits>;

  static constexpr size_t kMaxBytes = size_t{16} << 10;

  static constexpr std::string_view kForbidsLending =
      "the VMM does not allow page lending (PAGEFERRY_ALLOW_LENDING); migrate without it";
  // The library adds this line to what its VMM tells.
  static constexpr std::string_view kNoLendingLine = "\n=lending=no";

  // It takes any text, and passes over lines that it does not understand.
  static Traits parse(std::string_view text);
  // Lines that would take it over `most` are left out. All that a VMM has told in so many bytes
  // fits, since the host's flags come last.
  std::string text(size_t most = kMaxBytes) const;
  // Whether a VMM has told anything.
  bool are_told() const { return !cpu.empty() || !things.empty(); }

  // What the vCPUs really have. It is empty if the VMM has told nothing.
  Features cpu;
  // Whether the vCPUs run on the host's CPU, and are not emulated.
  bool is_native = false;
  // What the VMM was told to give its vCPUs, and could not.
  Features left_out;
  // The flags in the host's /proc/cpuinfo.
  Features host_cpu;
  // Such as "the machine type". A destination needs each of the source's, and the same.
  std::map<std::string, std::string> things;

  // The lines of the rest start with `=`. An agent passes over such a line if it does not know it,
  // and takes any other for one of `things`.

  // Why the VM cannot leave this VMM now, or come to it.
  std::string obstacle;
  // Why the VMM could not look for such an obstacle. A move goes on, and a dry run asks again.
  std::string doubt;
  // What the VMM has yet to do before it can tell all. It is then asked again.
  std::string pending;
  // What the vCPUs have apart from features. Each that both VMMs tell has to be the same at the
  // destination, or a larger number, or `true` for `false`.
  std::map<std::string, std::string> cpu_settings;
  // By their addresses. Those that both VMMs tell are compared.
  Disks disks;
  // Of a VMM that waits. It is not passed on.
  bool forbids_lending = false;

  bool operator==(const Traits&) const = default;
};

// Fails, naming what is missing or different, if a guest from `source` cannot run at `destination`.
// Where one VMM has told nothing, the hosts' CPUs stand in for it as far as they can.
Result<> check_can_run(const Traits& source, const Traits& destination);

}  // namespace pageferry
