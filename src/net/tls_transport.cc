#include <openssl/err.h>

#include <algorithm>
#include <optional>

#include "net/certs.h"
#include "net/openssl.h"
#include "net/stream.h"
#include "net/tls_error.h"
#include "net/transport.h"

namespace pageferry {
namespace {

constexpr size_t kRecordBytes = Stream::kRecordBytes;

// RFC 8446 allows one AES-GCM key 2^24.5 records, less than a large VM. OpenSSL does not count.
constexpr uint64_t kRecordsPerKey = 1 << 16;

// OpenSSL reads on, without returning, for as long as records come that bring no data. A handshake
// takes a few of those, and after it only a key update is one. So a peer may send a few dozen, and
// earns another with every so many records of data.
constexpr uint64_t kMostIdleRecords = 64;
constexpr uint64_t kRecordsPerIdleRecord = 1024;
static_assert(kRecordsPerIdleRecord < kRecordsPerKey);

// Nothing if memory has run out.
std::optional<PeerChain> describe(const STACK_OF(X509) * chain, bool is_out_of_date) {
  if (sk_X509_num(chain) <= 0) return std::nullopt;
  std::array<ChainDigest, 2> so_far_and_next{};
  auto& [so_far, next] = so_far_and_next;
  for (int i = 0; i < sk_X509_num(chain); ++i) {
    if (!X509_digest(sk_X509_value(chain, i), EVP_sha256(), next.data(), nullptr) ||
        !EVP_Digest(&so_far_and_next, sizeof so_far_and_next, so_far.data(), nullptr, EVP_sha256(),
                    nullptr))
      return std::nullopt;
  }
  return PeerChain{so_far, openssl::first_name(sk_X509_value(chain, 0)), openssl::expiry_of(chain),
                   is_out_of_date};
}

// OpenSSL keeps the record layer, and reaches the socket's buffers through a BIO of ours.
class TlsTransport final : public Transport {
 public:
  TlsTransport(BufferedSocket& socket, TlsContext tls, std::string expected_peer_name,
               Acquaintance knows)
      : socket_(socket),
        expected_peer_name_(std::move(expected_peer_name)),
        tls_(std::move(tls)),
        knows_(std::move(knows)) {}

  ~TlsTransport() override {
    // Set only now, this wipes OpenSSL's buffer once and not after every record.
    if (session_) SSL_set_options(session_.get(), SSL_OP_CLEANSE_PLAINTEXT);
  }

  Result<SSL*> start() {
    session_.reset(SSL_new(tls_.current().get()));
    BIO* bio = session_ ? BIO_new(bio_method()) : nullptr;
    if (!bio) return fail("starting TLS: {}", openssl::take_error());
    BIO_set_data(bio, this);
    SSL_set_bio(session_.get(), bio, bio);
    SSL_set_msg_callback(session_.get(), count_record);
    SSL_set_msg_callback_arg(session_.get(), this);
    SSL_set_verify(session_.get(), SSL_get_verify_mode(session_.get()), overlook_dates);
    return session_.get();
  }

  Result<bool> handshake() override {
    ERR_clear_error();
    if (int result = SSL_do_handshake(session_.get()); result != 1) {
      if (socket_.opening() == kPlainGreeting) return refuse_plain_peer();
      PF_TRY(check_waiting(result));
      return false;
    }
    // Operators and planners have the same CA, and a planner may hold a host's address too.
    std::string name = openssl::first_name(peer_certificate());
    if (!is_host_name(name)) {
      return fail(Error::Kind::kInvalid,
                  "the peer's certificate names no host: make it one with `pageferry certs host`");
    }
    if (peer_) return true;
    peer_ = PF_TRY(tls_.peer_of(session_.get()));
    peer_chain_ = describe(SSL_get0_verified_chain(session_.get()), is_out_of_date_);
    if (!peer_chain_) return fail("hashing the peer's certificate: {}", openssl::take_error());
    return true;
  }

