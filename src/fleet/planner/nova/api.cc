#include "fleet/planner/nova/api.h"

#include <httplib.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "daemon/printable.h"
#include "net/endpoint.h"
#include "os/fd.h"
#include "os/wait.h"

namespace pageferry::fleet::nova {
namespace {

using enum Error::Kind;

constexpr auto kPatience = 30s;
constexpr Duration kFreshToken = 1min;
// From Ussuri on. It is the first that says why an action has failed.
constexpr const char* kMicroversion = "2.84";
constexpr size_t kMostReasonBytes = 300;

std::string without_end(std::string text, std::string_view end) {
  if (text.ends_with(end)) text.resize(text.size() - end.size());
  return text;
}

bool is_url(std::string_view text) {
  return text.starts_with("https://") || text.starts_with("http://");
}

Result<Json> read_credential(const std::filesystem::path& file) {
  std::ifstream in(file);
  if (!in) return fail_errno("reading Nova's credential {}", file.native());
  std::string text;
  std::getline(in, text, '\0');
  Json credential = Json::parse(text, nullptr, false);
  if (is_url(text_in(credential, "auth_url")) && !text_in(credential, "id").empty() &&
      !text_in(credential, "secret").empty()) {
    return credential;
  }
  return fail(kInvalid, "{} must be JSON with auth_url, id and secret, and the first a URL",
              file.native());
}

Result<httplib::Response> send(const char* method, const std::string& url, const Json& body,
                               httplib::Headers headers = {}) try {
  const size_t begin = url.find("//") + 2;
  const size_t slash = url.find('/', begin);
  const std::string server = url.substr(0, slash);
  // httplib's own parser takes no IPv6 address that has a letter.
  const bool is_secure = url.starts_with("https://");
  const HostPort peer = PF_TRY(parse_host_port(server.substr(begin), is_secure ? 443 : 80));
  const std::unique_ptr<httplib::ClientImpl> client =
      is_secure ? std::make_unique<httplib::SSLClient>(peer.host, peer.port)
                : std::make_unique<httplib::ClientImpl>(peer.host, peer.port);
  client->set_url_encode(false);
  client->set_connection_timeout(kPatience);
  client->set_read_timeout(kPatience);
  httplib::Request request;
  request.method = method;
  request.path = url.substr(slash);
  request.headers = std::move(headers);
  request.set_header("Host", server.substr(begin));
  request.set_header("Accept", "application/json");
  request.set_header("Content-Type", "application/json");
  if (!body.is_null()) request.body = body.dump();
  httplib::Result answer = client->send(request);
  if (!answer) return fail("calling {} failed: {}", server, httplib::to_string(answer.error()));
  return *answer;
} catch (const std::logic_error&) {
  return fail("{} is no URL", url);
}

// Both services wrap it, as in {"badRequest": {"message": ...}}.
std::string refusal_in(const httplib::Response& answer) {
  std::string message;
  for (const Json& inner : Json::parse(answer.body, nullptr, false))
    message += text_in(inner, "message");
  std::ranges::replace(message, '\n', ' ');
  if (message.empty()) message = answer.reason;
  return fmt::format("{} {}", answer.status, printable(message.substr(0, kMostReasonBytes)));
}

// A proxy's 404 must not pass for an instance that has been deleted.
Error::Kind kind_of(const httplib::Response& answer) {
  if (answer.status == 404 && answer.body.contains("itemNotFound")) return kNotFound;
  return answer.status == 400 || answer.status == 409 ? kRefused : kFailed;
}

std::set<std::string> urls_of_nova(const Json& catalog, const Json& credential) {
  std::string region = text_in(credential, "region");
  std::string interface = text_in(credential, "interface");
  std::set<std::string> urls;
  for (const Json& service : catalog) {
    if (text_in(service, "type") != "compute") continue;
    for (const Json& endpoint : member(service, "endpoints")) {
      if (text_in(endpoint, "interface") == (interface.empty() ? "internal" : interface) &&
          (region.empty() || text_in(endpoint, "region") == region)) {
        urls.insert(without_end(text_in(endpoint, "url"), "/"));
      }
    }
  }
  return urls;
}

}  // namespace

const Json& member(const Json& object, const char* key) {
  static const Json kNull;
  auto found = object.find(key);
  return found == object.end() ? kNull : *found;
}

std::string text_in(const Json& object, const char* key) {
  const Json& value = member(object, key);
  return value.is_string() ? value.get<std::string>() : "";
}

std::string escaped(std::string_view text) {
  return httplib::detail::encode_query_param(std::string(text));
}

Result<std::unique_ptr<Api>> Api::open(std::filesystem::path credential) {
  if (Result<Json> read = read_credential(credential); !read)
    return fail(kInvalid, "{}", read.error().message);
  return std::unique_ptr<Api>(new Api(std::move(credential)));
}

Result<Api::Login> Api::log_in() {
  const Json credential = PF_TRY(read_credential(credential_));
  std::string keystone = without_end(without_end(text_in(credential, "auth_url"), "/"), "/v3");
  Json identity = {
      {"methods", Json::array({"application_credential"})},
      {"application_credential", {{"id", credential["id"]}, {"secret", credential["secret"]}}}};
  httplib::Response answer =
      PF_TRY(send("POST", keystone + "/v3/auth/tokens", {{"auth", {{"identity", identity}}}}));
  if (answer.status / 100 != 2) return fail("Keystone answered {}", refusal_in(answer));

  const Json body = Json::parse(answer.body, nullptr, false);
  const Json& token = member(body, "token");
  std::set<std::string> urls = urls_of_nova(member(token, "catalog"), credential);
  if (urls.size() != 1 || !is_url(*urls.begin())) {
    return fail(
        "Keystone's catalog does not have exactly one such Nova. Set region or interface in {}",
        credential_.native());
  }
  const Json& rules = member(member(token, "application_credential"), "access_rules");
  Login login{answer.get_header_value("X-Subject-Token"), *urls.begin(), !rules.empty(), now()};
  login_.store(login);
  return login;
}

Result<Json> Api::post_move(const std::string& path, const Json& body) {
  if (now() > login_.load().at + kFreshToken) PF_TRY(log_in());
  return call("POST", path, body, true);
}

Result<Json> Api::call(const char* method, const std::string& path, const Json& body,
                       bool starts_move) {
  auto send_with = [&](const Login& login) -> Result<httplib::Response> {
    if (starts_move && login.has_access_rules)
      return fail("nova.credential has access rules, and Nova would leave the instance in ERROR");
    Result<httplib::Response> answer =
        send(method, login.url + path, body,
             {{"X-Auth-Token", login.token}, {"X-OpenStack-Nova-API-Version", kMicroversion}});
    if (!answer) login_.store({});  // The catalog may have changed.
    return answer;
  };
  const Login known = login_.load();
  httplib::Response answer;
  if (!known.token.empty()) answer = PF_TRY(send_with(known));
  if (known.token.empty() || answer.status == 401) {
    const Login fresh = PF_TRY(log_in());
    answer = PF_TRY(send_with(fresh));
  }
  if (answer.status / 100 != 2)
    return fail(kind_of(answer), "Nova answered {}", refusal_in(answer));
  Json parsed = answer.body.empty() ? Json() : Json::parse(answer.body, nullptr, false);
  if (parsed.is_discarded()) return fail("Nova's answer to {} is not JSON", path);
  return parsed;
}

}  // namespace pageferry::fleet::nova
