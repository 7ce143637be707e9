#pragma once

#include <openssl/ssl.h>

namespace pageferry::fleet {

// Has a context of httplib's present the certificate of `checked`, and require one of the same CA.
// The files may have changed since they were checked, so nothing is read from them.
inline bool use_mutual_tls(SSL_CTX& context, SSL_CTX* checked) {
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(checked, &chain);
  SSL_CTX_set1_cert_store(&context, SSL_CTX_get_cert_store(checked));
  SSL_CTX_set_verify(&context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  return SSL_CTX_set_min_proto_version(&context, TLS1_3_VERSION) == 1 &&
         SSL_CTX_use_cert_and_key(&context, SSL_CTX_get0_certificate(checked),
                                  SSL_CTX_get0_privatekey(checked), chain, 1) == 1;
}

}  // namespace pageferry::fleet
