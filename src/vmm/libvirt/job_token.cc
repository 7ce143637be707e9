#include "vmm/libvirt/job_token.h"

namespace pageferry::libvirt {
namespace {

constexpr const char* kCarrier = "max-bandwidth";
constexpr uint64_t kTokens = 65521;

}  // namespace

bool JobToken::Token::is_in(const Json& parameters) const {
  std::optional<uint64_t> rate = number_in(parameters, kCarrier);
  return rate && rates.contains(*rate);
}

void JobToken::add_to(Json& parameters, Instant now) {
  std::optional<uint64_t> rate = number_in(parameters, kCarrier);
  if (!rate) return;
  if (next_.value == 0) {
    uint64_t step = now.time_since_epoch() / 1us % (kTokens - 1);
    next_.value = (of_job_.value + step) % kTokens + 1;  // Any but the job's.
  }
  parameters[kCarrier] = *rate + next_.value;
  next_.rates.insert(*rate + next_.value);
}

void JobToken::begin_job() { of_job_ = std::exchange(next_, {}); }

bool JobToken::is_in(const Json& parameters) const { return of_job_.is_in(parameters); }

// A job may end before its `migrate`.
bool JobToken::remove_from(Json& parameters) const {
  const Token& token = is_in(parameters) ? of_job_ : next_;
  if (!token.is_in(parameters)) return false;
  parameters[kCarrier] = parameters[kCarrier].get<uint64_t>() - token.value;
  return true;
}

}  // namespace pageferry::libvirt
