#include "vmm/libvirt/job_token.h"

namespace pageferry::libvirt {
namespace {

constexpr const char* kCarrier = "max-bandwidth";  // libvirt gives it in whole MiB.
constexpr uint64_t kTokens = 65521;

uint64_t token_in(const Json& parameters) {
  return number_in(parameters, kCarrier).value_or(0) % kMiB;
}

}  // namespace

void JobToken::add_to(Json& parameters, Instant now) {
  std::optional<uint64_t> rate = number_in(parameters, kCarrier);
  if (!rate || token_in(parameters) != 0) next_ = 0;
  if (!next_) {
    uint64_t step = now.time_since_epoch() / 1us % (kTokens - 1);
    next_ = (of_job_ + step) % kTokens + 1;  // Any but the job's.
  }
  if (rate) parameters[kCarrier] = *rate + *next_;
}

void JobToken::begin_job() { of_job_ = std::exchange(next_, {}).value_or(0); }

bool JobToken::is_in(const Json& parameters) const {
  return is_with_job() && token_in(parameters) == of_job_;
}

// A job may end before its `migrate`.
bool JobToken::remove_from(Json& parameters) const {
  uint64_t token = token_in(parameters);
  if (token == 0 || (token != of_job_ && token != next_)) return false;
  parameters[kCarrier] = parameters[kCarrier].get<uint64_t>() - token;
  return true;
}

}  // namespace pageferry::libvirt
