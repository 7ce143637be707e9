#pragma once

#include <filesystem>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>

#include "base/result.h"
#include "base/synchronized.h"
#include "base/units.h"

namespace pageferry::fleet::nova {

using Json = nlohmann::json;

// These take an answer of any shape. What it lacks is null, or empty.
const Json& member(const Json& object, const char* key);
std::string text_in(const Json& object, const char* key);

// As a part of a path or a query.
std::string escaped(std::string_view text);

// Nova's HTTP API, under an application credential. Any thread may use it. Each call waits for its
// answer, and logs in at Keystone if it has to. It fails with kNotFound for Nova's 404, and with
// kRefused for its 400 or 409. No error has a secret in it.
//
// A call is sent a second time only after a 401, which Nova gives before it has done anything.
class Api {
 public:
  // The file is JSON, as docs/openstack.md makes it. It is read again for each login.
  static Result<std::unique_ptr<Api>> open(std::filesystem::path credential);

  Result<Json> get(const std::string& path) { return call("GET", path, nullptr); }
  Result<Json> post(const std::string& path, const Json& body) { return call("POST", path, body); }
  Result<Json> put(const std::string& path, const Json& body) { return call("PUT", path, body); }

  // Nova goes on to call other services with the token of whoever has asked for a move, and leaves
  // the instance in ERROR if one refuses. So this posts with a token that is at most a minute old,
  // and fails instead if that token has access rules.
  Result<Json> post_move(const std::string& path, const Json& body);

 private:
  struct Login {
    std::string token;
    std::string url;  // Nova's.
    bool has_access_rules = false;
    Instant at;
  };

  explicit Api(std::filesystem::path credential) : credential_(std::move(credential)) {}

  Result<Login> log_in();
  Result<Json> call(const char* method, const std::string& path, const Json& body,
                    bool starts_move = false);

  const std::filesystem::path credential_;
  Synchronized<Login> login_;
};

}  // namespace pageferry::fleet::nova
