// The adapter stands in for two calls of GnuTLS, so that QEMU 10 can end a migration whose parallel
// channels have broken.
//
// QEMU calls gnutls_bye() on the main thread, under the big lock, before it has stopped the thread
// that writes to that channel. That thread may be inside the same session. The call then blocks on
// a socket that nobody reads, or both threads set one error and QEMU aborts. Only the destination
// of a completed migration needs the goodbye. In any other case QEMU goes on to shut the socket
// down, as it does without TLS.
//
// Once one channel's thread has failed, the others exit as soon as they have finished a write. They
// then do not wake the migration's thread, which may be waiting for them, for ever. Encryption
// keeps them busy, so a failed gnutls_record_send() is held back until they have had time.

#include <pthread.h>

#include <array>
#include <atomic>
#include <thread>

#include "os/wait.h"
#include "vmm/qemu/hooks/exports.h"

namespace pageferry::libvirt {
namespace {

constexpr Duration kTimeForOtherChannels = 1s;
constexpr ssize_t kTryAgain = -28, kInterrupted = -52;  // GNUTLS_E_AGAIN and GNUTLS_E_INTERRUPTED.

// When QEMU last began to clear a broken migration away. It then waits for the channels' threads
// under its big lock, so they must not linger.
constinit std::atomic<Instant> last_goodbye{};

// RTLD_NEXT would miss a GnuTLS that only one of QEMU's modules has loaded.
template <typename Function>
Function* in_gnutls(const char* name) {
  return reinterpret_cast<Function*>(::dlsym(::dlopen("libgnutls.so.30", RTLD_LAZY), name));
}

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

// Only a QEMU that says goodbye tells us when to stop waiting.
void await_other_channels() {
  std::array<char, 16> name{};
  ::pthread_getname_np(::pthread_self(), name.data(), name.size());
  if (!std::string_view(name.data()).starts_with("mig/src/send") ||
      qemu::exported("migration_tls_channel_end") == nullptr)
    return;
  const Instant failed = now();
  while (now() < failed + kTimeForOtherChannels &&
         last_goodbye.load() + kTimeForOtherChannels < failed)
    std::this_thread::sleep_for(1ms);
}

}  // namespace

extern "C" [[gnu::visibility("default")]] int gnutls_bye(void* session, int how) {
  static auto* const next = in_gnutls<decltype(gnutls_bye)>("gnutls_bye");
  if (!ends_a_broken_migration(__builtin_return_address(0))) return next(session, how);
  last_goodbye = now();
  return 0;
}

extern "C" [[gnu::visibility("default")]] ssize_t gnutls_record_send(void* session,
                                                                     const void* data,
                                                                     size_t size) {
  static auto* const next = in_gnutls<decltype(gnutls_record_send)>("gnutls_record_send");
  const ssize_t sent = next(session, data, size);
  if (sent < 0 && sent != kTryAgain && sent != kInterrupted) await_other_channels();
  return sent;
}

}  // namespace pageferry::libvirt
