#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

// What only a QEMU knows of its VM, and tells its host's agent. It has a socket of its own for
// that, since a domain that pageferry cannot carry is never attached. Each packet has all the
// facts, as JSON, so the latest is enough. They are shown and counted, and tell where a domain has
// gone. They give nobody the right to run a VM.
namespace pageferry::vmm {

inline std::string facts_socket_beside(const std::string& vmm_socket) {
  return vmm_socket + ".facts";
}

// A move that libvirt began at this QEMU, and that no agent carried.
struct Attempt {
  // These travel as numbers, so only add to the end.
  enum class Stage : uint8_t {
    kCopying,
    kPostcopy,
    kSent,  // All of it has been, but libvirt may still run it here again.
    kMoved,
    kCancelled,
    kShutDown,
    kFailed,
    kUnknown
  };

  uint64_t id = 0;
  std::string destination;  // An IP address, or empty.
  bool is_qemus = false;    // QEMU's own migration took it. Otherwise it was refused.
  std::string obstacle;     // Why pageferry did not carry it.
  Stage stage = Stage::kCopying;
  std::string error;
  int64_t started_unix_ms = 0;
  int64_t ended_unix_ms = 0;

  bool has_ended() const { return stage >= Stage::kMoved; }
  bool operator==(const Attempt&) const = default;
};

// How the VM would leave, as far as that depends on the VM and its QEMU.
struct Verdict {
  // These travel as numbers, so only add to the end.
  enum class Way : uint8_t { kUnknown, kPageferry, kPostcopyOnly, kQemu, kNone };

  Way way = Way::kUnknown;
  std::string why;        // As in an error, a second sentence may say what to do.
  bool verifies = false;  // Its dirty log is of use only to a move that verifies.
  bool forbids_postcopy = false;

  bool operator==(const Verdict&) const = default;
};

struct Facts {
  static constexpr size_t kMostAttempts = 8;
  static constexpr size_t kMostTextBytes = 800;
  static constexpr size_t kMostAddressBytes = 64;
  static constexpr size_t kMostBytes = 128 << 10;  // Even if JSON has to escape every letter.

  std::string vm;
  int64_t stopped_unix_ms = 0;  // Zero while its vCPUs run.
  std::string blocker;          // Why QEMU would refuse any migration of it.
  std::string refusal;          // Why a move of it would be refused without TLS.
  std::string
      local_disk;  // One of its writable images, if all are on this host's own file systems.
  std::string why_no_fence;  // Of a VM on RBD, whose fence can fail long after the agent has asked.
  std::vector<Attempt> attempts;  // The latest, oldest first.
  Verdict verdict;

  bool operator==(const Facts&) const = default;
};

std::string encode(const Facts& facts);
// It takes any input, at a bounded cost. What a newer QEMU has added is passed over, texts are cut
// to their bounds, and only the last attempt is left open.
Result<Facts> decode_facts(std::string_view packet);

}  // namespace pageferry::vmm
