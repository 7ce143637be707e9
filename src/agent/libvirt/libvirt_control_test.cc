#include "agent/libvirt/libvirt_control.h"

#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <thread>

#include "agent/api/fake_control.h"
#include "os/scratch_dir.h"
#include "os/wall_clock.h"

namespace pageferry {
namespace {

using namespace std::string_view_literals;
using testing::HasSubstr;

TEST(Domains, TellsTheirMemoryFromTheCommandLine) {
  ScratchDir dir;
  dir.write("run/driver.pid", "1");
  for (const char* name : {"huge", "my desktop", "unseen"})
    dir.write(fmt::format("run/{}.xml", name), "");
  dir.write("run/huge.pid", "7");
  dir.write("proc/7/cmdline",
            "qemu\0-m\0size=4096k\0-object\0{\"qom-type\":\"secret\"}\0-object\0"
            R"({"qom-type":"memory-backend-memfd","hugetlbsize":2097152,"size":4194304})"sv);
  dir.write("run/my desktop.pid", "8");
  dir.write("proc/8/cmdline",
            "qemu\0-m\0"
            "16\0-object\0not json\0-uuid\0ab5c1b7e-41d2-4f0e-9f6b-2a1c3d4e5f60\0"sv);
  dir.write("proc/8/status", "RssAnon:\t 4096 kB\nRssFile:\t 999 kB\nRssShmem:\t 2048 kB\n");

  Domains domains(dir / "run", dir / "proc");
  std::vector<v1::Vm> all = *domains.list();
  ASSERT_EQ(all.size(), 3U);
  EXPECT_EQ(all[0].regions(0).ShortDebugString(), "bytes: 4194304 page_bytes: 2097152");
  EXPECT_EQ(all[1].name(), "ab5c1b7e-41d2-4f0e-9f6b-2a1c3d4e5f60");
  EXPECT_EQ(all[1].regions(0).ShortDebugString(), "bytes: 16777216 page_bytes: 4096");
  EXPECT_EQ(all[1].unallocated_bytes(), 10 * kMiB);
  EXPECT_TRUE(all[2].regions().empty());
  EXPECT_TRUE(domains.check_all_among(all));
  EXPECT_FALSE(domains.check_all_among(std::span(all).first(2)));
}

TEST(Domains, AreRecalledWhileTheirFolderCannotBeRead) {
  ScratchDir dir;
  std::filesystem::create_directory(dir / "run");
  dir.write("run/db.xml", "");
  Domains domains(dir / "run", dir / "proc");
  ASSERT_EQ(domains.list_or_recall().size(), 1);
  std::filesystem::rename(dir / "run", dir / "aside");
  dir.write("run", "");
  EXPECT_FALSE(domains.list());
  EXPECT_EQ(domains.list_or_recall().size(), 1);
  std::filesystem::remove(dir / "run");
  EXPECT_TRUE(domains.list_or_recall().empty());
}

TEST(Domains, AQemuThatProcDoesNotShowHasNotExited) {
  ScratchDir dir;
  const Domains domains(dir / "run", dir / "proc");
  v1::Vm domain;
  EXPECT_FALSE(domains.has_exited(domain));
  domain.set_pid(::getpid());
  EXPECT_FALSE(domains.has_exited(domain));
  domain.set_pid(1 << 23);  // Above any that Linux gives.
  EXPECT_TRUE(domains.has_exited(domain));
}

TEST(Domains, OnlyAMissingFolderMeansNone) {
  ScratchDir dir;
  EXPECT_TRUE(Domains(dir / "missing").check_all_among({}));
  EXPECT_FALSE(Domains(dir.write("a file", "")).check_all_among({}));
}

// Says of any domain that it has no job, and is in that state for that reason: by default, running.
class IdleLibvirtd {
 public:
  explicit IdleLibvirtd(const std::filesystem::path& socket, uint32_t state = 1,
                        uint32_t reason = 1)
      : listener_(*UnixListener::open(socket, SOCK_STREAM, {})), state_(state), reason_(reason) {}

 private:
  void serve(const std::stop_token& stop) const {
    constexpr uint32_t kGetState = 212;
    for (std::vector<Fd> callers; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) {
      if (Fd caller = listener_.accept().value_or(Fd())) callers.push_back(std::move(caller));
      std::erase_if(callers, [this](const Fd& caller) {
        std::array<uint32_t, 64> words{};
        ssize_t bytes = ::recv(caller.get(), words.data(), sizeof words, MSG_DONTWAIT);
        if (bytes <= 0) return bytes == 0;
        words[0] = htonl(9 * sizeof(uint32_t));  // The call's own header, and two words.
        words[7] = htonl(ntohl(words[3]) == kGetState ? state_ : 0);
        words[8] = htonl(ntohl(words[3]) == kGetState ? reason_ : 0);
        return ::send(caller.get(), words.data(), ntohl(words[0]), MSG_NOSIGNAL) < 0;
      });
    }
  }

