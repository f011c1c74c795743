#include "writer/ownership_policy.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/codec.h"

namespace walbd {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr VolumeVersion kFirstVersion{0, 11};
constexpr VolumeVersion kSecondVersion{0, 13};
constexpr uint64_t kAttachmentId = 7;

OwnershipSession MakeVm(const std::string& gateway_name, uint32_t process_id, GuestState guest,
                        bool is_read_only = false) {
  return {.id = 100 + process_id,
          .gateway_name = gateway_name,
          .holder = HolderRequest{.vm = VmIdentity{.process_id = process_id},
                                  .is_read_only = is_read_only,
                                  .guest = std::move(guest)}};
}

OwnershipSession MakeCommand(OwnershipCommand command, uint64_t session_id = 900) {
  return {.id = session_id, .command = std::move(command), .new_version = VolumeVersion{0, 99}};
}

OwnershipSession WithOrigin(OwnershipSession session, GuestOrigin origin) {
  if (session.holder) session.holder->origin = origin;
  return session;
}

OwnershipSession WithNewVersion(OwnershipSession session, VolumeVersion version) {
  session.new_version = version;
  return session;
}

class OwnershipPolicyTest : public testing::Test {
 protected:
  // Commits the decision if it needs an epoch. Returns the reason of a refusal, or kNone.
  RefusalReason Apply(const OwnershipSession& session) {
    const OwnershipResult result = DecideOwnership(layout_, session, state_);
    if (!result) {
      message_ = result.error().error.message;
      return result.error().reason;
    }
    decision_ = *result;
    if (decision_.needs_epoch) {
      const uint64_t epoch = state_.record.epoch + 1;
      EXPECT_TRUE(Decode(Encode(decision_.record), state_.record));
      state_.record.epoch = epoch;
      state_.last_session_id = decision_.last_session_id;
    }
    return RefusalReason::kNone;
  }
  void Commit(const OwnershipSession& session) {
    ASSERT_EQ(Apply(session), RefusalReason::kNone) << message_;
  }
  void Leave(OwnershipSession session) {
    session.command = LeaveCommand();
    Commit(session);
  }
  void StartSource() { Commit(WithNewVersion(MakeVm("a", 1, {kAttachmentId}), kFirstVersion)); }
  std::vector<std::string> ListGateways() const { return state_.record.ListGatewayNames(); }

