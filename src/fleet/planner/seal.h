#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "pageferry/v1/fleet.pb.h"

// Hosts keep copies of the intent, and must not be able to write one.
namespace pageferry::fleet {

using SealKey = std::array<unsigned char, 32>;

// HKDF-SHA256 of the private key that a cell's planners share, so that no key serves two purposes.
SealKey derive_seal_key(std::string_view private_key);
// The text of a key as `pageferry certs` writes it, however its lines have come to end.
std::string without_stray_spaces(std::string_view pem);

v1::SealedIntent seal(const v1::Intent& intent, const SealKey& key);
// Returns nothing unless `sealed` was made with the same key.
std::optional<v1::Intent> unseal(const v1::SealedIntent& sealed, const SealKey& key);

}  // namespace pageferry::fleet