  const UnixListener listener_;
  const uint32_t state_;
  const uint32_t reason_;
  std::jthread thread_{std::bind_front(&IdleLibvirtd::serve, this)};
};

// Its domain "web" has a process that looks like a QEMU for as long as the test runs.
class OrderedMoves : public testing::Test {
 protected:
  OrderedMoves() {
    dir_.write("qemu/web.xml", "");
    std::string fake = "echo $$ >" + (dir_ / "qemu/web.pid").native() + "; echo; read _";
    qemu_ = ::popen(fmt::format("exec sh -c '{}' -m 16 >{}", fake, (dir_ / "up").native()).c_str(),
                    "w");
    while (dir_.read("up").empty()) std::this_thread::sleep_for(1ms);
    request_.set_vm("web");
    request_.set_destination("10.0.0.2:7420");
    request_.set_destination_name("host-b");
  }
  ~OrderedMoves() override { ::pclose(qemu_); }

  LibvirtControl& run(const std::string& script) {
    return control_.emplace(
        agent_, Config::Libvirt{dir_ / "qemu", {"sh", "-c", "cd $0; " + script, dir_ / "qemu"}},
        dir_ / "orders", dir_ / "libvirt.attempts");
  }

  v1::Migration ending_of(const std::string& id) {
    for (;; std::this_thread::sleep_for(1ms)) {
      v1::Migration status = *control_->status(id);
      if (status.outcome() != v1::OUTCOME_UNSPECIFIED) return status;
    }
  }

  v1::Migration ending(const std::string& script) {
    return ending_of(run(script).migrate(request_)->id());
  }

