#include "io/address.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace walbd {
namespace {

TEST(AddressTest, ParsesEachForm) {
  EXPECT_EQ(ParseAddress("node-1.example:65535")->host, "node-1.example");
  EXPECT_EQ(ParseAddress("node-1.example:65535")->port, 65535);
  EXPECT_EQ(ParseAddress("[::1]:80")->host, "::1");
  EXPECT_FALSE(ParseAddress("10.0.0.1:1")->IsUnix());
  EXPECT_EQ(ParseAddress("unix:/run/a b:c")->unix_path, "/run/a b:c");
}

TEST(AddressTest, RejectsMalformedText) {
  for (const char* text : {"", "host", ":80", "host:", "host:0", "host:65536", "host:-1", "host:8x",
                           "::1:80", "[]:80", "[::1:80", "a b:80", "http://host:80", "unix:"}) {
    const Result<Address> address = ParseAddress(text);
    ASSERT_FALSE(address) << text;
    EXPECT_EQ(address.error().code, ErrorCode::kInvalidArgument);
    EXPECT_THAT(address.error().message, testing::HasSubstr(text));
  }
  EXPECT_FALSE(ParseAddress(std::string_view("unix:a\0b", 8)));
}

TEST(AddressTest, LimitsUnixPathLength) {
  EXPECT_TRUE(ParseAddress("unix:" + std::string(107, 'a')));
  EXPECT_THAT(ParseAddress("unix:" + std::string(108, 'a')).error().message,
              testing::HasSubstr("108 bytes"));
}

TEST(AddressTest, RecognizesLoopback) {
  for (const char* text : {"127.0.0.1:1", "127.9.9.9:1", "localhost:1", "[::1]:1", "unix:socket"}) {
    EXPECT_TRUE(ParseAddress(text)->IsLoopback()) << text;
  }
  for (const char* text : {"0.0.0.0:1", "128.0.0.1:1", "[::]:1", "127.0.0.1.example:1", "host:1"}) {
    EXPECT_FALSE(ParseAddress(text)->IsLoopback()) << text;
  }
}

}  // namespace
}  // namespace walbd
