#pragma once

#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "fleet/host.h"

namespace pageferry::fleet {

inline constexpr const char* kNoCapForDomains =
    "it is libvirt's, and takes no --max-postcopy; set any limit in libvirt.migrate_command";

struct Placement {
  const Vm* vm = nullptr;
  std::string to;       // Empty if it fits nowhere...
  std::string problem;  // ...for this reason.
};

// The room on every host and its link, once all moves are counted. It is made for one round of
// decisions, and refers to `hosts` and `intent`: no report may be taken in, and no move dropped,
// while it lives.
class Placer {
 public:
  enum class Choice { kAnyHost, kPatchedOnly };

  Placer(const Hosts& hosts, const v1::Intent& intent, const Policy& policy);

  // Finds room for each of `vms`, which are on `from`, and claims it.
  std::vector<Placement> place(const Host& from, std::span<const Vm* const> vms);
  // The same, but if one fits nowhere it claims nothing, and returns that one alone.
  std::vector<Placement> place_all(const Host& from, std::span<const Vm* const> vms, Choice choice);

  // Takes a host out of the choice.
  void close(const Host& host) { room_of(host.name)->open = false; }
  // Whether any move is meant for the host, or is under way to it.
  bool expects_arrivals(const Host& host) const;
  // Whether a planned move can still be made, and its destination can still take it.
  bool still_fits(const Host& from, const Move& move) const;
  // Takes a place on both links for a planned move, if each has one left.
  bool take_links(const Host& from, const Move& move);

 private:
  struct Room {
    const Host* host = nullptr;
    bool open = false;
    bool patched = false;
    Memory free;
    std::vector<const Vm*> coming;
    uint64_t coming_bytes = 0;
    // The VMs that are using its link.
    std::vector<std::string_view> moving;
    int big_moving = 0;
    // Those of them that stand still, which may be for good.
    int stuck = 0;
    int big_stuck = 0;
  };

  const Room* room_of(std::string_view host) const;
  Room* room_of(std::string_view host) {
    return const_cast<Room*>(std::as_const(*this).room_of(host));
  }
  void count_moves(const Host& host);
  void claim(Room& room, const Vm& vm);
  void release(Room& room);
  void use_link(Room& room, std::string_view vm, uint64_t bytes);
  Placement place_one(const Host& from, const Vm& vm, Duration drain_time, Choice choice,
                      bool is_capped);
  bool is_capped(const Host& from) const;
  bool is_jammed(const Room& room, const Vm& vm) const;
  bool has_lost_a_vm(const Room& room, const Host& from) const;
  std::string explain(const Host& from, const Vm& vm) const;
  static bool has_rival(const Room& room, const Vm& vm);

  const v1::Intent& intent_;
  const Policy& policy_;
  std::vector<Room> rooms_;  // In the order of their names.
};

// The VMs of a host that a drain has yet to find a place for, biggest first.
std::vector<const Vm*> unplaced_vms(const Host& host);

}  // namespace pageferry::fleet
