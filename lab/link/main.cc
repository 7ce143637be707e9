#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <cstdio>

#include "link/commands.h"
#include "link/packets/router.h"
#include "link/packets/tenants.h"
#include "link/packets/tun.h"
#include "link/proxy/proxy.h"
#include "os/thread.h"

namespace pageferry::link {
namespace {

// Threads inherit all of this.
void prepare_process(bool precise) {
  std::signal(SIGPIPE, SIG_IGN);
  ::prctl(PR_SET_TIMERSLACK, 1);
  // A connection takes six descriptors.
  if (rlimit files{}; ::getrlimit(RLIMIT_NOFILE, &files) == 0) {
    files.rlim_cur = files.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &files);
  }
  // Growing the table of descriptors once there are threads would stop one for milliseconds.
  Fd far(::fcntl(STDIN_FILENO, F_DUPFD, 1000));
  // Not real-time: by default the kernel stops such a thread for 50 ms of each second that it
  // spins.
  if (precise && ::setpriority(PRIO_PROCESS, 0, -20) != 0) {
    fmt::print(stderr, "pageferry-link: a high priority was refused, so expect more jitter\n");
  }
}

void print_line(std::string_view line) {
  fmt::print("{}\n", line);
  std::fflush(stdout);
}

void obey_commands(Link& link) {
  for (std::string input;;) {
    link.serve_until_readable(STDIN_FILENO);
    char buffer[4096];
    ssize_t count = ::read(STDIN_FILENO, buffer, sizeof(buffer));
    if (count <= 0) return;
    input.append(buffer, count);
    for (size_t end; (end = input.find('\n')) != input.npos; input.erase(0, end + 1)) {
      print_line(execute(link, std::string_view(input).substr(0, end)));
    }
  }
}

Result<> run_proxy(const Link::Options& options, const std::vector<std::string>& routes) {
  Proxy proxy(options);
  if (options.spin) take_core(options.threads);  // This thread keeps off the cores that spin.
  std::vector<uint16_t> ports;
  for (const std::string& text : routes) {
    Route route = PF_TRY(parse_route(text));
    ports.push_back(PF_TRY(proxy.add_route(route)));
  }
  print_line(fmt::format("{{\"ports\":[{}]}}", fmt::join(ports, ",")));
  obey_commands(proxy);
  return {};
}

// The hosts that a link of packets joins.
struct Hosts {
  std::string target;
  std::vector<std::string> clients;
  uint32_t subnet = 0;
  uint32_t tenant_flows = 0;
};

Result<> run_router(const Link::Options& options, const Router::Settings& settings,
                    const Hosts& hosts) {
  std::vector<Port> ports;
  auto plug_in = [&](Side side, bool is_tenant) -> Result<in_addr> {
    in_addr address{htonl(10 << 24 | hosts.subnet << 16 | (ports.size() + 1))};
    std::vector<Fd> queues = PF_TRY(open_tun(address, Router::count_readers(options.threads)));
    ports.push_back({std::move(queues), address.s_addr, side, is_tenant});
    return address;
  };
  PF_TRY(enter_network(hosts.target));
  in_addr target = PF_TRY(plug_in(kTarget, false));
  for (const std::string& client : hosts.clients) {
    PF_TRY(enter_network(client));
    PF_TRY(plug_in(kClient, false));
  }

  Fd listener;
  std::vector<Fd> senders(hosts.tenant_flows);
  if (hosts.tenant_flows > 0) {
    PF_TRY(enter_new_network());
    sockaddr_in sink{.sin_family = AF_INET, .sin_addr = PF_TRY(plug_in(kTarget, true))};
    listener = PF_TRY(listen_on(sink));
    sink.sin_port = htons(port_of(listener));
    PF_TRY(enter_new_network());
    PF_TRY(plug_in(kClient, true));
    for (Fd& sender : senders) sender = PF_TRY(connect_to(sink));
  }

  Router router(options, settings, std::move(ports));
  if (options.spin) take_core(options.threads);  // The tenants keep off the cores that spin.
  std::optional<Tenants> tenants;
  if (listener) tenants.emplace(std::move(listener), std::move(senders));
  print_line(fmt::format("{{\"address\":\"{}\"}}", ::inet_ntoa(target)));
  obey_commands(router);
  return {};
}

void add_packet_options(CLI::App& app, Router::Settings& settings, Hosts& hosts) {
  app.add_option("--target", hosts.target, "The destination's namespace, as /proc/PID/ns/net")
      ->required();
  app.add_option("--client", hosts.clients, "A source's namespace")->required();
  app.add_option("--subnet", hosts.subnet, "Addresses are 10.SUBNET.0.1 and up [0]")
      ->check(CLI::Range(0, 255));
  app.add_option("--urgent-port", settings.urgent_port, "The target's urgent port [7420]");
  app.add_option("--bulk-port", settings.bulk_port, "The target's bulk port [7421]");
  app.add_option("--buffer", settings.buffer, "The bytes that each queue holds [4194304]");
  app.add_option("--loss", settings.loss, "The share of packets that are lost at random [0]")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--seed", settings.seed, "For those losses [1]");
  app.add_option("--tenant-flows", hosts.tenant_flows, "Cubic flows that send flat out [0]");
  app.add_option_function<uint32_t>(
         "--priority", [&](uint32_t dscp) { settings.priority_dscp = dscp; },
         "The DSCP mark that goes first [none]")
      ->check(CLI::Range(0, 63));
}

int parse_and_run(int argc, char** argv) {
  double gbit = 25;
  double delay_us = 200;
  bool precise = false;
  uint32_t threads = std::clamp(usable_cores() / 4, 1U, 4U);
  std::vector<std::string> routes;
  Router::Settings settings;
  Hosts hosts;
  CLI::App app("Behaves like one network link. See lab/link/README.md.");
  CLI::App* packets = app.add_subcommand("packets", "Carry IP packets between network namespaces");
  add_packet_options(*packets, settings, hosts);
  packets->excludes(
      app.add_option("--route", routes, "CLASS:HOST:PORT:HOST:PORT, to listen and to forward"));
  app.add_option("--gbit", gbit, "The rate in each direction, or 0 for unshaped [25]")
      ->check(CLI::Range(0.001, 1e4) | CLI::Range(0.0, 0.0));
  app.add_option("--delay-us", delay_us, "The delay in each direction [200]")
      ->check(CLI::Range(0.0, 1e6));
  app.add_flag("--precise", precise,
               "Spin instead of sleeping, on the last cores, one for each thread");
  app.add_option(
         "--threads", threads,
         "Threads that carry traffic [a quarter of the cores, 4 at most; for packets 3 at least]")
      ->check(CLI::Range(1, 64));
  CLI11_PARSE(app, argc, argv);
  if (*packets) threads = std::max(threads, Router::kMinThreads);

  Link::Options options{.rate = gbit == 0 ? kUnshaped : Rate::gbit(gbit),
                        .delay = from_seconds(delay_us / 1e6),
                        .threads = threads,
                        .spin = precise};
  Result<> result = [&]() -> Result<> {
    if (precise && threads >= usable_cores()) {
      return fail("spin on {} of {} cores: drop --precise, or ask for fewer --threads", threads,
                  usable_cores());
    }
    prepare_process(precise);
    if (*packets) return run_router(options, settings, hosts);
    if (routes.empty()) return fail("give a --route, or ask for packets");
    return run_proxy(options, routes);
  }();
  if (!result) fmt::print(stderr, "pageferry-link: {}\n", result.error().message);
  return result ? 0 : 1;
}

}  // namespace
}  // namespace pageferry::link

int main(int argc, char** argv) { return pageferry::link::parse_and_run(argc, argv); }
