#pragma once

#define NO_COMPAT_IMB_API_053  // Its old names clash with OpenSSL's.
#include <intel-ipsec-mb.h>

#include <span>
#include <string_view>

namespace pageferry {

// One set of intel-ipsec-mb's routines for AES-128-GCM. A key is used only with the set that
// expanded it.
struct Gcm {
  std::string_view instructions;
  bool uses_vaes = false;  // That makes it at least twice as fast.
  aes_gcm_pre_t expand_key;
  aes_gcm_init_t begin;
  aes_gcm_enc_dec_update_t seal_part;
  aes_gcm_enc_dec_finalize_t finish_sealing;
  aes_gcm_enc_dec_t open;

  // The sets that this processor can run, the fastest first. There is none without AES-NI.
  static std::span<const Gcm> usable();
};

}  // namespace pageferry
