#include "net/fast_gcm.h"

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

// This implements as much of provider-cipher(7) as TLS 1.3 needs, and refuses the rest.
namespace pageferry {
namespace {

constexpr size_t kKeyBytes = 16;
constexpr size_t kNonceBytes = 12;
constexpr size_t kTagBytes = 16;
using Tag = std::array<uint8_t, kTagBytes>;

// The library's routines for this processor. Threads only read it.
IMB_MGR* routines() {
  static IMB_MGR* const kRoutines = []() -> IMB_MGR* {
    IMB_MGR* manager = alloc_mb_mgr(0);
    if (manager && (manager->features & IMB_CPUFLAGS_SSE) == IMB_CPUFLAGS_SSE) {
      init_mb_mgr_auto(manager, nullptr);
      if (imb_get_errno(manager) == 0) return manager;
    }
    if (manager) free_mb_mgr(manager);
    return nullptr;
  }();
  return kRoutines;
}

struct Cipher {
  alignas(64) gcm_key_data key;
  gcm_context_data message;
  bool encrypts = false;
  bool has_key = false;
  bool in_message = false;
  std::optional<std::array<uint8_t, kNonceBytes>> nonce;  // A message uses it up.
  std::optional<Tag> tag;                                 // Computed, or expected.
};

void* create(void*) { return new Cipher; }

void destroy(Cipher* cipher) {
  OPENSSL_cleanse(&cipher->key, sizeof cipher->key);
  OPENSSL_cleanse(&cipher->message, sizeof cipher->message);
  delete cipher;
}

bool report(OSSL_PARAM* params, const char* name, size_t value) {
  OSSL_PARAM* param = OSSL_PARAM_locate(params, name);
  return !param || OSSL_PARAM_set_size_t(param, value);
}

int get_constants(OSSL_PARAM* params) {
  return report(params, OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE) &&
         report(params, OSSL_CIPHER_PARAM_AEAD, 1) &&
         report(params, OSSL_CIPHER_PARAM_CUSTOM_IV, 1) &&
         report(params, OSSL_CIPHER_PARAM_BLOCK_SIZE, 1) &&
         report(params, OSSL_CIPHER_PARAM_KEYLEN, kKeyBytes) &&
         report(params, OSSL_CIPHER_PARAM_IVLEN, kNonceBytes);
}

int get_params(Cipher* cipher, OSSL_PARAM* params) {
  if (OSSL_PARAM* tag = OSSL_PARAM_locate(params, OSSL_CIPHER_PARAM_AEAD_TAG)) {
    if (!cipher->encrypts || !cipher->tag) return 0;
    if (!OSSL_PARAM_set_octet_string(tag, cipher->tag->data(), kTagBytes)) return 0;
  }
  return report(params, OSSL_CIPHER_PARAM_KEYLEN, kKeyBytes) &&
         report(params, OSSL_CIPHER_PARAM_IVLEN, kNonceBytes) &&
         report(params, OSSL_CIPHER_PARAM_AEAD_TAGLEN, kTagBytes);
}

int set_params(Cipher* cipher, const OSSL_PARAM* params) {
  if (const OSSL_PARAM* tag = OSSL_PARAM_locate_const(params, OSSL_CIPHER_PARAM_AEAD_TAG)) {
    if (cipher->encrypts || !tag->data || tag->data_size != kTagBytes) return 0;
    std::copy_n(static_cast<const uint8_t*>(tag->data), kTagBytes, cipher->tag.emplace().begin());
  }
  size_t nonce_bytes = kNonceBytes;
  const OSSL_PARAM* length = OSSL_PARAM_locate_const(params, OSSL_CIPHER_PARAM_AEAD_IVLEN);
  return (!length || OSSL_PARAM_get_size_t(length, &nonce_bytes)) && nonce_bytes == kNonceBytes;
}

template <bool kEncrypts>
int init(Cipher* cipher, const uint8_t* key, size_t key_bytes, const uint8_t* nonce,
         size_t nonce_bytes, const OSSL_PARAM* params) {
  if ((key && key_bytes != kKeyBytes) || (nonce && nonce_bytes != kNonceBytes)) return 0;
  cipher->encrypts = kEncrypts;
  cipher->in_message = false;
  cipher->tag.reset();
  if (key) {
    IMB_AES128_GCM_PRE(routines(), key, &cipher->key);
    cipher->has_key = true;
  }
  if (nonce) std::copy_n(nonce, kNonceBytes, cipher->nonce.emplace().begin());
  return set_params(cipher, params);
}

// Associated data comes first, in one piece, and uses up the nonce.
bool begin_message(Cipher* cipher, const uint8_t* associated, size_t size) {
  if (!cipher->has_key || !cipher->nonce) return false;
  IMB_AES128_GCM_INIT(routines(), &cipher->key, &cipher->message, cipher->nonce->data(), associated,
                      size);
  cipher->nonce.reset();
  cipher->in_message = true;
  return true;
}

int update(Cipher* cipher, uint8_t* out, size_t* written, size_t room, const uint8_t* in,
           size_t size) {
  *written = size;
  if (!out) return begin_message(cipher, in, size);
  if (!cipher->in_message || room < size) return 0;
  if (cipher->encrypts) {
    IMB_AES128_GCM_ENC_UPDATE(routines(), &cipher->key, &cipher->message, out, in, size);
  } else {
    IMB_AES128_GCM_DEC_UPDATE(routines(), &cipher->key, &cipher->message, out, in, size);
  }
  return 1;
}

int finish(Cipher* cipher, uint8_t*, size_t* written, size_t) {
  *written = 0;
  if (!std::exchange(cipher->in_message, false)) return 0;
  Tag tag{};
  if (cipher->encrypts) {
    IMB_AES128_GCM_ENC_FINALIZE(routines(), &cipher->key, &cipher->message, tag.data(), kTagBytes);
    cipher->tag = tag;
    return 1;
  }
  IMB_AES128_GCM_DEC_FINALIZE(routines(), &cipher->key, &cipher->message, tag.data(), kTagBytes);
  return cipher->tag && CRYPTO_memcmp(tag.data(), cipher->tag->data(), kTagBytes) == 0;
}

template <typename Function>
OSSL_DISPATCH entry(int id, Function* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* query(void*, int operation, int* no_cache) {
  static const OSSL_DISPATCH kFunctions[] = {entry(OSSL_FUNC_CIPHER_NEWCTX, create),
                                             entry(OSSL_FUNC_CIPHER_FREECTX, destroy),
                                             entry(OSSL_FUNC_CIPHER_GET_PARAMS, get_constants),
                                             entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_params),
                                             entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_params),
                                             entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, init<true>),
                                             entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, init<false>),
                                             entry(OSSL_FUNC_CIPHER_UPDATE, update),
                                             entry(OSSL_FUNC_CIPHER_FINAL, finish),
                                             {}};
  static const OSSL_ALGORITHM kCiphers[] = {
      {"AES-128-GCM:id-aes128-GCM", "provider=pageferry", kFunctions}, {}};
  *no_cache = 0;
  return operation == OSSL_OP_CIPHER ? kCiphers : nullptr;
}

int start_provider(const OSSL_CORE_HANDLE*, const OSSL_DISPATCH*, const OSSL_DISPATCH** functions,
                   void** context) {
  static const OSSL_DISPATCH kFunctions[] = {entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, query), {}};
  *functions = kFunctions;
  *context = nullptr;
  return 1;
}

}  // namespace

OSSL_LIB_CTX* fast_gcm_library() {
  static OSSL_LIB_CTX* const kLibrary = []() -> OSSL_LIB_CTX* {
    if (EVP_default_properties_is_fips_enabled(nullptr) || !routines()) return nullptr;
    OSSL_LIB_CTX* library = OSSL_LIB_CTX_new();
    if (library && OSSL_PROVIDER_add_builtin(library, "pageferry", start_provider) &&
        OSSL_PROVIDER_load(library, "default") && OSSL_PROVIDER_load(library, "pageferry")) {
      return library;
    }
    OSSL_LIB_CTX_free(library);
    return nullptr;
  }();
  return kLibrary;
}

}  // namespace pageferry
