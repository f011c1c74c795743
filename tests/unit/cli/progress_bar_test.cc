#include "cli/volume/progress_bar.h"

#include <gtest/gtest.h>

namespace walbd {
namespace {

TEST(ProgressBarTest, EstimatesTheRemainingTimeAfterASecond) {
  EXPECT_EQ(FormatProgress("Copying", 0, 4 * kGiB, 5s),
            "Copying [>                       ]   0%  0 B of 4 GiB");
  EXPECT_EQ(FormatProgress("Copying", kGiB, 4 * kGiB, 500ms),
            "Copying [======>                 ]  25%  1 GiB of 4 GiB");
  EXPECT_EQ(FormatProgress("Copying", kGiB, 4 * kGiB, 22s),
            "Copying [======>                 ]  25%  1 GiB of 4 GiB, 1:06 left");
  EXPECT_EQ(FormatProgress("Copying", 16 * kTiB, 16 * kTiB, 1s),
            "Copying [========================] 100%  16 TiB of 16 TiB, 0:00 left");
}

}  // namespace
}  // namespace walbd
