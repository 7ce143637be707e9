#include "net/gcm.h"

#include <memory>
#include <type_traits>
#include <vector>

#if IMB_VERSION_NUM >= IMB_VERSION(2, 0, 0)
// The library exports these, but chooses them only where there is GFNI too. They do not use it, and
// AMD's Zen 3 lacks it. See journal/decisions/vaes-without-avx512.md.
extern "C" {
std::remove_pointer_t<aes_gcm_pre_t> aes_gcm_pre_128_vaes_avx2;
std::remove_pointer_t<aes_gcm_init_t> aes_gcm_init_128_vaes_avx2;
std::remove_pointer_t<aes_gcm_enc_dec_update_t> aes_gcm_enc_128_update_vaes_avx2;
std::remove_pointer_t<aes_gcm_enc_dec_finalize_t> aes_gcm_enc_128_finalize_vaes_avx2;
std::remove_pointer_t<aes_gcm_enc_dec_t> aes_gcm_dec_128_vaes_avx2;
}
#endif

namespace pageferry {
namespace {

std::vector<Gcm> find_usable() {
  std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> library(alloc_mb_mgr(0), free_mb_mgr);
  auto has = [&](uint64_t features) { return (library->features & features) == features; };
  if (!library || !has(IMB_CPUFLAGS_SSE)) return {};
  init_mb_mgr_auto(library.get(), nullptr);
  if (imb_get_errno(library.get()) != 0) return {};

  const bool is_wide = has(IMB_CPUFLAGS_AVX512_T2);
  std::vector<Gcm> usable{{is_wide ? "VAES with AVX-512" : "AES-NI", is_wide, library->gcm128_pre,
                           library->gcm128_init, library->gcm128_enc_update,
                           library->gcm128_enc_finalize, library->gcm128_dec}};
#if IMB_VERSION_NUM >= IMB_VERSION(2, 0, 0)
  if (has(IMB_CPUFLAGS_AVX2 | IMB_FEATURE_VAES | IMB_FEATURE_VPCLMULQDQ)) {
    usable.insert(is_wide ? usable.end() : usable.begin(),
                  {"VAES with AVX2", true, aes_gcm_pre_128_vaes_avx2, aes_gcm_init_128_vaes_avx2,
                   aes_gcm_enc_128_update_vaes_avx2, aes_gcm_enc_128_finalize_vaes_avx2,
                   aes_gcm_dec_128_vaes_avx2});
  }
#endif
  return usable;
}

}  // namespace

std::span<const Gcm> Gcm::usable() {
  // Never destroyed, since threads may still seal while the process exits.
  static const auto* const kUsable = new std::vector(find_usable());
  return *kUsable;
}

}  // namespace pageferry
