#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "base/vm_spec.h"
#include "core/ownership/domain_fate.h"
#include "os/fd.h"

namespace pageferry {

using Uuid = std::array<uint8_t, 16>;

// Asks the libvirtd that listens on the read-only `socket` for the UUID of the domain of exactly
// that name. It waits a few seconds at most.
//
// Nothing else will do: libvirtd's files are for root alone, QEMU can rewrite its command line, and
// virsh takes a name such as "7" for the number of another domain.
Result<Uuid> ask_for_uuid(const std::filesystem::path& socket, std::string_view domain);
// The same, but it waits only a moment.
Result<Uuid> glance_at_uuid(const std::filesystem::path& socket, std::string_view domain);

// Whether it knows a domain of that name, running or not. This waits only a moment.
Result<bool> ask_if_known(const std::filesystem::path& socket, std::string_view domain);

struct DomainMemory {
  struct Dimm {
    uint64_t bytes = 0;
    uint64_t page_bytes = 0;  // Zero unless it names its own.
    uint64_t node = 0;
  };

  uint64_t bytes = 0;
  std::vector<Dimm> dimms;  // These are among them.
};

// The same for its memory, with the DIMMs that it has now. This waits only a moment.
Result<DomainMemory> ask_for_memory(const std::filesystem::path& socket, std::string_view domain);

// Whether the domain has Nova's metadata. This waits only a moment.
Result<bool> ask_if_novas(const std::filesystem::path& socket, std::string_view domain);

// This waits for a second.
ownership::DomainState ask_for_state(const std::filesystem::path& socket, std::string_view domain);
// The same, but it waits only a moment.
ownership::DomainState glance_at_state(const std::filesystem::path& socket,
                                       std::string_view domain);

// Whether it has a job such as a migration. libvirtd refuses to say during an incoming one, and
// after a restart says nothing until it has dealt with the job that it found. This waits a few
// seconds at most, or until `is_moot()` if that is set. kPending says that libvirtd is away,
// kNotFound that it has no socket, and kRefused that the job is an incoming one.
Result<bool> ask_if_in_job(const std::filesystem::path& socket, std::string_view domain,
                           const std::function<bool()>& is_moot);

// A domain that libvirtd no longer runs.
struct DomainStop {
  std::string domain;
  Uuid uuid{};
  // After QEMU's own postcopy libvirtd says so whatever the destination has answered.
  bool has_migrated = false;
  // It has then told the figures of that migration, in a second event. Some of them are there only
  // if the destination has finished the move, and its clock is not behind this host's.
  enum class Figures : uint8_t { kUntold, kOnlyOurs, kTheDestinationsToo };
  Figures figures = Figures::kUntold;
};

// Returns a connection on which libvirtd tells of its domains from now on. It waits for a second.
Result<Fd> ask_for_events(const std::filesystem::path& socket);
// Call it when that is readable. Returns nothing for an event of another kind.
Result<std::optional<DomainStop>> read_event(Fd& connection);

// Fails if such a question could not be put.
Result<> check_answers(const std::filesystem::path& socket);

}  // namespace pageferry
