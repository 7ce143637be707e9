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
#include "link/link.h"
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

Result<> run(const Link::Options& options, const std::vector<std::string>& routes) {
  if (options.spin && options.threads >= usable_cores()) {
    return fail("spin on {} of {} cores: drop --precise, or ask for fewer --threads",
                options.threads, usable_cores());
  }
  prepare_process(options.spin);
  Link link(options);
  std::vector<uint16_t> ports;
  for (const std::string& text : routes) {
    Route route = PF_TRY(parse_route(text));
    ports.push_back(PF_TRY(link.add_route(route)));
  }
  print_line(fmt::format("{{\"ports\":[{}]}}", fmt::join(ports, ",")));

  for (std::string input;;) {
    link.accept_until_readable(STDIN_FILENO);
    char buffer[4096];
    ssize_t count = ::read(STDIN_FILENO, buffer, sizeof(buffer));
    if (count <= 0) return {};
    input.append(buffer, count);
    for (size_t end; (end = input.find('\n')) != input.npos; input.erase(0, end + 1)) {
      print_line(execute(link, std::string_view(input).substr(0, end)));
    }
  }
}

int parse_and_run(int argc, char** argv) {
  double gbit = 25;
  double delay_us = 200;
  bool precise = false;
  uint32_t threads = std::clamp(usable_cores() / 4, 1U, 4U);
  std::vector<std::string> routes;
  CLI::App app("A TCP forwarder that behaves like one network link. See lab/link/README.md.");
  app.add_option("--route", routes, "CLASS:HOST:PORT:HOST:PORT, to listen and to forward")
      ->required();
  app.add_option("--gbit", gbit, "The rate in each direction, or 0 for unshaped [25]")
      ->check(CLI::Range(0.001, 1e4) | CLI::Range(0.0, 0.0));
  app.add_option("--delay-us", delay_us, "The delay in each direction [200]")
      ->check(CLI::Range(0.0, 1e6));
  app.add_flag("--precise", precise,
               "Spin instead of sleeping, on the last cores, one for each thread");
  app.add_option("--threads", threads,
                 "Threads that carry traffic [a quarter of the cores, 4 at most]")
      ->check(CLI::Range(1, 64));
  CLI11_PARSE(app, argc, argv);

  Result<> result = run({.rate = gbit == 0 ? kUnshaped : Rate::gbit(gbit),
                         .delay = from_seconds(delay_us / 1e6),
                         .threads = threads,
                         .spin = precise},
                        routes);
  if (!result) fmt::print(stderr, "pageferry-link: {}\n", result.error().message);
  return result ? 0 : 1;
}

}  // namespace
}  // namespace pageferry::link

int main(int argc, char** argv) { return pageferry::link::parse_and_run(argc, argv); }
