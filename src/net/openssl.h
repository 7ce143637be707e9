#pragma once

#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <chrono>
#include <filesystem>
#include <memory>
#include <string>

#include "base/result.h"

// What the files of this folder share in their use of OpenSSL.
namespace pageferry::openssl {

struct Free {
  void operator()(ASN1_TIME* time) const { ASN1_TIME_free(time); }
  void operator()(BIO* bio) const { BIO_free(bio); }
  void operator()(BIGNUM* number) const { BN_free(number); }
  void operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
  void operator()(GENERAL_NAMES* names) const { GENERAL_NAMES_free(names); }
  void operator()(SSL* session) const { SSL_free(session); }
  void operator()(X509* certificate) const { X509_free(certificate); }
  void operator()(STACK_OF(X509) * chain) const { sk_X509_pop_free(chain, X509_free); }
  void operator()(X509_CRL* list) const { X509_CRL_free(list); }
  void operator()(X509_EXTENSION* extension) const { X509_EXTENSION_free(extension); }
  void operator()(X509_REVOKED* entry) const { X509_REVOKED_free(entry); }
  void operator()(X509_STORE_CTX* check) const { X509_STORE_CTX_free(check); }
};

template <typename T>
using Owned = std::unique_ptr<T, Free>;

// Describes the first error in this thread's queue, and empties the queue.
std::string take_error();

// Read the first such object in a PEM file. They never ask for a passphrase. Errors are kInvalid.
Result<Owned<X509>> read_certificate(const std::filesystem::path& file);
Result<Owned<EVP_PKEY>> read_key(const std::filesystem::path& file);
Result<Owned<X509_CRL>> read_revocations(const std::filesystem::path& file);

bool is_ip_address(const std::string& name);

// A host's names are the DNS names and addresses among its certificate's alternative names. Neither
// the subject nor a wildcard counts.
inline constexpr unsigned kNameRules =
    X509_CHECK_FLAG_NEVER_CHECK_SUBJECT | X509_CHECK_FLAG_NO_WILDCARDS;
std::string first_name(const X509* certificate);

// OpenSSL takes an empty name, or one that begins with a dot, to match many hosts.
inline bool names_one_host(const std::string& name) {
  return !name.empty() && name[0] != '.' && !name.contains('\0');
}

std::chrono::sys_seconds time_of(const ASN1_TIME* time);
// When the first of these expires.
std::chrono::sys_seconds expiry_of(const STACK_OF(X509) * chain);

}  // namespace pageferry::openssl
