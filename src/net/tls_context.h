#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "base/result.h"

struct ssl_ctx_st;

namespace pageferry {

// A host's identity, and whom it trusts: mutual TLS 1.3 with AES-128-GCM, and no resumption.
// Any thread may use it. Copies share one context, and streams may outlive it.
class TlsContext {
 public:
  // Reads three PEM files, and checks the certificate as a peer would. Errors are kInvalid.
  static Result<TlsContext> load(const std::filesystem::path& ca,
                                 const std::filesystem::path& certificate,
                                 const std::filesystem::path& key);

  // What Stream::peer_name() says at the other end.
  const std::string& name() const { return name_; }

  ssl_ctx_st* get() const { return context_.get(); }

 private:
  TlsContext() = default;

  std::shared_ptr<ssl_ctx_st> context_;
  std::string name_;
};

}  // namespace pageferry
