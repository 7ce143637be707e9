#pragma once

#include <filesystem>

#include "net/tls_context.h"

namespace pageferry {

// A table of a configuration that says who this process is, and whom it trusts.
struct TlsFiles {
  Result<TlsContext> load() const { return TlsContext::load(ca, certificate, key, crl); }

  std::filesystem::path ca = "/etc/pageferry/ca.crt";
  std::filesystem::path certificate = "/etc/pageferry/host.crt";
  std::filesystem::path key = "/etc/pageferry/host.key";
  std::filesystem::path crl;  // Empty: none is revoked.
};

}  // namespace pageferry
