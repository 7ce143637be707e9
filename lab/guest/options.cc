#include "guest/options.h"

#include <CLI/CLI.hpp>

#include "guest/names.h"

namespace pageferry::guest {
namespace {

// The options that need more parsing than CLI11 does.
struct Texts {
  std::string vm = "{}";
  std::string regions;
  std::string backing = "hugetlb";
  std::string state_bytes = "0";
  std::vector<std::string> tripwires;
  uint64_t seed = 1;
};

void declare(CLI::App& app, Options& options, Texts& texts) {
  app.add_option("--vm", texts.vm, "The VM's object of a scenario file");
  app.add_option("--name", options.name, "The VM's name")->envname("PAGEFERRY_VM")->required();
  app.add_option("--socket", options.socket, "The agent's socket for VMMs");
  app.add_option("--disk", options.disk, "A file that stands for its disk, for the fence")
      ->envname("PAGEFERRY_GUEST_DISK");
  app.add_option("--describe", options.description, "Describe the machine with this text");
  app.add_option("--seed", texts.seed, "Seeds all data and all draws");
  app.add_option("--truth", options.truth_path, "A file on tmpfs that the VM's guests share");
  app.add_flag("--incoming", options.memory.incoming, "Wait for the VM rather than boot it");
  app.add_option("--backing", texts.backing, "hugetlb, or shmem for 4 KiB pages throughout");
  app.add_option("--memory-dir", options.memory.directory, "A hugetlbfs or tmpfs, not memfds");
  app.add_option("--regions", texts.regions, "BYTES:PAGE,...")->envname("PAGEFERRY_REGIONS");
  app.add_flag("--untracked-writes", options.memory.untracked_writes,
               "Write through a second mapping");
  app.add_option("--control", options.control_path, "A unix socket to use for stdin and stdout");
  app.add_option("--on", texts.tripwires, "POINT=ACTION, such as load=fail or paused=hold");
  app.add_option("--load-touches", options.load_touches, "How many places load reads");
  app.add_option("--state-bytes", texts.state_bytes, "Pad the saved state to this size");
  app.add_option("--ticket", options.ticket, "Have a manager, which gives orders by `steer`");
  app.add_flag("--ignore-throttle", options.ignores_throttle, "Accept limits, and keep to none");
}

}  // namespace

Result<Options> parse_options(int argc, char** argv) {
  Options options;
  Texts texts;
  CLI::App app("A stand-in VM that checks every read and times its own faults.");
  declare(app, options, texts);
  try {
    app.parse(argc, argv);
  } catch (const CLI::Success& help) {
    std::exit(app.exit(help));
  } catch (const CLI::ParseError& error) {
    return fail(Error::Kind::kInvalid, "{}; see --help", error.what());
  }

  options.workload = PF_TRY(parse_workload(texts.vm, texts.regions, texts.seed));
  options.memory.ballast_bytes = options.workload.ballast_bytes;
  options.memory.backing = PF_TRY(parse_name<Backing>(texts.backing, kBackingNames));
  options.state_bytes = PF_TRY(parse_bytes(texts.state_bytes));
  for (const std::string& text : texts.tripwires) {
    size_t equals = text.find('=');
    options.tripwires.emplace_back(text.substr(0, equals), text.substr(equals + 1));
  }
  if (std::getenv("PAGEFERRY_REGIONS") != nullptr) {
    options.memory.incoming = true;
    options.outlives_input = options.control_path.empty();
  }
  return options;
}

}  // namespace pageferry::guest
