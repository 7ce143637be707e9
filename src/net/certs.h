#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

// Makes P-256 keys and certificates, as PEM files. Only their owner can read the keys. No file is
// ever overwritten: one that exists is a kRefused error.
namespace pageferry {

// Writes dir/ca.crt and dir/ca.key, making `dir` if it is missing. The CA lasts for ten years.
Result<> make_ca(const std::filesystem::path& dir);

// Writes dir/NAME.crt and dir/NAME.key, signed by the CA in `dir`. Peers know the host as `name`,
// and may also connect to it by any of `extra_names`. Each is a DNS name or an IP address.
Result<> make_host_certificate(const std::filesystem::path& dir, const std::string& name,
                               const std::vector<std::string>& extra_names = {},
                               std::chrono::days lifetime = std::chrono::days(730));

// An operator, and the planners of a cell, are known by names that no host can be given.
std::string operator_name(std::string_view name);
std::string planner_name(std::string_view cell);
bool is_operator_name(std::string_view name);
bool is_host_name(std::string_view name);

// These write dir/NAME.operator.crt and dir/CELL.planner.crt, each with its key. All planners of a
// cell share one certificate. FleetLock clients may reach them by any of `extra_names`.
Result<> make_operator_certificate(const std::filesystem::path& dir, const std::string& name);
Result<> make_planner_certificate(const std::filesystem::path& dir, const std::string& cell,
                                  const std::vector<std::string>& extra_names = {});

// Adds dir/STEM.crt to the CA's list of revoked certificates, dir/ca.crl. That file alone is
// replaced, in one step.
Result<> revoke_certificate(const std::filesystem::path& dir, const std::string& stem);

}  // namespace pageferry
