#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "daemon/printable.h"
#include "pageferry/v1/agent.pb.h"

// Puts the agent's answers into words. Nothing here prints.
namespace pageferry::cli {

inline bool has_ended(const v1::Migration& migration) {
  return migration.outcome() != v1::OUTCOME_UNSPECIFIED;
}

// "db-1 to host-b", or "db-1 from host-a".
std::string route_of(const v1::Migration& migration);
// "precopy, pass 2", or the outcome once there is one.
std::string state_of(const v1::Migration& migration);
// It is rounded down, so 100% means done.
std::string percent_of(const v1::Migration& migration);
// "24.9 Gbit/s, 3.10 s left". These two are empty when there is nothing to tell.
std::string pace_of(const v1::Migration& migration);
std::string faults_of(const v1::Migration& migration);
std::string forecast_of(const v1::Migration& m);
std::string throttle_of(const v1::Migration& m);
std::string lending_of(const v1::Lending& lending);
// Names a domain and what its QEMU says would keep it from moving. Empty if it says nothing.
std::string hindrance_of(const v1::Vm& domain);
std::string seconds(double time);
// "1 pass", or "2 passes".
std::string passes(uint32_t count);
// One line of a summary's figures.
std::string labelled(std::string_view label, std::string_view value);

// "pageferry", "postcopy only", "QEMU's own", "cannot move" or "unknown".
std::string word_for(const v1::Vm::Verdict& verdict);
// Its reason, and what would change it, in a line. Empty if nothing stands in pageferry's way.
std::string explanation_of(std::string_view vm, const v1::Vm::Verdict& verdict);

using Row = std::vector<std::string>;
std::string align(const std::vector<Row>& rows);

// One sentence on where the VM is, and then the figures. These all end in a newline.
std::string summary(const v1::Migration& migration);
std::string table(const v1::ListMigrationsResponse& list);
std::string table(const v1::ListVmsResponse& list);
// For a VM whose fence has a local_disk.
std::string doubt_of_fence(const v1::Vm& vm);

// Proto3 JSON on one line, with the field names of agent.proto and with default values.
std::string json_line(const google::protobuf::Message& message);
std::string json_line(const nlohmann::json& object);

}  // namespace pageferry::cli
