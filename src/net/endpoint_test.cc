#include "net/endpoint.h"

#include "net/testing.h"

namespace pageferry::test {
namespace {

TEST(ParseHostPort, TakesEveryForm) {
  EXPECT_EQ(must(parse_host_port("alpha", 7)), (HostPort{"alpha", 7}));
  EXPECT_EQ(must(parse_host_port("10.0.0.1:65535", 7)), (HostPort{"10.0.0.1", 65535}));
  EXPECT_EQ(must(parse_host_port("[::1]:80", 7)), (HostPort{"::1", 80}));
  EXPECT_EQ(must(parse_host_port("[::1]", 7)), (HostPort{"::1", 7}));
  EXPECT_EQ(must(parse_host_port("fd00::80", 7)), (HostPort{"fd00::80", 7}));
}

TEST(ParseHostPort, RefusesTheRest) {
  for (auto text : {"", ":80", "a:", "a:0", "a:65536", "a:-1", "a:8x", "[::1", "[::1]80", "[]:80",
                    "a b", "tcp://a"}) {
    EXPECT_THAT(parse_host_port(text, 7), FailsWith(Error::Kind::kInvalid, "HOST:PORT")) << text;
  }
}

TEST(Endpoint, PrintsBothFamilies) {
  EXPECT_EQ(must(Endpoint::resolve("10.0.0.1", 7420)).to_string(), "10.0.0.1:7420");
  EXPECT_EQ(must(Endpoint::resolve("fd00:0::1", 1)).with_port(7421).to_string(), "[fd00::1]:7421");
}

}  // namespace
}  // namespace pageferry::test
