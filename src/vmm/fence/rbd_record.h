#pragma once

#include <array>
#include <string>
#include <vector>

#include "vmm/fence/mark.h"

namespace pageferry::fence {

// One connection to Ceph. QEMU has one for each image that it has open.
struct RbdClient {
  uint64_t id = 0;  // 0 stands for nobody.
  std::array<char, 120> address{};

  bool operator==(const RbdClient&) const = default;
};

// Two omap keys of an image's header, or their values. A value is empty if there is no such key.
struct RbdStrings {
  std::string mark, clients;

  bool operator==(const RbdStrings&) const = default;
};

// All that an RBD image keeps for one VM's fence. lab/model/rbd.pml checks its rules.
//
// The first value has the mark, the client that holds the lock, and the one that reserves the VM.
// The second lists each client that may have writes on their way, or that reserves the VM, and says
// in which image it did so. The adapter of fa98b1fa knows only the first, and leaves the list
// alone.
class RbdRecord {
 public:
  static RbdStrings keys_of(uint32_t vm);
  // Of a record that only lists the clients which have the image as the VM's base.
  static RbdStrings keys_of_base_reservation(uint32_t vm);

  RbdRecord() = default;
  // `origin` stands for the cluster, the pool and the image that the values were read from. Clients
  // that were listed in another image have come with a copy of the header, and are left out.
  RbdRecord(const RbdStrings& values, uint64_t origin);
  // Both are empty if it records nothing.
  RbdStrings values() const;

  const Mark& mark() const { return head_.mark; }
  // Once a paused VM has run, its source's reservation is over, unless that source is `writer`.
  void set_mark(const Mark& mark, uint32_t vm, uint64_t writer);

  uint64_t holder() const { return head_.holder.id; }
  // The clients that must all have stopped watching before `client` may take the lock: the holder,
  // and those whose lock was taken by a VMM that has not run the VM.
  std::vector<RbdClient> rivals_of(uint64_t client) const;
  void lock(const RbdClient& client);
  // All of the client's writes have landed. If it took the lock from another, that one has it back.
  void unlock(uint64_t client);

  enum class Reservation : bool {
    kOfTheVm,   // It refuses every boot that opens the image.
    kOfTheBase  // The VM is on an overlay above the image. It refuses a boot that would write this.
  };
  std::vector<RbdClient> reservers(Reservation kind) const;
  void reserve(const RbdClient& client, Reservation kind);
  void end_reservation(uint64_t client, Reservation kind);

  // Those to blocklist before the guest runs on `client`.
  std::vector<RbdClient> writers_but(uint64_t client) const;
  // Makes the client one of those, which has no right to the lock any more.
  void note_lapsed(const RbdClient& client);
  // The client has closed the image, or has been blocklisted.
  void forget(uint64_t client);

  bool operator==(const RbdRecord&) const = default;

 private:
  // The rest are bytes in Ceph, which every release has to read.
  struct Head {
    Mark mark;
    RbdClient holder;
    uint64_t reserver = 0;

    bool operator==(const Head&) const = default;
  };
  enum class Role : uint64_t { kLocks = 1, kLapsed = 2, kReservesVm = 3, kReservesBase = 4 };
  struct Entry {
    RbdClient client;
    Role role = Role::kLapsed;

    bool operator==(const Entry&) const = default;
  };

  static Role role_of(Reservation kind);
  std::vector<RbdClient> listed(Role role, uint64_t but = 0) const;
  bool has(uint64_t client, Role role) const;
  void add(const RbdClient& client, Role role);
  void remove(uint64_t client, Role role);

  Head head_;
  uint64_t origin_ = 0;
  std::vector<Entry> entries_;  // The oldest first.
};

}  // namespace pageferry::fence
