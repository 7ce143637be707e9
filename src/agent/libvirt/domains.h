#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "agent/libvirt/libvirtd.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/synchronized.h"
#include "base/units.h"
#include "pageferry/v1/agent.pb.h"

namespace pageferry {

// Nothing, unless `text` is a UUID as libvirt writes it.
std::optional<Uuid> uuid_in(const std::string& text);
std::string to_text(const Uuid& uuid);

// The domains for which libvirt has a QEMU on this host, whatever their emulator. They are read
// from the files that libvirtd keeps for its own restart, so it need not be running, and a domain
// counts until libvirtd has noticed its end. Any thread may use it.
class Domains {
 public:
  explicit Domains(std::filesystem::path run_dir, std::filesystem::path proc = "/proc")
      : run_dir_(std::move(run_dir)), proc_(std::move(proc)) {}

  // A domain whose name is no name for a VM goes by its UUID. One whose QEMU cannot be seen has no
  // regions. A host without the folder has no domains.
  Result<std::vector<v1::Vm>> list();
  // The same, or the domains that were last listed if the folder cannot be read. A look that has
  // failed does not show that any of them has gone.
  std::vector<v1::Vm> list_or_recall();

  // The memory of such a domain as list() last saw it, or as it started. Zero if there is none.
  uint64_t last_size_of(const std::string& vm) const;

  // The file that is there for as long as that one of list()'s domains is.
  std::filesystem::path file_of(const v1::Vm& domain) const;

  // False if that one of list()'s domains is known to have another emulator than ours.
  bool may_have_adapter(const v1::Vm& domain);

  struct Qemu {
    std::string domain;  // libvirt's name.
    pid_t pid = 0;       // It holds the lock on the domain's pid file. Zero if nobody does.
  };

  // The QEMU of the domain that a process means by `vm`, or nothing if libvirt has no such domain.
  // The QEMU of a domain whose name is no name for a VM means that domain by any UUID.
  Result<std::optional<Qemu>> qemu_of(const std::string& vm, pid_t process) const;

  struct Name {
    std::string vm;           // Empty if there is none.
    bool is_certain = false;  // Otherwise it is the UUID that its command line had at first sight.
  };
  // The VM that each living QEMU stands for. The kernel says who is a domain's QEMU, and libvirtd
  // says the UUID of one that goes by that, once it answers. It waits only a moment.
  Result<std::map<pid_t, Name>> vms_by_qemu();

  // What the living QEMUs that go by this name say of themselves. `only_booted` leaves out those
  // that were started to take a domain from a stream.
  Result<std::vector<Uuid>> uuids_of_live(const std::string& vm, bool only_booted) const;

  // A domain whose QEMU lives, with the name and the ticket that this presents or would present.
  struct Live {
    std::string domain;  // libvirt's name.
    std::string vm;
    Ticket ticket;
    pid_t qemu = 0;
  };
  // Fails unless all of them can be told.
  Result<std::vector<Live>> live();
  bool has_started_since(const Live& domain, int64_t unix_ms) const;

  // This needs libvirtd, and waits for it. Fails unless that QEMU has the domain afterwards.
  Result<Uuid> uuid_of(const Qemu& qemu) const;

  // What libvirtd last said of one of list()'s domains, unless that may be out of date. It waits
  // only a moment, and only after a change.
  ownership::DomainState last_state_of(const v1::Vm& domain);

  // Whether one of list()'s domains has been seen with its incoming migration over. Nothing
  // if its QEMU was not started for one. It waits only a moment.
  std::optional<bool> has_arrived(const v1::Vm& domain);

  // Whether its QEMU was started to take a domain from a stream, and libvirtd has not told this
  // agent since that the guest runs. Such a QEMU may not hold its disks.
  bool may_not_have_run(const v1::Vm& domain);

  // These two ask libvirtd, and wait for it.
  ownership::DomainState state_of(const v1::Vm& domain) const;
  ownership::DomainJob job_of(const v1::Vm& domain, const std::function<bool()>& is_moot) const;

  // Whether its QEMU is known to have exited, or to have begun to. libvirtd notices that later.
  bool has_exited(const v1::Vm& domain) const;
  // Whether its QEMU is known to have started after that time, and the same for libvirtd.
  bool has_started_since(const v1::Vm& domain, int64_t unix_ms) const;
  bool has_libvirtd_started_since(int64_t unix_ms) const;
  std::optional<int64_t> started_unix_ms(const v1::Vm& domain) const;  // Its QEMU's.

  // As ask_for_events().
  Result<Fd> events() const;

  // As ask_if_in_job().
  Result<bool> has_job(const Qemu& qemu, const std::function<bool()>& is_moot) const;

  bool has_socket() const;
  // Whether it has been stopped in order, and no call would start it.
  bool is_libvirtd_off() const;
  bool may_libvirtd_have_run_since(int64_t unix_ms) const;  // For one that is off.

  // Fails if there is a domain that `vms` lacks, or if that cannot be told.
  Result<> check_all_among(std::span<const v1::Vm> vms);

 private:
  struct Domain {
    v1::Vm vm;
    std::vector<v1::Region> without_dimms;
    bool has_slots = false;  // For DIMMs.
    bool has_adapter = false;
    std::filesystem::file_time_type sized_from;  // The state of libvirtd's file that `vm` shows.
    ownership::DomainState state{};
    std::optional<std::filesystem::file_time_type> state_from;  // The same for `state`.
    std::optional<bool> has_arrived;
    bool was_seen_running = false;
  };
  using Known = std::map<std::string, Domain>;
  using Uuids = std::map<std::pair<std::string, pid_t>, Name>;  // By name and QEMU.

  std::filesystem::path socket() const { return run_dir_ / "../libvirt-sock-ro"; }
  Result<std::vector<std::string>> names() const;  // As libvirt has them.
  bool is_left_over(const std::string& name);
  Domain describe(const std::string& name, const Known& known) const;
  std::optional<std::string> told_uuid(const std::string& name) const;
  void follow_dimms(const std::string& name, Domain& domain);

  const std::filesystem::path run_dir_;
  const std::filesystem::path proc_;
  // By libvirt's name. Reading a command line takes a lock that the guest's faults need too.
  Synchronized<Known> known_;
  Synchronized<Instant> asks_again_at_;              // After libvirtd has not answered.
  Synchronized<Instant> glances_again_at_;           // The same for last_state_of().
  mutable Synchronized<Instant> looks_up_again_at_;  // And for told_uuid().
  Synchronized<Instant> doubts_again_at_;            // And for is_left_over().
  Synchronized<Uuids> uuids_;
  Synchronized<std::vector<Live>> live_;
  // When each file that is_left_over() has found was last written, by libvirt's name.
  Synchronized<std::map<std::string, std::filesystem::file_time_type>> left_over_;
};

}  // namespace pageferry
