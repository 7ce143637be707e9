#include "vmm/facts/facts.h"

#include <nlohmann/json.hpp>

#include "base/vm_spec.h"

namespace pageferry::vmm {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Attempt, id, destination, is_qemus, obstacle, stage,
                                                error, started_unix_ms, ended_unix_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Facts, vm, stopped_unix_ms, blocker, attempts)

std::string encode(const Facts& facts) {
  return nlohmann::json(facts).dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
}

Result<Facts> decode_facts(std::string_view packet) {
  Facts facts;
  try {
    nlohmann::json::parse(packet).get_to(facts);
  } catch (const nlohmann::json::exception&) {
    return fail(Error::Kind::kInvalid, "a VMM's facts are malformed");
  }
  PF_TRY(validate_vm_name(facts.vm));
  if (facts.attempts.size() > Facts::kMostAttempts)
    return fail(Error::Kind::kInvalid, "a VMM tells of too many attempts");
  return facts;
}

}  // namespace pageferry::vmm
