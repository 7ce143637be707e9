#pragma once

#include <openssl/types.h>

// OpenSSL 3.0 does not use the processor's vector AES instructions, and intel-ipsec-mb does. An
// OpenSSL provider offers that library's AES-128-GCM. Keys, nonces and records stay OpenSSL's.
namespace pageferry {

// Makes a fetch from fast_gcm_library() prefer that cipher.
inline constexpr char kPreferFastGcm[] = "?provider=pageferry";

// Returns a library context, alive as long as the process, with that provider and the default one.
// It is null, which means OpenSSL's own, in FIPS mode and on a processor without AES instructions.
OSSL_LIB_CTX* fast_gcm_library();

}  // namespace pageferry
