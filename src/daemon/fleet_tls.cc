#include "daemon/fleet_tls.h"

#include <absl/synchronization/mutex.h>
#include <grpcpp/grpcpp.h>

#include <array>
#include <fstream>
#include <mutex>

#include "net/endpoint.h"

namespace pageferry {
namespace {

std::string read_all(const std::filesystem::path& file) {
  std::ifstream in(file);
  return {std::istreambuf_iterator<char>(in), {}};
}

namespace tls = grpc::experimental;

// gRPC has checked the chain. Its own check of revocations would refuse everyone over a late list.
class ServerCheck final : public tls::ExternalCertificateVerifier {
 public:
  explicit ServerCheck(TlsContext trust) : trust_(std::move(trust)) { take_turn(); }
  ~ServerCheck() override { take_turn(); }

  // Returning true says that the verdict is in, and that `later` is not needed.
  bool Verify(tls::TlsCustomVerificationCheckRequest* server,
              std::function<void(grpc::Status)> later, grpc::Status* verdict) override {
    auto turn = take_turn();
    grpc::string_ref own = server->peer_cert(), chain = server->peer_cert_full_chain();
    if (!trust_.revokes({own.data(), own.size()}, {chain.data(), chain.size()})) {
      return name_check_.Verify(server, std::move(later), verdict);
    }
    *verdict = {grpc::UNAUTHENTICATED, "its certificate is revoked"};
    return true;
  }
  void Cancel(tls::TlsCustomVerificationCheckRequest*) override {}

 private:
  // gRPC passes this object among threads in ways that ThreadSanitizer cannot see. This it can.
  static std::unique_lock<std::mutex> take_turn() {
    static std::mutex mutex;
    return std::unique_lock(mutex);
  }

  const TlsContext trust_;
  tls::HostNameCertificateVerifier name_check_;
};

std::shared_ptr<grpc::ChannelCredentials> for_grpc(const Credentials& credentials) {
  tls::TlsChannelCredentialsOptions options;
  options.set_certificate_provider(std::make_shared<tls::StaticDataCertificateProvider>(
      credentials.ca,
      std::vector<tls::IdentityKeyCertPair>{{credentials.key, credentials.certificate}}));
  options.watch_root_certs();
  options.watch_identity_key_cert_pairs();
  options.set_certificate_verifier(ServerCheck::Create<ServerCheck>(credentials.context));
  return tls::TlsCredentials(options);
}

}  // namespace

Result<Credentials> Credentials::load(const TlsFiles& files, TlsContext::Use use) {
  auto read = [&] {
    return std::array{read_all(files.ca), read_all(files.certificate), read_all(files.key)};
  };
  auto pems = read();
  TlsContext checked = PF_TRY(files.load(use));
  if (pems != read()) return fail("the certificates changed while they were read; try again");
  return Credentials{checked.name(), pems[0], pems[1], pems[2], checked};
}

Result<std::shared_ptr<grpc::Channel>> dial(const Credentials& credentials,
                                            std::string_view address, uint16_t default_port,
                                            const std::string& name) {
  auto [host, port] = PF_TRY(parse_host_port(address, default_port));
  // Debian builds gRPC's locks with a deadlock detector, which puts them all behind one more lock.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  grpc::ChannelArguments arguments;
  if (!name.empty()) arguments.SetSslTargetNameOverride(name);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  // By default gRPC would wait up to two minutes before it tried a server that had been away.
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 500);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 1000);
  // This also bounds how long TCP backs off on a connection that a partition has cut.
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, 30'000);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, 5'000);
  return grpc::CreateCustomChannel(join_host_port(host, port), for_grpc(credentials), arguments);
}

}  // namespace pageferry
