#include <unistd.h>

#include <csignal>
#include <thread>

#include "guest/options.h"
#include "guest/vmm.h"

namespace pageferry::guest {
namespace {

// A command may wait for memory that never comes, and so never see the end of the input. This
// keeps such a guest from outliving its test.
class OrphanGuard {
 public:
  explicit OrphanGuard(int input_fd) : thread_([=, this] { watch(input_fd); }) {}
  ~OrphanGuard() { dismissed_.ring(); }

 private:
  static constexpr Duration kGrace = 5s;

  void watch(int input_fd) const {
    pollfd fds[] = {{dismissed_.fd(), POLLIN}, {input_fd, POLLRDHUP}};
    while (!fds[0].revents && !fds[1].revents) wait_for(fds);
    for (Instant deadline = now() + kGrace; !fds[0].revents; wait_for({fds, 1}, deadline)) {
      if (now() >= deadline) _exit(0);
    }
  }

  EventFd dismissed_;
  std::jthread thread_;
};

Result<> run(int argc, char** argv) {
  Options options = PF_TRY(parse_options(argc, argv));
  Console console(PF_TRY(Console::open(options.control_path)));
  OrphanGuard guard(options.outlives_input ? -1 : console.input_fd());
  Memory memory = PF_TRY(Memory::create(options.workload.regions, options.memory));
  Truth truth = PF_TRY(Truth::open(options.truth_path, options.workload));
  Vmm vmm(options, std::move(memory), std::move(truth), console);
  PF_TRY(vmm.start());
  vmm.serve();
  if (vmm.arriving()) _exit(0);
  return {};
}

}  // namespace
}  // namespace pageferry::guest

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  pageferry::Result<> result = pageferry::guest::run(argc, argv);
  if (!result) fmt::print(stderr, "pageferry-guest: {}\n", result.error().message);
  return result ? 0 : 1;
}
