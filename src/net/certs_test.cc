#include "net/certs.h"

#include "net/testing.h"

namespace pageferry::test {
namespace {

using enum Error::Kind;
namespace fs = std::filesystem;

TEST(Certs, HoldDnsNamesAndAddresses) {
  Authority ca;
  for (std::string name : {"alpha.example", "10.0.0.1", "fd00::1"}) {
    EXPECT_EQ(ca.host(name, {"other"}).name(), name);
  }
  std::string long_name = std::string(60, 'a') + "." + std::string(60, 'b');
  EXPECT_EQ(ca.host(long_name).name(), long_name);
}

TEST(Certs, KeysArePrivate) {
  Authority ca;
  ca.host("alpha");
  for (auto file : {"ca.key", "alpha.key"}) {
    EXPECT_EQ(fs::status(ca.dir / file).permissions(), fs::perms(0600));
  }
}

TEST(Certs, NothingIsOverwrittenOrLeftHalfMade) {
  Authority ca;
  ca.host("alpha");
  EXPECT_THAT(make_ca(ca.dir), FailsWith(kRefused, "exists"));
  EXPECT_THAT(make_host_certificate(ca.dir, "alpha"), FailsWith(kRefused, "exists"));
  EXPECT_TRUE(ca.load("alpha"));

  fs::remove(ca.dir / "alpha.key");
  EXPECT_THAT(make_host_certificate(ca.dir, "alpha"), FailsWith(kRefused, "alpha.crt"));
  EXPECT_FALSE(fs::exists(ca.dir / "alpha.key"));
}

TEST(Certs, NamesCannotMeanMore) {
  Authority ca;
  for (std::string name : {"", "../alpha", "a,DNS:b", "*.example", ".example"}) {
    EXPECT_THAT(make_host_certificate(ca.dir, name), FailsWith(kInvalid, "cannot name"));
    EXPECT_THAT(make_host_certificate(ca.dir, "a", {name}), FailsWith(kInvalid, "cannot name"));
  }
  EXPECT_THAT(make_host_certificate(ca.dir, "ca"), FailsWith(kInvalid, "another name"));
}

TEST(TlsContext, SaysWhatIsWrongWithItsFiles) {
  Authority ca, other;
  ca.host("a");
  ca.host("b");
  must(make_host_certificate(ca.dir, "old", {}, std::chrono::days(-1)));
  auto load = [&](const fs::path& root, auto certificate, auto key) {
    return TlsContext::load(ca.dir / root, ca.dir / certificate, ca.dir / key);
  };
  EXPECT_THAT(load("none.crt", "a.crt", "a.key"), FailsWith(kInvalid, "none.crt: No such file"));
  EXPECT_THAT(load("ca.crt", "a.key", "a.key"), FailsWith(kInvalid, "holds no certificate"));
  EXPECT_THAT(load("ca.crt", "a.crt", "a.crt"), FailsWith(kInvalid, "private key"));
  EXPECT_THAT(load("ca.crt", "a.crt", "b.key"), FailsWith(kInvalid, "does not match"));
  EXPECT_THAT(load("ca.crt", "old.crt", "old.key"), FailsWith(kInvalid, "expired"));
  EXPECT_THAT(load(other.dir / "ca.crt", "a.crt", "a.key"), FailsWith(kInvalid, "the same CA"));
}

}  // namespace
}  // namespace pageferry::test
