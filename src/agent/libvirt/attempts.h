#pragma once

#include <algorithm>
#include <filesystem>
#include <span>
#include <thread>
#include <vector>

#include "base/synchronized.h"
#include "os/wait.h"
#include "pageferry/v1/agent.pb.h"
#include "vmm/facts/facts.h"

namespace pageferry {

inline double seconds_between(int64_t from_unix_ms, int64_t to_unix_ms) {
  return static_cast<double>(std::max<int64_t>(0, to_unix_ms - from_unix_ms)) / 1e3;
}

// The record of the moves of domains from this host that pageferry has not carried: those by QEMU's
// own migration, and those that were refused. Any thread may use it, and none waits for the disk.
class Attempts {
 public:
  // A domain that is tried over and over must not push the others out.
  static constexpr size_t kMostOfOneVm = 32;
  static constexpr size_t kMost = 1000;

  // A file that is missing or damaged counts as empty.
  explicit Attempts(std::filesystem::path file);
  ~Attempts();

  // What a domain's QEMU says. It has forgotten any other that is still open, or is a new QEMU.
  void note(const vmm::Facts& facts, uint64_t memory_bytes);
  // One that no QEMU has heard of.
  void note(const v1::Migration& attempt);
  // libvirtd says that the domain's destination has it. QEMU cannot tell that from `virsh destroy`.
  void note_arrival(const std::string& vm);
  // QEMU's postcopy stays open after its end, until note_answer(). With an
  // objection its outcome is unknown.
  static bool awaits_destination(const v1::Migration& attempt);
  void note_answer(const v1::Migration& attempt, const std::string& objection);
  static bool has_address(const v1::Migration& attempt);
  // Whether QEMU is moving a domain to a known address, at which no agent is known yet.
  static bool may_lack_agent(const v1::Migration& attempt);
  void note_agent_at_destination(const v1::Migration& attempt);
  // Nobody will tell the end of one that began before then, if its domain is not among these.
  void close_all_but(std::span<const v1::Vm> domains, int64_t listed_unix_ms);

  // Oldest first.
  std::vector<v1::Migration> all() const { return all_.load(); }

 private:
  void close(const std::function<bool(const v1::Migration&)>& is_meant, bool has_arrived = false);
  void keep_saving(const std::stop_token& stop);

  const std::filesystem::path file_;
  Synchronized<std::vector<v1::Migration>> all_;
  std::atomic<bool> is_saved_ = true;
  const EventFd bell_;
  std::jthread saving_;
};

}  // namespace pageferry
