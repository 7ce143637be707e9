#pragma once

#include <optional>

#include "net/openssl.h"

namespace pageferry {

// Makes `store` refuse the certificates that the lists in the PEM file name. One of the store's CAs
// must have signed each list. One that has expired stays in force, and a CA needs none: to refuse
// every peer over a late list would stall VMs in postcopy. Errors are kInvalid.
Result<> load_revocations(X509_STORE* store, const std::filesystem::path& file);

// Whether one of the lists in `store` names the certificate.
bool is_revoked(X509_STORE* store, X509* certificate);

// The earliest time for which one of the lists in `store` has announced a newer one.
std::optional<std::chrono::sys_seconds> next_update_of_revocations(X509_STORE* store);

}  // namespace pageferry
