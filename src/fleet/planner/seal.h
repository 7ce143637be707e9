#pragma once

#include <optional>
#include <string_view>

#include "pageferry/v1/fleet.pb.h"

// Hosts keep copies of the intent, and must not be able to write one. `secret` is the private key
// that a cell's planners share.
namespace pageferry::fleet {

v1::SealedIntent seal(const v1::Intent& intent, std::string_view secret);
// Returns nothing unless `sealed` was made with the same secret.
std::optional<v1::Intent> unseal(const v1::SealedIntent& sealed, std::string_view secret);

}  // namespace pageferry::fleet
