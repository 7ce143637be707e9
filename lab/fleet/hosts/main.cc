// pageferry-hosts PLAN.json runs the simulated hosts of one cell until it is killed.

#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <list>
#include <nlohmann/json.hpp>

#include "daemon/log.h"
#include "fleet/hosts/host.h"
#include "net/certs.h"
#include "os/wait.h"

namespace pageferry::hosts {
namespace {

constexpr Duration kTick = 10ms;

Result<Credentials> enrol(const std::filesystem::path& pki, const std::string& name) {
  PF_TRY(make_host_certificate(pki, name));
  return Credentials::load({pki / "ca.crt", pki / (name + ".crt"), pki / (name + ".key")});
}

Result<> run(const nlohmann::json& plan) {
  World world{.cell = plan.at("cell"),
              .planners = plan.at("planners"),
              .pki = plan.at("pki").get<std::string>(),
              .speedup = plan.at("speedup"),
              .record = std::fopen(plan.at("record").get<std::string>().c_str(), "w")};
  if (world.record == nullptr) return fail_errno("creating the record");
  std::list<Host> hosts;
  for (const nlohmann::json& host : plan.at("hosts")) {
    hosts.emplace_back(world, host, PF_TRY(enrol(world.pki, host.at("name"))));
  }
  for (Instant last = now();; std::this_thread::sleep_until(last + kTick)) {
    Instant before = std::exchange(last, now());
    world.links.advance(last - before);
    for (Host& host : hosts) host.step(last);
    std::fflush(world.record);
  }
}

}  // namespace
}  // namespace pageferry::hosts

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  std::signal(SIGPIPE, SIG_IGN);
  rlimit descriptors{};
  ::getrlimit(RLIMIT_NOFILE, &descriptors);
  descriptors.rlim_cur = descriptors.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &descriptors);
  pageferry::log::set_level("warn");
  pageferry::Result<> result = pageferry::hosts::run(nlohmann::json::parse(std::ifstream(argv[1])));
  fmt::print(stderr, "pageferry-hosts: {}\n", result.error().message);
  return 1;
}
