#pragma once

#include <optional>
#include <string>

#include "fleet/planner/etcd.h"
#include "pageferry/v1/fleet.pb.h"

namespace pageferry::fleet {

// A cell's two keys in etcd, as its active planner holds them: /pageferry/CELL/planner, which is
// tied to its lease, and /pageferry/CELL/intent, which it can write only while the first is its
// own.
class LeaderLease {
 public:
  // Returns nothing if another planner has the key, unless by the lease `instead_of`. `holder` is
  // for people who look into etcd.
  static Result<std::optional<LeaderLease>> try_take(Etcd& store, const std::string& cell,
                                                     const std::string& holder, int64_t instead_of);
  // The id of the lease by which a planner is in office, or 0.
  static Result<int64_t> read_lease(Etcd& store, const std::string& cell);
  static Result<v1::Intent> read_intent(Etcd& store, const std::string& cell);

  // A request that changes nothing, and succeeds if no planner has the lease.
  static etcd::TxnRequest test_for_vacancy(const std::string& cell);

  // What etcd held when the lease was taken.
  const v1::Intent& found() const { return found_; }
  // The lease lasts at least until then, unless etcd loses its data.
  Instant expiry() const { return expiry_; }
  bool is_lost() const;

  // Renews the lease if that is due, and sees to it that etcd holds `intent`, whatever it has been
  // restored from meanwhile. After an error, ask is_lost(), and otherwise call it again.
  Result<> keep(const v1::Intent& intent);
  void leave();

 private:
  LeaderLease(Etcd& store, const std::string& cell)
      : store_(&store),
        planner_key_(planner_key_of(cell)),
        intent_key_("/pageferry/" + cell + "/intent") {}

  static std::string planner_key_of(const std::string& cell) {
    return "/pageferry/" + cell + "/planner";
  }
  Result<> write(const v1::Intent& intent);

  Etcd* store_;
  std::string planner_key_;
  std::string intent_key_;
  int64_t lease_ = 0;
  Instant expiry_;

  v1::Intent found_;
  int64_t revision_ = 0;
  std::optional<uint64_t> version_;  // Of the intent at that revision, if we know it.
};

}  // namespace pageferry::fleet
