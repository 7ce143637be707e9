#include "os/unix_listener.h"

#include <gmock/gmock.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>

#include "os/scratch_dir.h"

namespace pageferry {
namespace {

// Leaves a connection waiting that a process of `user` has made.
void call_as(uid_t user, const std::filesystem::path& path, bool gets_through = true) {
  sockaddr_un address{.sun_family = AF_UNIX};
  std::ranges::copy(path.native(), address.sun_path);
  pid_t child = ::fork();
  if (child == 0) {
    ::_exit(::setuid(user) | ::connect(::socket(AF_UNIX, SOCK_STREAM, 0),
                                       reinterpret_cast<sockaddr*>(&address), sizeof address));
  }
  int status = -1;
  ::waitpid(child, &status, 0);
  ASSERT_EQ(status == 0, gets_through);
}

TEST(UnixListener, HasOneOwnerAtATime) {
  ScratchDir dir;
  auto path = dir / "new/a.sock";
  {
    auto first = UnixListener::open(path, SOCK_STREAM, {}).value();
    EXPECT_THAT(UnixListener::open(path, SOCK_STREAM, {}).error().message,
                testing::HasSubstr("another agent"));
    EXPECT_FALSE(first.accept().value());
    call_as(::geteuid(), path);
    EXPECT_TRUE(first.accept().value());
  }
  EXPECT_TRUE(UnixListener::open(path, SOCK_STREAM, {}));
}

TEST(UnixListener, ReplacesNothingButASocket) {
  ScratchDir dir;
  EXPECT_FALSE(UnixListener::open(dir.write("file", "precious"), SOCK_STREAM, {}));
  EXPECT_EQ(dir.read("file"), "precious");
}

TEST(UnixListener, AdmitsOnlyListedUsers) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can call as other users";
  ScratchDir dir;
  std::filesystem::permissions(dir.path(), std::filesystem::perms::all);
  auto listener = UnixListener::open(dir / "a.sock", SOCK_STREAM, {1234}).value();
  call_as(1234, dir / "a.sock");
  EXPECT_TRUE(listener.accept().value());
  call_as(1235, dir / "a.sock", /*gets_through=*/false);

  // As on a file system without ACLs.
  ::removexattr((dir / "a.sock").c_str(), "system.posix_acl_access");
  std::filesystem::permissions(dir / "a.sock", std::filesystem::perms::all);
  call_as(1235, dir / "a.sock");
  Result<Fd> stranger = listener.accept();
  ASSERT_FALSE(stranger);
  EXPECT_EQ(stranger.error().kind, Error::Kind::kRefused);
}

}  // namespace
}  // namespace pageferry
