// No layout is recorded that the replicas would refuse for its encoded size.

#include <gmock/gmock.h>

#include "controller/attachment_admin.h"
#include "controller/settings_update.h"
#include "tests/unit/controller/stub_cluster.h"

namespace walbd {
namespace {

class LayoutLimitTest : public StubClusterTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(Await(catalog_.InitializeCluster(1)));
    AddNodes(3);
    ASSERT_TRUE(Create("vm"));
  }
};

TEST_F(LayoutLimitTest, HandoverAddsNoGrantBeyondTheLimit) {
  const SettingsEditor add_grants = [](const VolumeStatus&, VolumeSettings& settings) {
    for (int index = 0; index < 32; ++index) AddGrant(settings, fmt::format("gateway{}", index));
    return Status();
  };
  const VolumeLayout layout = Await(UpdateSettings(cluster_, "vm", add_grants)).value();
  const Result<VolumeLayout> started = Await(StartHandover(cluster_, "vm", "gateway32"));
  ASSERT_FALSE(started);
  EXPECT_THAT(started.error().message, testing::HasSubstr("granted to 32 gateways"));
  EXPECT_EQ(Await(catalog_.LookUpVolume("vm")).value(), layout);
  EXPECT_TRUE(Await(StartHandover(cluster_, "vm", "gateway31")));
}

TEST_F(LayoutLimitTest, OversizedLayoutIsNotRecorded) {
  VolumeRecord record = Await(catalog_.GetVolume("vm")).value();
  record.layout.members[0].store.address.append(8 * kKiB, 'x');
  EXPECT_FALSE(Await(CommitVolumeRecord(cluster_, record)));
  EXPECT_EQ(Await(catalog_.GetVolume("vm")).value().revision, record.revision);
}

}  // namespace
}  // namespace walbd
