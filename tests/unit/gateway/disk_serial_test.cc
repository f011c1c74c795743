#include "gateway/disk_serial.h"

#include <gtest/gtest.h>

#include "metadata/records.h"

namespace walbd {
namespace {

TEST(DiskSerialTest, NameOfAtMost20CharactersIsUnchanged) {
  EXPECT_EQ(MakeDiskSerial("production-database-"), "production-database-");
}

// The expected digits are from sha256sum.
TEST(DiskSerialTest, LongNamesWithACommonPrefixAreDistinctAndStable) {
  EXPECT_EQ(MakeDiskSerial("production-database-1"), "product+809af604c728");
  EXPECT_EQ(MakeDiskSerial("production-database-2"), "product+4199c0377425");
}

TEST(DiskSerialTest, SerialOfALongNameIsNotAValidName) {
  EXPECT_FALSE(ValidateName("volume", MakeDiskSerial("production-database-1")));
}

}  // namespace
}  // namespace walbd