  VolumeLayout layout_{.name = "disk"};
  OwnershipState state_{.is_format_4 = true};
  OwnershipDecision decision_;
  std::string message_;
  const GuestState guest_{kAttachmentId, {kFirstVersion}};
  const OwnershipSession source_ = MakeVm("a", 1, guest_);
  const OwnershipSession destination_ = MakeVm("b", 2, guest_);
  const OwnershipSession plain_client_{.id = 501, .gateway_name = "c"};
};

TEST_F(OwnershipPolicyTest, JoinKeepsTheVersionAndPermitsNoWrite) {
  Commit(MakeVm("a", 1, {kAttachmentId}));
  EXPECT_TRUE(state_.record.GetVersion().IsUnwritten());
  EXPECT_TRUE(decision_.keeps_epoch);
  EXPECT_FALSE(decision_.may_write);
  EXPECT_EQ(decision_.contention_rule, ContentionRule::kRefuse);
}

TEST_F(OwnershipPolicyTest, HolderExcludesOtherGuestsAndPlainClients) {
  StartSource();
  EXPECT_EQ(Apply(MakeVm("b", 2, {8})), RefusalReason::kInUse);
  EXPECT_THAT(message_, HasSubstr("a (VM process 1)"));
  EXPECT_EQ(Apply(MakeVm("b", 2, {8, {kFirstVersion}}, true)), RefusalReason::kInUse);
  EXPECT_EQ(Apply(plain_client_), RefusalReason::kInUse);
}

TEST_F(OwnershipPolicyTest, GuestWithoutAVersionDoesNotJoinBesideItsOwnWriter) {
  StartSource();
  EXPECT_EQ(Apply(MakeVm("b", 2, {kAttachmentId})), RefusalReason::kInUse);
}

TEST_F(OwnershipPolicyTest, HolderThatLoadsAGuestNeedsThePresentVersion) {
  StartSource();
  Commit(WithOrigin(source_, GuestOrigin::kLoaded));
  Commit(WithNewVersion(source_, kSecondVersion));
  EXPECT_EQ(Apply(WithOrigin(source_, GuestOrigin::kLoaded)), RefusalReason::kOutdated);
  Commit(WithOrigin(MakeVm("a", 1, {8, {kSecondVersion}}), GuestOrigin::kLoaded));
}

TEST_F(OwnershipPolicyTest, PredecessorOutdatesASuccessorOnceThatHasLoadedAGuest) {
  const OwnershipSession source{.id = 1, .gateway_name = "a", .holder = {{.name = "source"}}};
  const OwnershipSession destination{
      .id = 2,
      .gateway_name = "b",
      .holder = {{.name = "destination", .guest = {.versions = {kFirstVersion}}}}};
  Commit(MakeCommand(CreateAttachmentCommand{"source", "a"}, 901));
  Commit(MakeCommand(CreateAttachmentCommand{"destination", "b", false, "source"}, 902));
  EXPECT_EQ(Apply(WithOrigin(destination, GuestOrigin::kLoaded)), RefusalReason::kOutdated);
  Commit(WithNewVersion(source, kFirstVersion));
  Commit(WithOrigin(destination, GuestOrigin::kLoaded));
  EXPECT_THAT(ListGateways(), ElementsAre("a", "b"));
  Commit(WithNewVersion(source, kSecondVersion));
  EXPECT_THAT(ListGateways(), ElementsAre("a"));
}

TEST_F(OwnershipPolicyTest, FencingTheReadersOfOneGatewayOutdatesNoOtherGuest) {
  StartSource();
  Leave(source_);
  const OwnershipSession fenced_reader = MakeVm("a", 2, {8, {kFirstVersion}}, true);
  Commit(fenced_reader);
  Commit(MakeVm("b", 3, {9, {kFirstVersion}}, true));
  Commit(MakeCommand(ForcedDetachCommand{"a"}));
  EXPECT_THAT(ListGateways(), ElementsAre("b"));
  EXPECT_EQ(Apply(fenced_reader), RefusalReason::kOutdated);
  Commit(MakeVm("c", 4, {10, {kFirstVersion}}, true));
  EXPECT_EQ(Apply(fenced_reader), RefusalReason::kOutdated);
}

TEST_F(OwnershipPolicyTest, OnlyReadersShareAVolume) {
  Commit(MakeVm("a", 1, {1}, /*is_read_only=*/true));
  Commit(MakeVm("b", 2, {2}, /*is_read_only=*/true));
  EXPECT_THAT(ListGateways(), ElementsAre("a", "b"));
  EXPECT_EQ(Apply(MakeVm("c", 3, {3})), RefusalReason::kInUse);
}

TEST_F(OwnershipPolicyTest, DestinationJoinsWithoutSupersedingTheSourcesSession) {
  StartSource();
  Commit(destination_);
  EXPECT_EQ(decision_.contention_rule, ContentionRule::kDisplace);
  EXPECT_FALSE(decision_.keeps_epoch);
  EXPECT_EQ(state_.last_session_id, source_.id);
  Commit(destination_);
  EXPECT_FALSE(decision_.needs_epoch);
  state_.may_be_uncommitted = true;
  Commit(destination_);
  EXPECT_TRUE(decision_.needs_epoch);
}

TEST_F(OwnershipPolicyTest, FirstWriterOfAGuestSupersedesTheOther) {
  StartSource();
  Commit(destination_);
  Commit(WithNewVersion(destination_, kSecondVersion));
  EXPECT_TRUE(decision_.may_write);
  EXPECT_THAT(ListGateways(), ElementsAre("b"));
  EXPECT_EQ(Apply(source_), RefusalReason::kSuperseded);
  Leave(destination_);
  EXPECT_EQ(Apply(source_), RefusalReason::kOutdated);
}

TEST_F(OwnershipPolicyTest, OwnVersionPermitsNoWriteBesideAnotherHolder) {
  StartSource();
  OwnershipSession writer = source_;
  writer.has_attached = true;
  writer.own_version = kFirstVersion;
  Commit(writer);
  EXPECT_TRUE(decision_.may_write);
  Commit(destination_);
  Commit(writer);
  EXPECT_TRUE(decision_.keeps_epoch);
  EXPECT_FALSE(decision_.may_write);
}

TEST_F(OwnershipPolicyTest, GuestJoinsAtAnyOfItsSavedVersions) {
  StartSource();
  Leave(source_);
  EXPECT_EQ(Apply(MakeVm("b", 2, {kAttachmentId, {kSecondVersion}})), RefusalReason::kOutdated);
  Commit(MakeVm("b", 2, {kAttachmentId, {kSecondVersion, kFirstVersion}}));
}

TEST_F(OwnershipPolicyTest, PlainClientOutdatesAGuestOnlyByAWrite) {
  StartSource();
  Leave(source_);
  Commit(plain_client_);
  Commit(destination_);
  Leave(destination_);
  Commit(WithNewVersion(plain_client_, kSecondVersion));
  EXPECT_EQ(Apply(destination_), RefusalReason::kOutdated);
}

TEST_F(OwnershipPolicyTest, VmWithoutAKnownStateJoinsOnlyAnUnwrittenVolume) {
  const OwnershipSession vm = MakeVm("b", 2, {8});
  EXPECT_EQ(Apply(WithOrigin(vm, GuestOrigin::kLost)), RefusalReason::kUnknownGuest);
  for (const GuestOrigin origin : {GuestOrigin::kLostNamedById, GuestOrigin::kIncoming}) {
    Commit(WithOrigin(vm, origin));
    EXPECT_THAT(ListGateways(), ElementsAre("b"));
    Leave(vm);
  }
  StartSource();
  Commit(WithOrigin(source_, GuestOrigin::kLost));
  Leave(source_);
  EXPECT_EQ(Apply(WithOrigin(vm, GuestOrigin::kLostNamedById)), RefusalReason::kUnknownGuest);
  Commit(WithOrigin(vm, GuestOrigin::kIncoming));
  EXPECT_FALSE(decision_.needs_epoch);
}

TEST_F(OwnershipPolicyTest, ExitedVmIsReplacedWithoutANewVersion) {
  StartSource();
  state_.exited_vms = {VmIdentity{.process_id = 1}};
  Commit(MakeVm("a", 2, {8}));
  EXPECT_EQ(state_.record.ListHolders().size(), 1);
  EXPECT_EQ(state_.record.GetVersion(), kFirstVersion);
}

TEST_F(OwnershipPolicyTest, ForcedDetachFencesOnlyTheNamedGateway) {
  StartSource();
  Commit(destination_);
  Commit(MakeCommand(ForcedDetachCommand{"c"}));
  EXPECT_EQ(state_.record.GetVersion(), kFirstVersion);
  Commit(MakeCommand(ForcedDetachCommand{"a"}));
  EXPECT_EQ(Apply(source_), RefusalReason::kSuperseded);
  Commit(destination_);
}

TEST_F(OwnershipPolicyTest, TakeoverReservesTheVolumeAndMayBeRepeated) {
  StartSource();
  layout_.settings.handover = Handover{"b", 5};
  Commit(MakeCommand(TakeoverCommand()));
  EXPECT_EQ(Apply(source_), RefusalReason::kOutdated);
  EXPECT_EQ(Apply(MakeVm("a", 3, {8})), RefusalReason::kInUse);
  Commit(MakeVm("b", 3, {8}));
  Commit(MakeCommand(TakeoverCommand()));
  EXPECT_THAT(ListGateways(), ElementsAre("b"));
}

TEST_F(OwnershipPolicyTest, HandoverCompletesWhenOnlyItsDestinationHolds) {
  StartSource();
  layout_.settings.handover = Handover{"b", 5};
  Commit(destination_);
  EXPECT_FALSE(state_.record.HasCompletedHandover(layout_.settings));
  Leave(source_);
  EXPECT_TRUE(state_.record.HasCompletedHandover(layout_.settings));
}

TEST_F(OwnershipPolicyTest, NamedAttachmentCommandsAreIdempotent) {
  Commit(MakeCommand(CreateAttachmentCommand{"one", "a"}, 901));
  Commit(MakeCommand(CreateAttachmentCommand{"one", "a"}, 903));
  EXPECT_FALSE(decision_.needs_epoch);
  EXPECT_EQ(Apply(MakeCommand(CreateAttachmentCommand{"one", "b"})), RefusalReason::kInUse);
  EXPECT_EQ(Apply(MakeCommand(CreateAttachmentCommand{"two", "b"})), RefusalReason::kInUse);
  for (int count = 0; count < 2; ++count) Commit(MakeCommand(DeleteAttachmentCommand{"one"}));
  EXPECT_THAT(ListGateways(), IsEmpty());
}

TEST_F(OwnershipPolicyTest, SessionDoesNotContinueUnderALaterAttachmentOfItsName) {
  Commit(MakeCommand(CreateAttachmentCommand{"one", "a"}, 901));
  const OwnershipSession session{.gateway_name = "a",
                                 .holder = HolderRequest{.name = "one", .guest = {901}}};
  Commit(session);
  Commit(MakeCommand(DeleteAttachmentCommand{"one"}));
  Commit(MakeCommand(CreateAttachmentCommand{"one", "a"}, 903));
  EXPECT_EQ(Apply(session), RefusalReason::kUnknownName);
}

TEST_F(OwnershipPolicyTest, ReadersBeyondTheCapacityOfTheRecordKeepWritersOut) {
  constexpr uint32_t kReaderCount = 100;
  const auto make_reader = [](const std::string& gateway_name, uint32_t id) {
    return MakeVm(gateway_name, id, {id, {kFirstVersion}}, /*is_read_only=*/true);
  };
  StartSource();
  Leave(source_);
  for (uint32_t id = 1; id <= kReaderCount; ++id) Commit(make_reader("a", id));
  OwnershipSession last_reader = make_reader("b", kReaderCount + 1);
  Commit(last_reader);
  for (uint32_t id = 1; id <= kReaderCount; ++id) {
    OwnershipSession reader = make_reader("a", id);
    if (reader.holder) reader.holder->is_last_reader = id == kReaderCount;
    Leave(reader);
  }
  EXPECT_EQ(Apply(MakeVm("a", 200, {200})), RefusalReason::kInUse);
  EXPECT_THAT(message_, HasSubstr("b (read-only VMs)"));
  EXPECT_TRUE(IsUnrecordedReader(state_.record, "b", last_reader.holder.value_or(HolderRequest())));
  if (last_reader.holder) last_reader.holder->is_last_reader = true;
  Leave(last_reader);
  EXPECT_THAT(ListGateways(), IsEmpty());
}

// It is expected to fail: journal/bugs/unrecorded_reader_loses_volume.md.
TEST_F(OwnershipPolicyTest, ReaderBeyondTheLastReaderGroupKeepsWritersOut) {
  constexpr uint32_t kGatewayCount = 100;
  const auto make_reader = [](uint32_t id) {
    return MakeVm(std::to_string(id), id, {id, {kFirstVersion}}, /*is_read_only=*/true);
  };
  StartSource();
  Leave(source_);
  for (uint32_t id = 1; id <= kGatewayCount; ++id) Commit(make_reader(id));
  for (uint32_t id = 1; id < kGatewayCount; ++id) {
    OwnershipSession reader = make_reader(id);
    if (reader.holder) reader.holder->is_last_reader = true;
    Leave(reader);
  }
  const RefusalReason reason = Apply(MakeVm("a", 200, {200}));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reason, RefusalReason::kInUse), "kInUse");
}

