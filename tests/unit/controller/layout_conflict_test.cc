#include "controller/layout_conflict.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <array>

#include "tests/unit/controller/role_letters.h"

namespace walbd {
namespace {

// A layout has one of kRoleLetters, or "-", for each of four replicas.
constexpr std::string_view kDown = "down";
constexpr std::string_view kOlder = "older";
constexpr std::string_view kWait = "wait";

struct ConflictCase {
  const char* name;
  std::string_view recorded;
  std::array<std::string_view, 4> held;  // The layout of each replica.
  std::string_view expected;
};

VolumeLayout MakeLayout(std::string_view roles) {
  VolumeLayout layout{.generation = 5};
  for (size_t index = 0; index < roles.size(); ++index) {
    if (roles[index] == '-') continue;
    layout.members.push_back(
        {index + 1, {}, static_cast<MemberRole>(kRoleLetters.find(roles[index]))});
  }
  return layout;
}

constexpr auto kCases = std::to_array<ConflictCase>({
    {"RecordAccepted", "VVV-", {"VVV-", "VVV-", "VVOJ", kDown}, "VVV-"},
    {"OtherAccepted", "VVJO", {"VV-V", kDown, kDown, "VV-V"}, "VV-V"},
    {"SameVoters", "VVV-", {"VVVL", "VVV-", kDown, kDown}, "VVV-"},
    {"JointCoversTheNewSet", "VV-V", {"VVJO", "VV-V", kDown, kDown}, "VVJO"},
    {"JointCoversItsReverse", "VVOJ", {"VVJO", "VVOJ", kDown, "VVOJ"}, "VVOJ"},
    {"UnknownLayoutMayHaveAQuorum", "VVV-", {"VVVL", kDown, kDown, kDown}, kWait},
    {"UnknownLayoutMayGetAQuorum", "VVV-", {"VVVL", kOlder, kDown, kDown}, kWait},
    {"EitherJointMayHaveAQuorum", "VVOJ", {"VVOJ", "OVVJ", kDown, "VVOJ"}, kWait},
    {"NeitherJointHasAQuorum", "VVOJ", {"VVOJ", "OVVJ", "VVVL", "VVOJ"}, "VVOJ"},
    {"JoiningMemberWasNotAsked", "VVV-", {"VVOJ", "VOVJ", "VOVJ", "VOVJ"}, kWait},
});

class LayoutConflictTest : public testing::TestWithParam<ConflictCase> {};

TEST_P(LayoutConflictTest, ChoosesTheExpectedMembers) {
  VolumeStatus volume{.record = {.layout = MakeLayout(GetParam().recorded)}};
  std::vector<VolumeLayout> layouts;
  for (const Member& member : volume.record.layout.members) {
    MemberStatus& status = volume.members.emplace_back(MemberStatus{.member = member});
    const std::string_view held = GetParam().held.at(member.replica_id - 1);
    if (held == kDown) continue;
    const VolumeLayout layout = held == kOlder ? VolumeLayout{.generation = 4} : MakeLayout(held);
    status.condition = MemberCondition::kCurrent;
    status.replica =
        ReplicaStatus{.generation = layout.generation, .layout_hash = layout.ComputeHash()};
    if (layout.ConflictsWith(volume.record.layout)) layouts.push_back(layout);
  }
  std::optional<VolumeLayout> expected;
  if (GetParam().expected != kWait) ++expected.emplace(MakeLayout(GetParam().expected)).generation;
  EXPECT_EQ(ResolveLayoutConflict(volume, layouts), expected);
}

INSTANTIATE_TEST_SUITE_P(Cases, LayoutConflictTest, testing::ValuesIn(kCases),
                         [](const auto& parameter) { return parameter.param.name; });

// Returns the settings that resolve a conflict in which the first `lost_count` members have
// `lost_settings`, the next one has the record's, and any other is down.
VolumeSettings ResolveSettings(VolumeSettings recorded_settings, VolumeSettings lost_settings,
                               size_t lost_count, uint64_t deleted_snapshot_id = 0) {
  VolumeStatus volume{
      .record = {.layout = MakeLayout("VVV-"), .deleted_snapshot_id = deleted_snapshot_id}};
  VolumeLayout lost = volume.record.layout;
  volume.record.layout.settings = std::move(recorded_settings);
  lost.settings = std::move(lost_settings);
  for (size_t index = 0; index < lost.members.size(); ++index) {
    MemberStatus& status = volume.members.emplace_back(MemberStatus{.member = lost.members[index]});
    if (index > lost_count) continue;
    const VolumeLayout& held = index < lost_count ? lost : volume.record.layout;
    status.condition = MemberCondition::kCurrent;
    status.replica =
        ReplicaStatus{.generation = held.generation, .layout_hash = held.ComputeHash()};
  }
  return ResolveLayoutConflict(volume, {lost}).value().settings;
}

TEST(LayoutConflictGrantTest, RestoredRecordDoesNotBringBackAnEndedGrant) {
  const VolumeSettings lost{.granted_gateways = {"kept"}};
  for (const size_t lost_count : {1, 3}) {
    EXPECT_EQ(ResolveSettings({.granted_gateways = {"ended", "kept"}}, lost, lost_count), lost);
  }
}

TEST(LayoutConflictSnapshotTest, DeletionStandsOnlyIfAQuorumHasAcceptedIt) {
  const VolumeSettings recorded{.snapshots = {.records = {{.id = 7, .name = "daily"}}},
                                .clone = {.cloned_snapshot_ids = {7}}};
  EXPECT_EQ(ResolveSettings(recorded, {}, /*lost_count=*/2), VolumeSettings());
  EXPECT_EQ(ResolveSettings(recorded, {}, /*lost_count=*/1), recorded);
}

TEST(LayoutConflictSnapshotTest, RecordedDeletionStandsUnlessALayoutHasClonedTheSnapshot) {
  VolumeSettings lost{.snapshots = {.records = {{.id = 7, .name = "daily"}}}};
  EXPECT_EQ(ResolveSettings({}, lost, /*lost_count=*/1, /*deleted_snapshot_id=*/7),
            VolumeSettings());
  EXPECT_EQ(ResolveSettings({}, lost, /*lost_count=*/1, /*deleted_snapshot_id=*/9), lost);
  EXPECT_EQ(ResolveSettings({}, lost, /*lost_count=*/2, /*deleted_snapshot_id=*/7), lost);
  lost.clone.cloned_snapshot_ids = {7};
  EXPECT_EQ(ResolveSettings({}, lost, /*lost_count=*/1, /*deleted_snapshot_id=*/7), lost);
}

// It is expected to fail: journal/bugs/deleted_snapshot_returns.md. etcd has lost the deletion. The
// silent member had accepted it, and has since lost its disk.
TEST(LayoutConflictSnapshotTest, DeletionOutlastsTheLossOfOneOfItsHolders) {
  const VolumeSettings recorded{.snapshots = {.records = {{.id = 7, .name = "daily"}}}};
  const VolumeSettings resolved = ResolveSettings(recorded, {}, /*lost_count=*/1);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(resolved.snapshots.HasId(7)), "HasId");
}

TEST(LayoutConflictGrantTest, AcceptedHandoverKeepsItsGrant) {
  const VolumeSettings lost{.handover = Handover{"destination", 5},
                            .granted_gateways = {"destination", "source"}};
  EXPECT_EQ(ResolveSettings({.granted_gateways = {"source"}}, lost, /*lost_count=*/2), lost);
}

}  // namespace
}  // namespace walbd
