#include "fleet/planner/leader_lease.h"

#include "base/fleet_timing.h"
#include "os/wait.h"

namespace pageferry::fleet {
namespace {

constexpr Duration kRenewInterval = 400ms;

void require_lease(etcd::TxnRequest& request, const std::string& key, int64_t lease) {
  etcd::Compare& compare = *request.add_compare();
  compare.set_key(key);
  compare.set_target(etcd::Compare::LEASE);
  compare.set_lease(lease);
}

void require_revision(etcd::TxnRequest& request, const std::string& key, int64_t revision) {
  etcd::Compare& compare = *request.add_compare();
  compare.set_key(key);
  compare.set_target(etcd::Compare::MOD);
  compare.set_mod_revision(revision);
}

void put(etcd::RequestOp& op, const std::string& key, std::string value, int64_t lease = 0) {
  op.mutable_request_put()->set_key(key);
  op.mutable_request_put()->set_value(std::move(value));
  op.mutable_request_put()->set_lease(lease);
}

void get(etcd::RequestOp& op, const std::string& key) { op.mutable_request_range()->set_key(key); }

// All its fields are 0 if there is no such key.
etcd::KeyValue got(const etcd::TxnResponse& response, int index) {
  if (index >= response.responses_size()) return {};
  const auto& found = response.responses(index).response_range().kvs();
  return found.empty() ? etcd::KeyValue() : found[0];
}

}  // namespace

// The key is missing, or was copied from another etcd and would never expire.
etcd::TxnRequest LeaderLease::test_for_vacancy(const std::string& cell) {
  etcd::TxnRequest request;
  require_lease(request, planner_key_of(cell), 0);
  return request;
}

Result<int64_t> LeaderLease::read_lease(Etcd& store, const std::string& cell) {
  etcd::TxnRequest request;
  get(*request.add_success(), planner_key_of(cell));
  return got(PF_TRY(store.transact(request)), 0).lease();
}

Result<v1::Intent> LeaderLease::read_intent(Etcd& store, const std::string& cell) {
  etcd::TxnRequest request;
  get(*request.add_success(), LeaderLease(store, cell).intent_key_);
  v1::Intent intent;
  if (!intent.ParseFromString(got(PF_TRY(store.transact(request)), 0).value())) intent.Clear();
  return intent;
}

Result<std::optional<LeaderLease>> LeaderLease::try_take(Etcd& store, const std::string& cell,
                                                         const std::string& holder,
                                                         int64_t instead_of) {
  LeaderLease lease(store, cell);
  etcd::TxnRequest request;
  require_lease(request, lease.planner_key_, instead_of);
  lease.expiry_ = now() + kPlannerLease;
  lease.lease_ = PF_TRY(store.grant_lease(kPlannerLease));
  get(*request.add_success(), lease.intent_key_);
  put(*request.add_success(), lease.planner_key_, holder, lease.lease_);
  etcd::TxnResponse response = PF_TRY(store.transact(request));
  if (!response.succeeded()) return std::nullopt;

  etcd::KeyValue intent = got(response, 0);
  // One that cannot be read is as good as lost, and the hosts have copies for that.
  if (!lease.found_.ParseFromString(intent.value())) lease.found_.Clear();
  lease.revision_ = intent.mod_revision();
  lease.version_ = lease.found_.version();
  return lease;
}

bool LeaderLease::is_lost() const { return now() >= expiry_; }

Result<> LeaderLease::keep(const v1::Intent& intent) {
  Instant renewed_until = now() + kPlannerLease;
  bool renews = renewed_until >= expiry_ + kRenewInterval;
  if (!renews && version_ == intent.version()) return {};
  if (renews && !PF_TRY(store_->renew_lease(lease_))) {
    expiry_ = {};
    return fail("etcd no longer has this planner's lease");
  }
  // A member that is no longer the leader may still renew a lease, but cannot pass a transaction.
  PF_TRY(write(intent));
  if (renews && !is_lost()) expiry_ = renewed_until;
  return {};
}

// The revision keeps a write of ours that was held up from undoing a later one.
Result<> LeaderLease::write(const v1::Intent& intent) {
  etcd::TxnRequest request;
  require_lease(request, planner_key_, lease_);
  require_revision(request, intent_key_, revision_);
  bool is_new = version_ != intent.version();
  if (is_new) put(*request.add_success(), intent_key_, intent.SerializeAsString());
  get(*request.add_failure(), planner_key_);
  get(*request.add_failure(), intent_key_);

  etcd::TxnResponse response = PF_TRY(store_->transact(request));
  if (response.succeeded()) {
    if (is_new) revision_ = response.header().revision();
    version_ = intent.version();
    return {};
  }
  if (got(response, 0).lease() != lease_) {
    expiry_ = {};
    return fail("etcd no longer names this planner");
  }
  revision_ = got(response, 1).mod_revision();
  version_.reset();
  return fail("etcd holds another intent than this planner last wrote; writing it again");
}

// If this fails, the lease runs out by itself.
void LeaderLease::leave() { std::ignore = store_->revoke_lease(lease_); }

}  // namespace pageferry::fleet