TEST_F(OwnershipPolicyTest, RecordNeverExceedsItsSizeLimit) {
  RefusalReason reason = RefusalReason::kNone;
  for (uint64_t id = 1; id < 200 && reason == RefusalReason::kNone; ++id) {
    reason = Apply(MakeCommand(CreateAttachmentCommand{std::to_string(id), "a", true}, id));
    EXPECT_LE(GetEncodedSize(state_.record), kMaxEncodedOwnershipSize);
  }
  EXPECT_THAT(message_, HasSubstr("no room"));
}

TEST_F(OwnershipPolicyTest, RecordHasOnlyFieldsOfVersion3BeforeTheSwitch) {
  state_.is_format_4 = false;
  StartSource();
  EXPECT_FALSE(state_.record.attachments);
  EXPECT_EQ(state_.record.legacy.attachment, (LegacyAttachment{"a", {.process_id = 1}}));
  EXPECT_EQ(state_.record.legacy.last_writer_session_id, kFirstVersion.low);
  EXPECT_EQ(Apply(WithOrigin(destination_, GuestOrigin::kIncoming)), RefusalReason::kFormatTooOld);
  Leave(source_);
  EXPECT_EQ(Apply(MakeCommand(CreateAttachmentCommand{"one", "a"})), RefusalReason::kFormatTooOld);
}

