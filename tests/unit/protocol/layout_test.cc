#include "protocol/layout.h"

#include <gtest/gtest.h>

#include "protocol/log_entry.h"

namespace walbd {
namespace {

using enum MemberRole;

VolumeLayout MakeLayout(const std::vector<MemberRole>& roles) {
  VolumeLayout layout{.volume_id = 1, .generation = 1, .name = "volume", .size_bytes = kGiB};
  for (const MemberRole role : roles) {
    layout.members.push_back({.replica_id = layout.members.size() + 1, .role = role});
  }
  return layout;
}

uint64_t GetQuorumValue(const VolumeLayout& layout, const std::vector<uint64_t>& values) {
  return layout.GetQuorumValue([&](size_t index) { return values[index]; });
}

TEST(LayoutTest, RequiresThreeVotersInEachSet) {
  EXPECT_TRUE(MakeLayout({kVoter, kVoter, kVoter, kLearner}).Validate());
  EXPECT_TRUE(MakeLayout({kVoter, kVoter, kLeaving, kJoining}).Validate());
  EXPECT_FALSE(MakeLayout({kVoter, kVoter, kLearner}).Validate());
  EXPECT_FALSE(MakeLayout({kVoter, kVoter, kLeaving}).Validate());
  EXPECT_FALSE(MakeLayout({kVoter, kVoter, kVoter, kJoining}).Validate());
  EXPECT_FALSE(
      MakeLayout({kVoter, kVoter, kVoter, kLearner, kLearner, kLearner, kLearner}).Validate());
}

TEST(LayoutTest, RejectsZeroAndRepeatedReplicaIds) {
  for (const uint64_t replica_id : {0, 1}) {
    VolumeLayout layout = MakeLayout({kVoter, kVoter, kVoter});
    layout.members[2].replica_id = replica_id;
    EXPECT_FALSE(layout.Validate()) << replica_id;
  }
}

TEST(LayoutTest, LimitsTheSize) {
  VolumeLayout layout = MakeLayout({kVoter, kVoter, kVoter});
  for (const uint64_t size : {uint64_t{0}, kBlockSize + 512, kMaxVolumeSize + kBlockSize}) {
    layout.size_bytes = size;
    EXPECT_FALSE(layout.Validate()) << size;
  }
  layout.size_bytes = kMaxVolumeSize;
  EXPECT_TRUE(layout.Validate());
}

TEST(LayoutTest, QuorumValueIsTheVotersMedianInAnyOrder) {
  const VolumeLayout layout = MakeLayout({kLearner, kVoter, kVoter, kVoter});
  std::vector<uint64_t> values{100, 1, 2, 3};
  do {
    EXPECT_EQ(GetQuorumValue(layout, values), 2);
  } while (std::next_permutation(values.begin() + 1, values.end()));
}

TEST(LayoutTest, JointQuorumNeedsBothSets) {
  const VolumeLayout layout = MakeLayout({kVoter, kVoter, kLeaving, kJoining});
  EXPECT_EQ(GetQuorumValue(layout, {9, 1, 9, 2}), 2);
  EXPECT_EQ(GetQuorumValue(layout, {9, 1, 3, 9}), 3);
  EXPECT_TRUE(layout.HasQuorum([](size_t index) { return index < 2; }));
  EXPECT_FALSE(layout.HasQuorum([](size_t index) { return index >= 2; }));
}

TEST(BlockRangeTest, BoundsCheckDoesNotOverflow) {
  EXPECT_TRUE((BlockRange{8, 2}.IsWithin(10)));
  EXPECT_FALSE((BlockRange{8, 3}.IsWithin(10)));
  EXPECT_FALSE((BlockRange{UINT64_MAX, 2}.IsWithin(10)));
}

}  // namespace
}  // namespace walbd
