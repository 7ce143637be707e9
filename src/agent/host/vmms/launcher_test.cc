#include "agent/host/vmms/launcher.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sched.h>

#include <csignal>
#include <thread>

#include "base/units.h"
#include "os/fd.h"
#include "os/scratch_dir.h"

namespace pageferry {
namespace {

using testing::HasSubstr;

const ScratchDir kRunDir;

Result<Child> launch_words(const std::vector<std::string>& command) {
  const RegionShape regions[] = {{4 * kMiB, 2 * kMiB}, {8192, 4096}};
  return Launcher(command, kRunDir / "vmm.sock").launch("db", "host-a", regions);
}

std::string failure_of(const std::string& script) {
  Child child = launch_words({"bash", "-c", script}).value();
  while (!child.failure()) std::this_thread::sleep_for(1ms);
  return child.failure()->message;
}

TEST(Launcher, ReportsHowItFailed) {
  EXPECT_THAT(launch_words({"/no/such/vmm"}).error().message, HasSubstr("/no/such/vmm"));
  EXPECT_THAT(failure_of("exit 3"), HasSubstr("status 3"));
  EXPECT_THAT(failure_of("kill -9 $$"), HasSubstr("signal 9"));
}

TEST(Launcher, ASuccessIsReapedAndIsNoFailure) {
  ScratchDir dir;
  Child child = launch_words({"sh", "-c", "printf $$ > $0", dir / "pid"}).value();
  while (dir.read("pid").empty() || ::kill(std::stoi(dir.read("pid")), 0) == 0) {
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_FALSE(child.failure());
}

TEST(Launcher, DescribesTheVm) {
  ::setenv("PAGEFERRY_VM", "stale", 1);
  EXPECT_THAT(
      failure_of("[[ $PAGEFERRY_VM/$PAGEFERRY_SOURCE/$PAGEFERRY_VMM_SOCKET/$PAGEFERRY_REGIONS == "
                 "db/host-a/" +
                 std::string(kRunDir / "vmm.sock") +
                 "/4194304:2097152,8192:4096 ]]; exit $((40 + $?))"),
      HasSubstr("status 40"));
}

TEST(Launcher, PassesEachWordOnAsItIs) {
  const std::string word = "a  b; $HOME '*' \"\n";
  ScratchDir dir;
  Child child =
      launch_words({"sh", "-c", R"(printf '%s|' "$@" >$0)", dir / "out", word, ""}).value();
  while (!child.has_succeeded() && !child.failure()) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(dir.read("out"), word + "||");
}

TEST(Launcher, PassesNothingElseOn) {
  ScratchDir dir;
  Fd leaked(::fcntl(STDERR_FILENO, F_DUPFD, 77));
  cpu_set_t cpus;
  ::sched_getaffinity(0, sizeof cpus, &cpus);
  auto before = std::signal(SIGPIPE, SIG_IGN);
  std::thread([&] {
    cpu_set_t one{};
    CPU_SET(::sched_getcpu(), &one);
    ::sched_setaffinity(0, sizeof one, &one);
    sched_param none{};
    ::sched_setscheduler(0, SCHED_BATCH, &none);
    sigset_t all;
    sigfillset(&all);
    ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
    EXPECT_THAT(failure_of(fmt::format(R"(
        [[ ! -e /proc/$$/fd/{} ]] || exit 1
        (( $(nproc) >= {} )) || exit 2
        stat=($(</proc/$$/stat))
        (( stat[5] == $$ )) || exit 3
        (( stat[40] == 0 )) || exit 4
        [[ /proc/$$/fd/0 -ef /dev/null ]] || exit 6
        kill -PIPE $$; exit 5)",
                                       leaked.get(), CPU_COUNT(&cpus))),
                HasSubstr("signal 13"));
  }).join();
  std::signal(SIGPIPE, before);
}

}  // namespace
}  // namespace pageferry
