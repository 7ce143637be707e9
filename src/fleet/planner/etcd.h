#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/units.h"
#include "daemon/fleet_tls.h"
#include "etcd/rpc.grpc.pb.h"

namespace pageferry::fleet {

namespace etcd = ::etcdserverpb;

// Which cluster a member of etcd belongs to. The id alone does not tell, since a member that is
// started with --force-new-cluster keeps that, and only drops the others from its list.
struct Membership {
  // False only if the two are known to be of different clusters.
  bool may_share_cluster_with(const Membership& other) const;

  uint64_t cluster = 0;
  uint64_t member = 0;
  std::set<uint64_t> listed;  // The members of its cluster, or none if it has not told them.
};

// A client of etcd, for one thread. A call takes a second at most. One that fails may still take
// effect later, and makes the next call go to another member. Its copies share its connections.
class Etcd {
 public:
  static Result<Etcd> connect(const Credentials& credentials,
                              const std::vector<std::string>& members);

  // Turns to the member that `other` uses, of the same list, and goes on connecting to it for a few
  // milliseconds. Returns whether a call could begin at once.
  bool get_ready_to_replace(const Etcd& other);

  Result<int64_t> grant_lease(Duration time);
  // Returns false if etcd has no such lease.
  Result<bool> renew_lease(int64_t lease);
  Result<> revoke_lease(int64_t lease);
  Result<etcd::TxnResponse> transact(const etcd::TxnRequest& request);

  // While `split` has any members, a call fails if another cluster answers it than the last that
  // has.
  void keep_to_its_cluster(std::vector<Membership> split) { split_ = std::move(split); }

  struct Answer {
    Membership from;
    bool succeeded = false;
  };
  // Asks every member at once, and returns the answers by address.
  std::map<std::string, Answer> ask_each(const etcd::TxnRequest& request) const;

 private:
  struct Member {
    std::string address;
    std::shared_ptr<grpc::Channel> channel;
    std::shared_ptr<etcd::KV::Stub> keys;
    std::shared_ptr<etcd::Lease::Stub> leases;
    std::shared_ptr<etcd::Cluster::Stub> cluster;
  };

  template <typename Reply>
  Result<Reply> call(auto attempt);
  Result<Answer> ask(const etcd::TxnRequest& request);
  Membership with_list(const Membership& member) const;

  std::vector<Member> members_;
  size_t current_ = 0;
  Membership answered_last_;
  std::vector<Membership> split_;
};

}  // namespace pageferry::fleet
