#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>

#include "base/result.h"

namespace pageferry::nova {

using Json = nlohmann::json;

// These take an answer of any shape. What it lacks is null, or empty.
const Json& member(const Json& object, const char* key);
std::string text_in(const Json& object, const char* key);

// As a part of a path or a query.
std::string escaped(std::string_view text);

// Nova's HTTP API, under an application credential. Each call waits for its answer, and logs in at
// Keystone if it has to. It fails with kNotFound for a 404, and no error has a secret in it.
class Api {
 public:
  // The file is JSON, as docs/openstack.md makes it. It is read again for each login.
  static Result<Api> open(std::filesystem::path credential);

  Result<Json> get(const std::string& path) { return call("GET", path, nullptr); }
  Result<Json> post(const std::string& path, const Json& body) { return call("POST", path, body); }
  Result<Json> put(const std::string& path, const Json& body) { return call("PUT", path, body); }

  // As of the latest login.
  bool has_access_rules() const { return has_access_rules_; }

 private:
  explicit Api(std::filesystem::path credential) : credential_(std::move(credential)) {}

  Result<> log_in();
  Result<Json> call(const char* method, const std::string& path, const Json& body);

  std::filesystem::path credential_;
  std::string token_;
  std::string url_;
  bool has_access_rules_ = false;
};

}  // namespace pageferry::nova