TEST_F(OwnershipPolicyTest, ConversionKeepsTheVmOfRelease03AndItsFences) {
  state_.record = {.epoch = 4,
                   .legacy = {.attachment = LegacyAttachment{"a", {.process_id = 1}},
                              .destination = LegacyDestination{{"b", {.process_id = 2}}},
                              .fenced_vms = {{.process_id = 3}},
                              .last_writer_session_id = kFirstVersion.low}};
  Commit(source_);
  ASSERT_TRUE(state_.record.attachments);
  EXPECT_EQ(state_.record.GetVersion(), kFirstVersion);
  EXPECT_THAT(ListGateways(), ElementsAre("a"));
  Leave(source_);
  EXPECT_EQ(Apply(destination_), RefusalReason::kOutdated);
  EXPECT_EQ(Apply(MakeVm("a", 3, guest_)), RefusalReason::kOutdated);
}

TEST_F(OwnershipPolicyTest, VmFromBeforeAForcedRecoveryOfRelease02IsRefused) {
  state_.record = {.epoch = 4,
                   .legacy = {.attachment = LegacyAttachment{"a", {.process_id = 1}},
                              .last_writer_session_id = kFirstVersion.low,
                              .may_have_lost_writes = true}};
  Commit({.is_maintenance = true});
  EXPECT_EQ(Apply(source_), RefusalReason::kOutdated);
}

TEST_F(OwnershipPolicyTest, VolumeWithAClientAndNoRecordCountsAsWritten) {
  state_.last_session_id = 5;
  Commit({.is_maintenance = true});
  EXPECT_FALSE(state_.record.GetVersion().IsUnwritten());
}

}  // namespace
}  // namespace walbd
