#include "config/size.h"

#include <gmock/gmock.h>

#include "base/units.h"
#include "tests/unit/cli/test_support.h"

namespace walbd {
namespace {

using testing::HasSubstr;

TEST(ParseSizeTest, AcceptsCommonSpellings) {
  for (const char* text : {"100G", "100g", "100GB", "100gb", "100GiB", "100Gi", "100 G",
                           " 100 GiB ", "102400M", "100.0G", "107374182400", "107374182400B"}) {
    EXPECT_EQ(ParseSize(text).value_or(0), 100 * kGiB) << text;
  }
  EXPECT_EQ(ParseSize("4k").value_or(0), 4096U);
  EXPECT_EQ(ParseSize("1.5T").value_or(0), 1536 * kGiB);
  EXPECT_EQ(ParseSize(".25M").value_or(0), 256 * kKiB);
  EXPECT_EQ(ParseSize("010").value_or(0), 10U);
  EXPECT_EQ(ParseSize("0").value_or(1), 0U);
}

TEST(ParseSizeTest, RejectsMalformedText) {
  for (const char* text :
       {"", "G", ".", "-1G", "1.2.3G", "1,5G", "1X", "1GG", "1e9", "0x10", "1 2G", "1Gbit"}) {
    EXPECT_THAT(GetErrorMessage(ParseSize(text)), HasSubstr("invalid size")) << text;
  }
}

TEST(ParseSizeTest, RejectsFractionalBytes) {
  EXPECT_THAT(GetErrorMessage(ParseSize("0.1K")), HasSubstr("whole number of bytes"));
}

TEST(ParseSizeTest, RejectsOverflow) {
  EXPECT_EQ(ParseSize("9223372036854775807").value_or(0), uint64_t{INT64_MAX});
  for (const char* text : {"9223372036854775808", "18446744073709551617", "8192P", "16777217T",
                           "9999999999999999999P"}) {
    EXPECT_THAT(GetErrorMessage(ParseSize(text)), HasSubstr("too large")) << text;
  }
}

TEST(FormatSizeTest, UsesTheLargestUnit) {
  EXPECT_EQ(FormatSize(0), "0 B");
  EXPECT_EQ(FormatSize(1023), "1023 B");
  EXPECT_EQ(FormatSize(100 * kGiB), "100 GiB");
  EXPECT_EQ(FormatSize(1536 * kGiB), "1.5 TiB");
  EXPECT_EQ(FormatSize(UINT64_MAX), "16 EiB");
}

}  // namespace
}  // namespace walbd