  ScratchDir dir_;
  std::optional<IdleLibvirtd> libvirtd_{dir_ / "libvirt-sock-ro"};
  FILE* qemu_;
  FakeControl agent_;
  v1::MigrateRequest request_;
  std::optional<LibvirtControl> control_;
};

TEST_F(OrderedMoves, NeverReachTheAgent) {
  LibvirtControl control(agent_, {dir_ / "qemu"}, dir_ / "orders", dir_ / "libvirt.attempts");
  EXPECT_THAT(control.migrate(request_).error().message, HasSubstr("libvirt.migrate_command"));
  EXPECT_THAT(control.vms().back().obstacle(), HasSubstr("libvirt.migrate_command"));
  request_.set_verify(true);
  EXPECT_THAT(run("rm web.xml").migrate(request_).error().message, HasSubstr("options belong"));
  EXPECT_TRUE(agent_.calls().empty());
}

TEST_F(OrderedMoves, TakeOnlyAHostAsTheirDestination) {
  request_.set_destination_name("b/system?command=rm");
  EXPECT_EQ(run("rm web.xml").migrate(request_).error().kind, Error::Kind::kInvalid);
}

TEST_F(OrderedMoves, AreJudgedByWhereTheDomainIs) {
  v1::Migration failed = ending("echo no room on $PAGEFERRY_DESTINATION >&2; exit 3");
  EXPECT_EQ(failed.outcome(), v1::OUTCOME_FAILED);
  EXPECT_THAT(failed.reason(), HasSubstr("status 3: no room on host-b"));
  EXPECT_THAT(ending("printf 'the cause, %600s' 'and advice' >&2; exit 1").reason(),
              HasSubstr("the cause"));
  EXPECT_EQ(ending("true").outcome(), v1::OUTCOME_FAILED);
  EXPECT_EQ(ending("rm $PAGEFERRY_VM.xml").outcome(), v1::OUTCOME_COMPLETED);
  dir_.write("qemu/web.xml", "");
  EXPECT_EQ(ending("rm web.xml; false").outcome(), v1::OUTCOME_UNKNOWN);
}

TEST_F(OrderedMoves, AreRefusedForADomainThatIsStillStarting) {
  constexpr uint32_t kPaused = 3, kForStartingUp = 11;
  libvirtd_.emplace(dir_ / "libvirt-sock-ro", kPaused, kForStartingUp);
  Result<v1::Migration> order = run("rm web.xml; false").migrate(request_);
  ASSERT_FALSE(order);
  EXPECT_THAT(order.error().message, HasSubstr("is being started"));
}

TEST_F(OrderedMoves, AreRefusedForADomainThatGoesWhileLibvirtdIsAsked) {
  libvirtd_.reset();
  const UnixListener silent = *UnixListener::open(dir_ / "libvirt-sock-ro", SOCK_STREAM, {});
  std::jthread ending([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) {
      if (Fd caller = silent.accept().value_or(Fd()))
        std::filesystem::remove(dir_ / "qemu/web.xml");
    }
  });
  EXPECT_FALSE(run("false").migrate(request_));
}

TEST_F(OrderedMoves, AreNotSaidToFailIfLibvirtdCannotBeAsked) {
  libvirtd_.reset();
  std::filesystem::remove(dir_ / "libvirt-sock-ro");
  dir_.write("qemu/driver.pid", "1");  // So it is not off.
  EXPECT_EQ(ending("false").outcome(), v1::OUTCOME_UNKNOWN);
}

TEST_F(OrderedMoves, ShowTheMigrationThatTheyLedToAndEndWithTheCommand) {
  LibvirtControl& control = run("until [ -e go ]; do sleep 0.01; done; rm web.xml");
  v1::Migration order = *control.migrate(request_);
  EXPECT_EQ(control.migrate(request_).error().kind, Error::Kind::kRefused);

  v1::Migration ours = FakeControl::at(1, v1::OUTCOME_COMPLETED);
  ours.set_vm("web");
  ours.set_role(v1::ROLE_SOURCE);
  ours.set_started_unix_ms(order.started_unix_ms());
  agent_.script({ours});
  EXPECT_EQ(control.migrations().size(), 1U);
  EXPECT_EQ(control.status(order.id())->id(), ours.id());
  EXPECT_EQ(control.status("web")->waiting_for(), "libvirt");
  dir_.write("qemu/go", "");
  EXPECT_EQ(ending_of(order.id()).DebugString(), ours.DebugString());
}

TEST_F(OrderedMoves, AreFollowedByTheNextAgent) {
  std::string id = run("until [ -e go ]; do sleep 0.01; done").migrate(request_)->id();
  LibvirtControl& next = run("true");
  EXPECT_EQ(next.status("web")->waiting_for(), "libvirt");
  EXPECT_EQ(next.migrate(request_).error().kind, Error::Kind::kRefused);
  dir_.write("qemu/go", "");
  EXPECT_EQ(ending_of(id).outcome(), v1::OUTCOME_FAILED);
}

TEST_F(OrderedMoves, ThatQemuHasCarriedAreRememberedByTheNextAgents) {
  v1::Migration ended = ending("rm web.xml");
  for (int restart = 0; restart < 2; ++restart) {
    Result<v1::Migration> remembered = run("true").status(ended.id());
    ASSERT_TRUE(remembered);
    EXPECT_EQ(remembered->DebugString(), ended.DebugString());
  }
}

TEST_F(OrderedMoves, ThatEndedAsUnknownStaySoThoughTheDomainIsBack) {
  v1::Migration ended = ending("rm web.xml; echo no route >&2; false");
  ASSERT_EQ(ended.outcome(), v1::OUTCOME_UNKNOWN);
  dir_.write("qemu/web.xml", "");
  for (int restart = 0; restart < 2; ++restart) {
    Result<v1::Migration> remembered = run("true").status(ended.id());
    ASSERT_TRUE(remembered);
    EXPECT_EQ(remembered->DebugString(), ended.DebugString());
  }
  dir_.write(fmt::format("orders/{}.doubt", ended.id()), "");  // As a full file system leaves it.
  EXPECT_EQ(run("true").status(ended.id())->outcome(), v1::OUTCOME_UNKNOWN);
}

TEST_F(OrderedMoves, AreCalledEarlierOnlyOnceAnotherQemuHasTheDomain) {
  v1::Migration moved = FakeControl::at(1, v1::OUTCOME_COMPLETED);
  moved.set_vm("web");
  moved.set_role(v1::ROLE_SOURCE);
  moved.set_managed(true);
  moved.set_started_unix_ms(unix_ms());
  agent_.script({moved});
  EXPECT_EQ(run("true").status("web")->since(), "");
  last_write_time(dir_ / "qemu/web.pid", std::filesystem::file_time_type::clock::now() + 1s);
  EXPECT_THAT(control_->status("web")->since(), HasSubstr("it has started here"));
}

TEST_F(OrderedMoves, DoNotWaitForAQemuThatLibvirtHasEnded) {
  v1::Migration from_disk = FakeControl::at(1);
  from_disk.set_vm("web");
  from_disk.set_managed(true);
  from_disk.clear_phase();
  agent_.script({from_disk});
  LibvirtControl& control = run("true");
  EXPECT_EQ(control.status("web")->outcome(), v1::OUTCOME_UNSPECIFIED);
  std::filesystem::remove(dir_ / "qemu/web.xml");
  EXPECT_EQ(control.status("web")->outcome(), v1::OUTCOME_UNKNOWN);
}

}  // namespace
}  // namespace pageferry
