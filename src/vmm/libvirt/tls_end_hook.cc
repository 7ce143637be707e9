// QEMU 10 ends the TLS of each parallel channel with gnutls_bye(), which the adapter stands in for.
//
// QEMU calls it on the main thread, under the big lock, before it has stopped the thread that
// writes to that channel. After a cancel or a failure, that thread may be inside the same session.
// The call then blocks on a socket that nobody reads, or both threads set one error and QEMU
// aborts. Only the destination of a completed migration needs the goodbye. In any other case QEMU
// goes on to shut the socket down, as it does without TLS.

#include "vmm/qemu/hooks/exports.h"

namespace pageferry::libvirt {
namespace {

// Libraries in QEMU, such as libcurl, have sessions of their own.
bool are_in_one_program(const void* code, const void* other_code) {
  Dl_info one{}, other{};
  return ::dladdr(code, &one) != 0 && ::dladdr(other_code, &other) != 0 &&
         one.dli_fbase == other.dli_fbase;
}

bool ends_a_broken_migration(const void* caller) {
  qemu::Linker link;
  void* (*current)() = link("migrate_get_current");
  bool (*has_failed)(void* migration) = link("migration_has_failed");
  bool (*is_running)() = link("migration_is_running");  // Also while it is being cancelled.
  return link.check() && are_in_one_program(caller, reinterpret_cast<const void*>(current)) &&
         (is_running() || has_failed(current()));
}

}  // namespace

extern "C" [[gnu::visibility("default")]] int gnutls_bye(void* session, int how) {
  // RTLD_NEXT would miss a GnuTLS that only one of QEMU's modules has loaded.
  static auto* const next = reinterpret_cast<decltype(&gnutls_bye)>(
      ::dlsym(::dlopen("libgnutls.so.30", RTLD_LAZY), "gnutls_bye"));
  if (ends_a_broken_migration(__builtin_return_address(0))) return 0;
  return next(session, how);
}

}  // namespace pageferry::libvirt