  Result<size_t> read(std::span<std::byte> into) override {
    if (ERR_peek_error()) ERR_clear_error();
    size_t count = 0;
    int result = SSL_read_ex(session_.get(), into.data(), into.size(), &count);
    if (result != 1) PF_TRY(check_waiting(result));
    if (count > 0 && SSL_pending(session_.get()) == 0) {
      debt_ -= std::min(debt_, kRecordsPerIdleRecord + 1);
    }
    return count;
  }

  // A record is sealed only when a byte follows it, so the last byte is always among those held.
  Result<> write(std::span<const std::byte> bytes) override {
    while (held_.size() + bytes.size() > kRecordBytes) {
      auto part = bytes.first(kRecordBytes - held_.size());
      bytes = bytes.subspan(part.size());
      if (held_.empty()) {
        PF_TRY(seal(part));
      } else {
        held_.append(part);
        PF_TRY(release());
      }
      PF_TRY(socket_.send_gathered());
    }
    held_.append(bytes);
    return {};
  }

  size_t held() const override { return held_.size(); }

  Result<> release() override {
    if (held_.empty()) return {};
    PF_TRY(seal(held_.bytes()));
    held_.drop(held_.size());
    return {};
  }

  X509* peer_certificate() const override { return SSL_get0_peer_certificate(session_.get()); }

  bool is_peer_revoked() const override { return peer_ && tls_.revokes(*peer_); }
  std::weak_ptr<TlsContext::Peer> peer() const override { return peer_; }
  std::optional<PeerChain> peer_chain() const override { return peer_chain_; }

 private:
  // OpenSSL calls this for each fault that it finds in a chain, and goes on if that is forgiven.
  static int overlook_dates(int is_sound, X509_STORE_CTX* check) {
    int fault = X509_STORE_CTX_get_error(check);
    if (is_sound != 0 ||
        (fault != X509_V_ERR_CERT_HAS_EXPIRED && fault != X509_V_ERR_CERT_NOT_YET_VALID))
      return is_sound;
    const auto* session =
        static_cast<SSL*>(X509_STORE_CTX_get_ex_data(check, SSL_get_ex_data_X509_STORE_CTX_idx()));
    auto& self = *static_cast<TlsTransport*>(BIO_get_data(SSL_get_rbio(session)));
    std::optional<PeerChain> chain = describe(X509_STORE_CTX_get0_chain(check), true);
    if (!chain || !self.knows_ || !self.knows_(*chain)) return 0;
    self.is_out_of_date_ = true;
    X509_STORE_CTX_set_error(check, X509_V_OK);
    return 1;
  }

  // Queues one record on the socket.
  Result<> seal(std::span<const std::byte> bytes) {
    size_t written = 0;
    bool key_is_worn = ++records_ % kRecordsPerKey == 0;
    if ((key_is_worn && !SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED)) ||
        !SSL_write_ex(session_.get(), bytes.data(), bytes.size(), &written)) {
      return fail("encrypting: {}", openssl::take_error());
    }
    return {};
  }

  // Succeeds if the call that gave `result` only lacks input.
  Result<> check_waiting(int result) {
    if (socket_error_) {
      ERR_clear_error();
      return std::unexpected(*socket_error_);
    }
    switch (SSL_get_error(session_.get(), result)) {
      case SSL_ERROR_WANT_READ:
        return {};
      case SSL_ERROR_ZERO_RETURN:
        return fail("the peer closed the connection");
      default:
        return std::unexpected(explain_tls_failure(session_.get(), expected_peer_name_));
    }
  }

  // OpenSSL may say nothing to a peer that does not speak TLS. An alert shows it that we do.
  std::unexpected<Error> refuse_plain_peer() {
    static constexpr uint8_t kAlert[] = {SSL3_RT_ALERT,          3, 3, 0, 2, SSL3_AL_FATAL,
                                         SSL_AD_PROTOCOL_VERSION};
    ERR_clear_error();
    socket_.queue(std::as_bytes(std::span(kAlert)));
    return fail(Error::Kind::kInvalid,
                "this host uses TLS and the peer does not: give the peer a certificate, and start "
                "its agent without --insecure-no-tls");
  }

