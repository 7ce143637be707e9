#include "net/openssl.h"

#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include <system_error>

namespace pageferry::openssl {
namespace {

int no_passphrase(char*, int, int, void*) { return -1; }

template <typename T>
Result<Owned<T>> read_pem(const std::filesystem::path& file, std::string_view what,
                          T* (*read)(BIO*, T**, pem_password_cb*, void*)) {
  ERR_clear_error();
  Owned<BIO> bio(BIO_new_file(file.c_str(), "r"));
  if (!bio) {
    return fail(Error::Kind::kInvalid,
                "reading {}: {}; check the path and its permissions, or make the file with "
                "`pageferry certs`",
                file.string(), take_error());
  }
  Owned<T> object(read(bio.get(), nullptr, no_passphrase, nullptr));
  ERR_clear_error();
  if (!object) {
    return fail(Error::Kind::kInvalid,
                "{} holds no {} in PEM form; make one with `pageferry certs`", file.string(), what);
  }
  return object;
}

}  // namespace

std::string take_error() {
  unsigned long error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::generic_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason ? reason : "OpenSSL gave no reason";
}

Result<Owned<X509>> read_certificate(const std::filesystem::path& file) {
  return read_pem(file, "certificate", PEM_read_bio_X509);
}

Result<Owned<EVP_PKEY>> read_key(const std::filesystem::path& file) {
  return read_pem(file, "unencrypted private key", PEM_read_bio_PrivateKey);
}

Result<Owned<X509_CRL>> read_revocations(const std::filesystem::path& file) {
  return read_pem(file, "revocation list", PEM_read_bio_X509_CRL);
}

bool is_ip_address(const std::string& name) {
  in6_addr address;
  return ::inet_pton(AF_INET, name.c_str(), &address) == 1 ||
         ::inet_pton(AF_INET6, name.c_str(), &address) == 1;
}

std::string first_name(const X509* certificate) {
  Owned<GENERAL_NAMES> names(static_cast<GENERAL_NAMES*>(
      X509_get_ext_d2i(certificate, NID_subject_alt_name, nullptr, nullptr)));
  for (int i = 0; i < sk_GENERAL_NAME_num(names.get()); ++i) {
    const GENERAL_NAME& name = *sk_GENERAL_NAME_value(names.get(), i);
    if (name.type == GEN_DNS) {
      return {name.d.dNSName->data, name.d.dNSName->data + name.d.dNSName->length};
    }
    if (name.type == GEN_IPADD && (name.d.ip->length == 4 || name.d.ip->length == 16)) {
      char text[INET6_ADDRSTRLEN];
      int family = name.d.ip->length == 4 ? AF_INET : AF_INET6;
      return ::inet_ntop(family, name.d.ip->data, text, sizeof text);
    }
  }
  return {};
}

std::chrono::sys_seconds time_of(const ASN1_TIME* time) {
  std::tm parts{};
  ASN1_TIME_to_tm(time, &parts);
  return std::chrono::sys_seconds(std::chrono::seconds(::timegm(&parts)));
}

std::chrono::sys_seconds expiry_of(const STACK_OF(X509) * chain) {
  auto earliest = std::chrono::sys_seconds::max();
  for (int i = 0; i < sk_X509_num(chain); ++i)
    earliest = std::min(earliest, time_of(X509_get0_notAfter(sk_X509_value(chain, i))));
  return earliest;
}

}  // namespace pageferry::openssl
