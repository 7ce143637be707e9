#include "vmm/facts/facts.h"

#include <nlohmann/json.hpp>

#include "base/vm_spec.h"

namespace pageferry::vmm {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Attempt, id, destination, is_qemus, obstacle, stage,
                                                error, started_unix_ms, ended_unix_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Verdict, way, why, verifies, forbids_postcopy)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Facts, vm, stopped_unix_ms, blocker, refusal,
                                                local_disk, why_no_fence, attempts, verdict)

std::string encode(const Facts& facts) {
  return nlohmann::json(facts).dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
}

Result<Facts> decode_facts(std::string_view packet) {
  // Each key, value and bracket costs an allocation. Today's facts have at most 170.
  constexpr size_t kMostTokens = 512;
  auto count = [tokens = size_t{0}](auto&&...) mutable {
    // The parser has no other way to be stopped.
    if (++tokens > kMostTokens) throw std::length_error("too many tokens");
    return true;
  };
  Facts facts;
  try {
    nlohmann::json::parse(packet, count).get_to(facts);
  } catch (const std::exception&) {
    return fail(Error::Kind::kInvalid, "a VMM's facts are malformed");
  }
  PF_TRY(validate_vm_name(facts.vm));
  if (facts.attempts.size() > Facts::kMostAttempts)
    return fail(Error::Kind::kInvalid, "a VMM tells of too many attempts");
  auto cut = [](std::string& text, size_t bytes) { text = text.substr(0, bytes); };
  cut(facts.blocker, Facts::kMostTextBytes);
  cut(facts.refusal, Facts::kMostTextBytes);
  cut(facts.local_disk, Facts::kMostTextBytes);
  cut(facts.why_no_fence, Facts::kMostTextBytes);
  cut(facts.verdict.why, Facts::kMostTextBytes);
  for (Attempt& attempt : facts.attempts) {
    cut(attempt.destination, Facts::kMostAddressBytes);
    cut(attempt.obstacle, Facts::kMostTextBytes);
    cut(attempt.error, Facts::kMostTextBytes);
    if (!attempt.has_ended() && &attempt != &facts.attempts.back())
      attempt.stage = Attempt::Stage::kUnknown;
  }
  return facts;
}

}  // namespace pageferry::vmm
