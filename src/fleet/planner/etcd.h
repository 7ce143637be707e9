#pragma once

#include <map>
#include <memory>
#include <vector>

#include "base/units.h"
#include "daemon/fleet_tls.h"
#include "etcd/rpc.grpc.pb.h"

namespace pageferry::fleet {

namespace etcd = ::etcdserverpb;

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

  // While this is set, a call fails if another cluster answers it than the last that has.
  void keep_to_its_cluster(bool keeps) { keeps_to_cluster_ = keeps; }
  // Asks every member at once, and returns the answers by address.
  std::map<std::string, etcd::TxnResponse> ask_each(const etcd::TxnRequest& request) const;

 private:
  struct Member {
    std::string address;
    std::shared_ptr<grpc::Channel> channel;
    std::shared_ptr<etcd::KV::Stub> keys;
    std::shared_ptr<etcd::Lease::Stub> leases;
  };

  template <typename Reply>
  Result<Reply> call(auto attempt);

  std::vector<Member> members_;
  size_t current_ = 0;
  uint64_t cluster_ = 0;
  bool keeps_to_cluster_ = false;
};

}  // namespace pageferry::fleet
