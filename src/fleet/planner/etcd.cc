#include "fleet/planner/etcd.h"

#include <grpcpp/grpcpp.h>

#include <algorithm>
#include <future>

#include "daemon/log.h"

namespace pageferry::fleet {
namespace {

constexpr uint16_t kEtcdPort = 2379;
constexpr Duration kTimeout = 1s;

etcd::LeaseRef ref_to(int64_t lease) {
  etcd::LeaseRef ref;
  ref.set_id(lease);
  return ref;
}

}  // namespace

bool Membership::may_share_cluster_with(const Membership& other) const {
  auto omits = [](const Membership& one, uint64_t id) {
    return !one.listed.empty() && !one.listed.contains(id);
  };
  return cluster == other.cluster && !omits(*this, other.member) && !omits(other, member);
}

Result<Etcd> Etcd::connect(const Credentials& credentials,
                           const std::vector<std::string>& members) {
  Etcd client;
  for (const std::string& address : members) {
    auto channel = PF_TRY(dial(credentials, address, kEtcdPort, ""));
    client.members_.push_back({address, channel, etcd::KV::NewStub(channel),
                               etcd::Lease::NewStub(channel), etcd::Cluster::NewStub(channel)});
  }
  return client;
}

bool Etcd::get_ready_to_replace(const Etcd& other) {
  current_ = other.current_;
  answered_last_ = other.answered_last_;
  return members_[current_].channel->WaitForConnected(std::chrono::system_clock::now() + 10ms);
}

// Adds the list that this member gave when the split was last seen.
Membership Etcd::with_list(const Membership& member) const {
  auto seen = std::ranges::find_if(split_, [&](const Membership& one) {
    return one.cluster == member.cluster && one.member == member.member;
  });
  return seen != split_.end() ? *seen : member;
}

template <typename Reply>
Result<Reply> Etcd::call(auto attempt) {
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + kTimeout);
  // A member that is cut off from the others then refuses at once.
  context.AddMetadata("hasleader", "true");
  Member& member = members_[current_];
  Reply reply;
  grpc::Status status = attempt(member, &context, &reply);
  const Membership from{reply.header().cluster_id(), reply.header().member_id()};
  if (status.ok() && !split_.empty() &&
      !with_list(from).may_share_cluster_with(with_list(answered_last_)))
    status = {grpc::UNAVAILABLE, "it is of another cluster"};
  if (status.ok()) {
    answered_last_ = from;
    return reply;
  }
  current_ = (current_ + 1) % members_.size();
  bool is_full = status.error_code() == grpc::RESOURCE_EXHAUSTED;
  return fail(
      "asking etcd at {}: {}{}", member.address, status.error_message(),
      is_full
          ? "; if it is at its quota, compact and defragment it, and then `etcdctl alarm disarm`"
          : "");
}

Result<int64_t> Etcd::grant_lease(Duration time) {
  etcd::LeaseGrantRequest request;
  request.set_ttl(time / 1s);
  auto grant = [&](Member& member, auto* context, auto* reply) {
    return member.leases->LeaseGrant(context, request, reply);
  };
  etcd::LeaseResponse lease = PF_TRY(call<etcd::LeaseResponse>(grant));
  if (lease.ttl() > request.ttl()) {
    log::warn(
        "etcd grants no lease as short as asked, so a failover takes longer; lower its "
        "--election-timeout",
        {{"asked_s", request.ttl()}, {"granted_s", lease.ttl()}});
  }
  return lease.id();
}

Result<bool> Etcd::renew_lease(int64_t lease) {
  auto renew = [&](Member& member, auto* context, auto* reply) {
    auto stream = member.leases->LeaseKeepAlive(context);
    stream->WriteLast(ref_to(lease), {});
    stream->Read(reply);
    return stream->Finish();
  };
  return PF_TRY(call<etcd::LeaseResponse>(renew)).ttl() > 0;
}

Result<> Etcd::revoke_lease(int64_t lease) {
  auto revoke = [&](Member& member, auto* context, auto* reply) {
    return member.leases->LeaseRevoke(context, ref_to(lease), reply);
  };
  PF_TRY(call<etcd::LeaseResponse>(revoke));
  return {};
}

Result<etcd::TxnResponse> Etcd::transact(const etcd::TxnRequest& request) {
  return call<etcd::TxnResponse>([&](Member& member, auto* context, auto* reply) {
    return member.keys->Txn(context, request, reply);
  });
}

// The transaction comes first, since a member that has passed one has caught up with its cluster.
Result<Etcd::Answer> Etcd::ask(const etcd::TxnRequest& request) {
  const bool succeeded = PF_TRY(transact(request)).succeeded();
  Membership from = answered_last_;
  auto list = [](Member& member, auto* context, auto* reply) {
    return member.cluster->MemberList(context, {}, reply);
  };
  Result<etcd::MemberListResponse> told = call<etcd::MemberListResponse>(list);
  for (int i = 0; told && i < told->members_size(); ++i) from.listed.insert(told->members(i).id());
  // A proxy lists only itself.
  if (!from.listed.contains(from.member)) from.listed.clear();
  return Answer{std::move(from), succeeded};
}

std::map<std::string, Etcd::Answer> Etcd::ask_each(const etcd::TxnRequest& request) const {
  std::map<std::string, std::future<Result<Answer>>> calls;
  for (const Member& member : members_) {
    calls[member.address] = std::async(std::launch::async, [&] {
      Etcd one;
      one.members_ = {member};
      return one.ask(request);
    });
  }
  std::map<std::string, Answer> answers;
  for (auto& [address, pending] : calls) {
    if (Result<Answer> answer = pending.get()) answers[address] = *std::move(answer);
  }
  return answers;
}

}  // namespace pageferry::fleet
