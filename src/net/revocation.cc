#include "net/revocation.h"

#include <openssl/err.h>
#include <openssl/pem.h>

namespace pageferry {
namespace {

using openssl::Owned;

// Handshakes sort the objects as they look them up, so this takes the lock.
bool any_object(X509_STORE* store, auto matches) {
  STACK_OF(X509_OBJECT)* objects = X509_STORE_get0_objects(store);
  X509_STORE_lock(store);
  bool found = false;
  for (int i = 0; !found && i < sk_X509_OBJECT_num(objects); ++i) {
    found = matches(sk_X509_OBJECT_value(objects, i));
  }
  X509_STORE_unlock(store);
  return found;
}

int check_chain(X509_STORE_CTX* check) {
  STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(check);
  for (int depth = 0; depth < sk_X509_num(chain); ++depth) {
    if (!is_revoked(X509_STORE_CTX_get0_store(check), sk_X509_value(chain, depth))) continue;
    X509_STORE_CTX_set_error(check, X509_V_ERR_CERT_REVOKED);
    return 0;
  }
  return 1;
}

}  // namespace

Result<> load_revocations(X509_STORE* store, const std::filesystem::path& file) {
  PF_TRY(openssl::read_revocations(file));
  Owned<BIO> bio(BIO_new_file(file.c_str(), "r"));
  while (Owned<X509_CRL> list{PEM_read_bio_X509_CRL(bio.get(), nullptr, nullptr, nullptr)}) {
    bool is_signed = any_object(store, [&](const X509_OBJECT* object) {
      const X509* ca = X509_OBJECT_get0_X509(object);
      return ca != nullptr && X509_CRL_verify(list.get(), X509_get0_pubkey(ca)) == 1;
    });
    ERR_clear_error();
    if (!is_signed || !X509_STORE_add_crl(store, list.get())) {
      return fail(Error::Kind::kInvalid,
                  "{} holds a list that no trusted CA has signed; make one with `pageferry certs "
                  "revoke`",
                  file.string());
    }
  }
  if (ERR_GET_REASON(ERR_peek_last_error()) != PEM_R_NO_START_LINE) {
    return fail(Error::Kind::kInvalid, "reading {}: {}", file.string(), openssl::take_error());
  }
  ERR_clear_error();
  X509_STORE_set_check_revocation(store, check_chain);
  return {};
}

bool is_revoked(X509_STORE* store, X509* certificate) {
  return any_object(store, [&](const X509_OBJECT* object) {
    X509_CRL* list = X509_OBJECT_get0_X509_CRL(object);
    return list != nullptr && X509_CRL_get0_by_cert(list, nullptr, certificate) == 1;
  });
}

std::optional<std::chrono::sys_seconds> next_update_of_revocations(X509_STORE* store) {
  std::optional<std::chrono::sys_seconds> earliest;
  any_object(store, [&](const X509_OBJECT* object) {
    const X509_CRL* list = X509_OBJECT_get0_X509_CRL(object);
    if (const ASN1_TIME* due = list != nullptr ? X509_CRL_get0_nextUpdate(list) : nullptr) {
      std::chrono::sys_seconds time = openssl::time_of(due);
      earliest = std::min(earliest.value_or(time), time);
    }
    return false;
  });
  return earliest;
}

}  // namespace pageferry