  static void count_record(int is_sent, int /*version*/, int type, const void* /*bytes*/,
                           size_t /*size*/, SSL* /*session*/, void* self) {
    if (is_sent != 0 || type != SSL3_RT_HEADER) return;
    static_cast<TlsTransport*>(self)->debt_ += kRecordsPerIdleRecord;
  }

  Result<size_t> receive(std::span<std::byte> into) {
    if (debt_ > kMostIdleRecords * kRecordsPerIdleRecord) {
      return fail("the peer sends TLS records that bring no data");
    }
    return socket_.receive(into);
  }

  static int bio_read(BIO* bio, char* data, size_t size, size_t* count) {
    auto& self = *static_cast<TlsTransport*>(BIO_get_data(bio));
    Result<size_t> received = self.receive(std::as_writable_bytes(std::span(data, size)));
    if (!received) self.socket_error_ = received.error();
    *count = received.value_or(0);
    BIO_clear_retry_flags(bio);
    if (*count == 0) BIO_set_retry_read(bio);
    return *count > 0;
  }

  static int bio_write(BIO* bio, const char* data, size_t size, size_t* count) {
    auto& self = *static_cast<TlsTransport*>(BIO_get_data(bio));
    self.socket_.queue(std::as_bytes(std::span(data, size)));
    *count = size;
    return 1;
  }

  static long bio_control(BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH; }

  static const BIO_METHOD* bio_method() {
    static const BIO_METHOD* const kMethod = [] {
      BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "pageferry");
      BIO_meth_set_read_ex(method, bio_read);
      BIO_meth_set_write_ex(method, bio_write);
      BIO_meth_set_ctrl(method, bio_control);
      return method;
    }();
    return kMethod;
  }

  BufferedSocket& socket_;
  std::string expected_peer_name_;
  const TlsContext tls_;
  const Acquaintance knows_;
  bool is_out_of_date_ = false;
  std::shared_ptr<TlsContext::Peer> peer_;
  std::optional<PeerChain> peer_chain_;
  openssl::Owned<SSL> session_;
  std::optional<Error> socket_error_;  // OpenSSL cannot carry it through.
  ByteQueue held_;                     // The plaintext of the next record.
  uint64_t records_ = 0;
  uint64_t debt_ =
      0;  // For the records that were read, in records of data. Each of those repays its own.
};

bool expect_name(SSL* session, const std::string& name) {
  if (!openssl::names_one_host(name)) return false;
  X509_VERIFY_PARAM* rules = SSL_get0_param(session);
  X509_VERIFY_PARAM_set_hostflags(rules, openssl::kNameRules);
  return openssl::is_ip_address(name)
             ? X509_VERIFY_PARAM_set1_ip_asc(rules, name.c_str())
             : X509_VERIFY_PARAM_set1_host(rules, name.data(), name.size());
}

}  // namespace

Result<std::unique_ptr<Transport>> make_tls_client(BufferedSocket& socket, const TlsContext& tls,
                                                   const std::string& expected_peer_name,
                                                   Acquaintance knows) {
  auto transport =
      std::make_unique<TlsTransport>(socket, tls, expected_peer_name, std::move(knows));
  SSL* session = PF_TRY(transport->start());
  if (!expect_name(session, expected_peer_name)) {
    return fail(Error::Kind::kInvalid, "'{}' is not a host's name or address", expected_peer_name);
  }
  SSL_set_connect_state(session);
  return transport;
}

Result<std::unique_ptr<Transport>> make_tls_server(BufferedSocket& socket, const TlsContext& tls,
                                                   Acquaintance knows) {
  auto transport = std::make_unique<TlsTransport>(socket, tls, "", std::move(knows));
  SSL_set_accept_state(PF_TRY(transport->start()));
  return transport;
}

}  // namespace pageferry
