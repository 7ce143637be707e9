#pragma once

#include <poll.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "base/tls_record.h"
#include "base/units.h"
#include "net/acquaintance.h"
#include "net/endpoint.h"
#include "net/streaming_copy.h"
#include "net/tcp_socket.h"
#include "net/tls_context.h"
#include "os/fd.h"

namespace pageferry {

// One TCP connection, with mutual TLS or (given a null context) without. One thread uses it at a
// time. No call blocks or raises SIGPIPE.
//
// An error is final: later calls return it again. It is kInvalid when connecting again cannot help
// (a certificate is refused by either side, or only one side uses TLS), and otherwise kFailed.
//
// Destroying a stream resets the connection at once, and drops whatever has not been delivered.
// Use finish() for a last message that must arrive.
class Stream {
 public:
  // With TLS, the peer's certificate must be for `expected_peer_name`, a DNS name or an address.
  static Result<Stream> connect(const Endpoint& endpoint, const TcpOptions& options,
                                const TlsContext* tls, const std::string& expected_peer_name,
                                Acquaintance knows = {});
  // Takes a connection from Listener::accept().
  static Result<Stream> accept(Fd fd, const TlsContext* tls, Acquaintance knows = {});

  Stream(Stream&&) noexcept;
  Stream& operator=(Stream&&) noexcept;
  ~Stream();

  // Call this at once and after each poll, until it returns true. Only then read and write. The
  // caller sets the deadline. In TLS 1.3 the connecting side is done before its own certificate
  // has been judged, so it learns of a refusal from read(). The side that refuses reports its error
  // once the peer has hung up.
  Result<bool> handshake();

  // What to wait for: POLLIN, and POLLOUT while connecting or while pending() is not 0.
  pollfd poll_request() const;

  // The first name in the peer's verified certificate. It is empty without TLS.
  std::string peer_name() const;
  // Whether that certificate has been revoked since the handshake.
  bool is_peer_revoked() const;
  // With this another thread can ask the same of the TlsContext. It expires with the stream.
  std::weak_ptr<TlsContext::Peer> peer() const;
  // Nothing without TLS, or before the handshake is done.
  std::optional<PeerChain> peer_chain() const;
  const Endpoint& peer_address() const;

  // Fills `into` with as much as has arrived. With TLS, only authenticated bytes are put there.
  // Poll only after this has returned 0: until then, input may be waiting in the stream's own
  // buffers. The end of the connection is an error, reported after all that came before it.
  Result<size_t> read(std::span<std::byte> into, Warmth warmth = Warmth::kWarm);
  // After a read() of 0: the peer is sure to send so many more bytes, and a poll need not report
  // input until most have come. It holds until the next call.
  void expect(size_t bytes);

  // These touch the buffer that much data would pass through, so that the first takes no faults.
  void warm_input();
  void warm_output();

  // Takes all of `bytes`, and sends whenever enough has gathered. The last byte written never
  // leaves before flush(), so a frame can still be abandoned by destroying the stream. What the
  // socket will not take is kept, so the caller must bound pending().
  Result<> write(std::span<const std::byte> bytes);

  // Sends all that the socket will take. Returns true when nothing is pending.
  Result<bool> flush();
  // The same where more will be written. It keeps back a rest of up to kMostKeptBack, since a
  // packet costs the kernel nearly as much however little it holds.
  Result<> flush_packets();

  // Ends the connection gracefully: flushes, and discards input until the peer has closed too.
  // Call this after each poll, until it returns true or the caller's patience ends.
  Result<bool> finish();

  // Bytes that are not yet in the kernel's hands.
  size_t pending() const;

  // See read_state() and acknowledge_now().
  TcpState tcp_state() const;
  void acknowledge() const;

  // Raw bytes taken from the socket by handshake() and read(), even parts of a TLS record.
  uint64_t bytes_received() const;

  // When the last of those reached this host. An accepted stream tells it even if it was read late.
  Instant arrived_by() const;

  static constexpr size_t kRecordBytes = kTlsRecordBytes;
  static constexpr size_t kMostKeptBack = 8 * kKiB;

 private:
  struct State;
  explicit Stream(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace pageferry
