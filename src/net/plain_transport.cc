#include <array>

#include "net/transport.h"

namespace pageferry {
namespace {

class PlainTransport final : public Transport {
 public:
  explicit PlainTransport(BufferedSocket& socket) : socket_(socket) {
    socket_.queue(std::as_bytes(std::span(kPlainGreeting)));
  }

  Result<bool> handshake() override {
    std::array<std::byte, kPlainGreeting.size()> greeting;
    auto missing = std::span(greeting).subspan(socket_.opening().size());
    if (!missing.empty()) PF_TRY(socket_.receive(missing));
    std::string_view opening = socket_.opening();
    if (opening.size() < kPlainGreeting.size()) return false;
    if (opening == kPlainGreeting) return true;

    // These begin a TLS handshake and a TLS alert.
    if (opening.starts_with("\x16\x03") || opening.starts_with("\x15\x03")) {
      return fail(Error::Kind::kInvalid,
                  "the peer uses TLS and this host does not: give this host a certificate, and "
                  "start its agent without --insecure-no-tls");
    }
    return fail("the peer's greeting is not pageferry's: check the address and the port");
  }

  Result<size_t> read(std::span<std::byte> into, Warmth /*warmth*/) override {
    return socket_.receive(into);
  }

  Result<> write(std::span<const std::byte> bytes) override {
    PF_TRY(socket_.send_gathered(bytes.first(bytes.size() - 1)));
    socket_.queue(bytes.last(1));
    return {};
  }

 private:
  BufferedSocket& socket_;
};

}  // namespace

std::unique_ptr<Transport> make_plain_transport(BufferedSocket& socket) {
  return std::make_unique<PlainTransport>(socket);
}

}  // namespace pageferry
