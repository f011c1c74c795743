#include "gateway/vhost_user/inflight_table.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <array>

namespace walbd::vhost_user {
namespace {

using testing::ElementsAre;

class InflightTableTest : public testing::Test {
 protected:
  InflightTableTest() {
    EXPECT_TRUE(table.Recover(UINT16_MAX).value().empty());
    uint64_t counter = 0;
    for (const uint16_t head : {5, 2, 7, 0}) table.RecordFetch({counter++, head});
  }

  std::span<uint8_t> GetTableBytes() {
    return {reinterpret_cast<uint8_t*>(words.data()), sizeof(words)};
  }
  Result<std::vector<uint16_t>> Recover(uint16_t used_index) {
    const auto requests = InflightTable(GetTableBytes(), 8).Recover(used_index);
    if (!requests) return std::unexpected(requests.error());
    std::vector<uint16_t> heads(requests->size());
    std::ranges::transform(*requests, heads.begin(), &InflightTable::Request::head);
    return heads;
  }

  std::array<uint64_t, 24> words{};
  InflightTable table{GetTableBytes(), 8};
  const std::array<uint16_t, 2> batch = {7, 5};
};

TEST_F(InflightTableTest, UsedIndexDecidesWhetherAnInterruptedBatchWasPublished) {
  table.BeginPublish(batch);
  EXPECT_THAT(Recover(UINT16_MAX).value(), ElementsAre(5, 2, 7, 0));
  EXPECT_THAT(Recover(1).value(), ElementsAre(2, 0));
  EXPECT_THAT(Recover(1).value(), ElementsAre(2, 0));
}

TEST_F(InflightTableTest, OrderSurvivesSeveralRestarts) {
  InflightTable second_table(GetTableBytes(), 8);
  second_table.RecordFetch({second_table.Recover(UINT16_MAX).value().back().counter + 1, 1});
  EXPECT_THAT(Recover(UINT16_MAX).value(), ElementsAre(5, 2, 7, 0, 1));
}

TEST_F(InflightTableTest, DamageIsRefused) {
  EXPECT_FALSE(Recover(8));       // A batch of 9.
  words[1] |= uint64_t{8} << 32;  // The last batch's head.
  EXPECT_FALSE(Recover(0));
  words[1] += 1;  // The version.
  EXPECT_FALSE(Recover(UINT16_MAX));
}

}  // namespace
}  // namespace walbd::vhost_user
