#include "fleet/planner/session.h"

namespace pageferry::fleet {
namespace {

constexpr size_t kMostUnsent = 256;

// gRPC writes "ipv4:10.0.0.2:PORT" or "ipv6:%5B::1%5D:PORT", and older versions plain brackets.
std::string address_in(std::string_view peer) {
  peer.remove_prefix(peer.find(':') + 1);
  peer = peer.substr(0, peer.rfind(':'));
  size_t bracket = peer.starts_with("%5B") ? 3 : peer.starts_with('[') ? 1 : 0;
  return std::string(peer.substr(bracket, peer.size() - 2 * bracket));
}

// QEMU knows its destination only by an address.
std::vector<std::string> names_of(const grpc::CallbackServerContext& call) {
  std::vector<std::string> names{address_in(call.peer())};
  for (const auto& name : call.auth_context()->FindPropertyValues("x509_subject_alternative_name"))
    names.emplace_back(name.data(), name.size());
  return names;
}

}  // namespace

Session::Session(grpc::CallbackServerContext& context, Leader& leader, std::string host)
    : context_(context),
      leader_(leader),
      host_(std::move(host)),
      certified_names_(names_of(context)) {
  if (host_.empty()) {
    end({grpc::PERMISSION_DENIED, "this needs a host's certificate"});
  } else {
    StartRead(&arriving_);
  }
}

void Session::send(v1::Orders orders) {
  ScopedLock lock(mutex_);
  if (ending_) return;
  if (outbox_.size() == kMostUnsent) return end({grpc::UNAVAILABLE, "the agent does not read"});
  outbox_.push_back(std::move(orders));
  if (outbox_.size() == 1) StartWrite(&outbox_.front());
}

void Session::hang_up(std::string_view why) {
  ScopedLock lock(mutex_);
  end({grpc::UNAVAILABLE, std::string(why)});
}

// A call cannot finish before its write has, and that may be stuck.
void Session::end(grpc::Status status) {
  if (ending_) return;
  ending_ = std::move(status);
  outbox_.empty() ? Finish(*ending_) : context_.TryCancel();
}

void Session::OnReadDone(bool ok) {
  if (!ok) return hang_up("the agent has hung up");
  leader_.hear(host_, *this, arriving_);
  ScopedLock lock(mutex_);
  if (!ending_) StartRead(&arriving_);
}

void Session::OnWriteDone(bool ok) {
  ScopedLock lock(mutex_);
  if (!ok && !ending_) ending_ = grpc::Status::CANCELLED;
  if (ending_) return Finish(*ending_);
  outbox_.pop_front();
  if (!outbox_.empty()) StartWrite(&outbox_.front());
}

void Session::OnDone() {
  leader_.forget(host_, *this);
  delete this;
}

}  // namespace pageferry::fleet
