#pragma once

#include <filesystem>

#include "net/tls_context.h"

namespace pageferry {

// A table of a configuration that says who this process is, and whom it trusts.
struct TlsFiles {
  Result<TlsContext> load(TlsContext::Use use = TlsContext::Use::kPeer) const {
    return TlsContext::load(ca, certificate, key, crl, use, may_be_out_of_date);
  }

  std::filesystem::path ca = "/etc/pageferry/ca.crt";
  std::filesystem::path certificate = "/etc/pageferry/host.crt";
  std::filesystem::path key = "/etc/pageferry/host.key";
  // Empty: none is revoked. A list shuts a stolen key out, and its cost was not measured. It is off
  // because there is no list until the first `pageferry certs revoke`. Set it then, on every host.
  // See journal/decisions/who-may-send.md.
  std::filesystem::path crl;
  bool may_be_out_of_date = false;  // No file sets this.
};

}  // namespace pageferry
