#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "base/result.h"
#include "os/thread.h"

struct ssl_ctx_st;
struct ssl_st;

namespace pageferry {

// A host's identity, and whom it trusts: mutual TLS 1.3 with AES-128-GCM, and no resumption.
// Any thread may use it. Copies share one context, and streams may outlive it.
class TlsContext {
 public:
  // One that is only ever a client needs neither serverAuth nor a name.
  enum class Use : uint8_t { kPeer, kOnlyClient };

  // Reads the PEM files, and checks the certificate as a peer would. `crl` lists revoked
  // certificates, unless it is empty. Errors are kInvalid.
  static Result<TlsContext> load(const std::filesystem::path& ca,
                                 const std::filesystem::path& certificate,
                                 const std::filesystem::path& key,
                                 const std::filesystem::path& crl = {}, Use use = Use::kPeer,
                                 bool whatever_its_dates = false);

  // What Stream::peer_name() says at the other end.
  const std::string& name() const { return name_; }
  // When the certificate in use expires, or any that vouches for it.
  std::chrono::sys_seconds expiry() const;
  // When the first of the revocation lists says that a newer one is due. It stays in force.
  std::optional<std::chrono::sys_seconds> revocations_expiry() const;

  // For a peer that another library has verified, with the chain that it showed. What is no
  // certificate counts as revoked, and so does one whose issuer is, or cannot be told.
  bool revokes(std::string_view pem_certificate, std::string_view pem_chain) const;

  // Whom a stream has authenticated. It keeps this for as long as it is open. It fails if they were
  // revoked during the handshake.
  struct Peer;
  Result<std::shared_ptr<Peer>> peer_of(const ssl_st* session) const;
  bool revokes(const Peer& peer) const;

  // From now on this context and its copies make their streams as `fresh` would. Those that exist
  // go on as they are. It is refused if the name differs, since peers know migrations by it.
  Result<> replace_with(const TlsContext& fresh) const;

  std::shared_ptr<ssl_ctx_st> current() const { return context_->load(); }

 private:
  using Slot = Synchronized<std::shared_ptr<ssl_ctx_st>>;

  TlsContext(std::shared_ptr<ssl_ctx_st> context, std::string name)
      : context_(std::make_shared<Slot>(std::move(context))), name_(std::move(name)) {}

  std::shared_ptr<Slot> context_;
  std::string name_;
};

}  // namespace pageferry
