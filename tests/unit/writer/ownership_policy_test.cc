#include "writer/ownership_policy.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

namespace walbd {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr uint64_t kHandoverGeneration = 7;

VmIdentity MakeVm(uint32_t process_id) { return {.process_id = process_id}; }

// VM 1 at the gateway "source" has the volume. Each admitted session commits its decision.
class OwnershipPolicyTest : public testing::Test {
 protected:
  OwnershipPolicyTest() { EXPECT_TRUE(Attach(MakeOptions("source", 1))); }

  // Process id 0 is a plain client.
  WriterOptions MakeOptions(const std::string& gateway_name, uint32_t process_id,
                            AttachPurpose purpose = AttachPurpose::kServe,
                            AttachMode mode = AttachMode::kClient) {
    WriterOptions options{
        .layout = layout_, .mode = mode, .owner_name = gateway_name, .purpose = purpose};
    if (process_id != 0) options.vm = MakeVm(process_id);
    options.is_vm_gone = [this](const VmIdentity& vm) {
      return exited_ids_.contains(vm.process_id);
    };
    return options;
  }
  WriterOptions MakeResumingOptions(const std::string& gateway_name, uint32_t process_id) {
    WriterOptions options = MakeOptions(gateway_name, process_id);
    options.resumes_attachment = true;
    return options;
  }

  Result<OwnershipDecision> Attach(WriterOptions options, bool has_attached = false) {
    const SessionState session{GenerateSessionId(options, 2 * ++epoch_), has_attached};
    Result<OwnershipDecision> decision = DecideOwnership(options, session, state_);
    if (decision) state_ = decision->state;
    if (decision) AppendEntry();
    if (decision && state_.record) state_.record->epoch = epoch_;
    return decision;
  }
  std::optional<ErrorCode> GetRefusal(WriterOptions options) {
    const Result<OwnershipDecision> decision = Attach(std::move(options));
    return decision ? std::nullopt : std::optional(decision.error().code);
  }

  void AppendEntry() { state_.last_seq = state_.last_seq.value_or(0) + 1; }
  void OpenHandover() { layout_.settings.handover = Handover{"destination", kHandoverGeneration}; }
  Result<OwnershipDecision> Register(uint32_t process_id) {
    return Attach(MakeOptions("destination", process_id, AttachPurpose::kRegisterDestination));
  }
  Result<OwnershipDecision> Release(const std::string& gateway_name, uint32_t process_id) {
    return Attach(MakeOptions(gateway_name, process_id, AttachPurpose::kRelease));
  }
  void Revoke(std::optional<std::string> gateway_name = std::nullopt) {
    WriterOptions options =
        MakeOptions("a command", 0, AttachPurpose::kRevoke, AttachMode::kForced);
    options.revoked_gateway_name = std::move(gateway_name);
    EXPECT_TRUE(Attach(std::move(options)));
  }

  OwnershipRecord& GetRecord() { return state_.record.value(); }
  uint32_t GetOwnerId() { return GetRecord().attachment.value_or(Attachment()).vm.process_id; }

  VolumeLayout layout_{.name = "db0"};
  OwnershipState state_{.record = OwnershipRecord()};
  std::set<uint32_t> exited_ids_;
  uint64_t epoch_ = 0;
};

TEST_F(OwnershipPolicyTest, OnlyTheRecordedVmAtItsGatewayAttaches) {
  EXPECT_THAT(Attach(MakeOptions("source", 2)).error().message,
              HasSubstr("volume db0 is attached by source (VM process 1)"));
  EXPECT_EQ(GetRefusal(MakeOptions("source", 0)), ErrorCode::kConflict);
  EXPECT_EQ(GetRefusal(MakeOptions("other", 1)), ErrorCode::kConflict);
  EXPECT_EQ(Attach(MakeResumingOptions("source", 1))->contention_rule, ContentionRule::kWait);
}

TEST_F(OwnershipPolicyTest, MaintenanceWriterKeepsTheRecordAndTheLastSession) {
  const OwnershipState previous = state_;
  ASSERT_TRUE(
      Attach(MakeOptions("controller", 0, AttachPurpose::kServe, AttachMode::kMaintenance)));
  GetRecord().epoch = previous.record.value().epoch;
  EXPECT_EQ(state_.record, previous.record);
  EXPECT_EQ(state_.last_session_id, previous.last_session_id);
}

TEST_F(OwnershipPolicyTest, ProofOfExitCountsOnlyAtTheRecordedGateway) {
  exited_ids_.insert(1);
  EXPECT_EQ(GetRefusal(MakeOptions("other", 2)), ErrorCode::kConflict);
  EXPECT_TRUE(Attach(MakeOptions("source", 2)));
  EXPECT_EQ(GetOwnerId(), 2);
}

TEST_F(OwnershipPolicyTest, ReleaseByAnotherVmNeedsNoAttach) {
  EXPECT_FALSE(Release("source", 2)->needs_attach);
  EXPECT_EQ(GetOwnerId(), 1);
}

TEST_F(OwnershipPolicyTest, ReleasedVmMayAttachAgainButNotResume) {
  ASSERT_TRUE(Release("source", 1));
  EXPECT_EQ(GetRefusal(MakeResumingOptions("source", 1)), ErrorCode::kPermissionDenied);
  EXPECT_TRUE(Attach(MakeOptions("source", 1)));
}

TEST_F(OwnershipPolicyTest, ReleasedVmResumesOnlyUntilAnotherWriterAttaches) {
  for (const bool has_other_writer : {false, true}) {
    WriterOptions options = MakeResumingOptions("source", 1);
    options.known_writer_session_id = GetRecord().last_writer_session_id;
    ASSERT_TRUE(Release("source", 1));
    WriterOptions plain_options = MakeOptions("other", 0);
    plain_options.is_read_only = !has_other_writer;
    ASSERT_TRUE(Attach(std::move(plain_options)));
    EXPECT_EQ(Attach(std::move(options)).has_value(), !has_other_writer);
  }
}

TEST_F(OwnershipPolicyTest, HandoverAdmitsOnlyADestinationThatConnectedUnderIt) {
  OpenHandover();
  for (const uint64_t generation : {uint64_t{0}, kHandoverGeneration - 1, kHandoverGeneration}) {
    WriterOptions options = MakeOptions("destination", 2, AttachPurpose::kRegisterDestination);
    options.handover_generation = generation;
    EXPECT_EQ(Attach(std::move(options)).has_value(), generation == kHandoverGeneration);
  }
}

TEST_F(OwnershipPolicyTest, MigratedGuestGetsNoFreeVolumeWithoutAnIncompleteHandover) {
  const auto attach_guest = [this] {
    WriterOptions options = MakeOptions("destination", 2);
    options.requires_handover = true;
    return Attach(std::move(options));
  };
  ASSERT_TRUE(Release("source", 1));
  EXPECT_THAT(attach_guest().error().message,
              HasSubstr("`walbd volume handover start db0 --to destination`"));
  OpenHandover();
  ASSERT_TRUE(Attach(MakeOptions("destination", 0, AttachPurpose::kRevoke, AttachMode::kForced)));
  EXPECT_FALSE(attach_guest());
  EXPECT_TRUE(Attach(MakeOptions("destination", 3)));
}

TEST_F(OwnershipPolicyTest, OldestFencedVmIsForgottenAndStillCannotResume) {
  for (uint32_t process_id = 2; process_id <= kMaxFencedVmCount + 1; ++process_id) {
    Revoke();
    EXPECT_EQ(GetRefusal(MakeOptions("source", 1)), ErrorCode::kPermissionDenied);
    ASSERT_TRUE(Attach(MakeOptions("source", process_id)));
  }
  Revoke();
  EXPECT_EQ(GetRecord().fenced_vms.size(), kMaxFencedVmCount);
  EXPECT_EQ(GetRecord().fenced_vms.front(), MakeVm(2));
  EXPECT_EQ(GetRefusal(MakeResumingOptions("source", 1)), ErrorCode::kPermissionDenied);
}

TEST_F(OwnershipPolicyTest, VmResumesIntoTheFirstRecordOnlyOfAVolumeThatHadAClient) {
  state_ = {.record = OwnershipRecord()};
  EXPECT_EQ(GetRefusal(MakeResumingOptions("source", 1)), ErrorCode::kPermissionDenied);
  state_.last_session_id = 5;
  ASSERT_TRUE(
      Attach(MakeOptions("controller", 0, AttachPurpose::kServe, AttachMode::kMaintenance)));
  EXPECT_TRUE(Attach(MakeResumingOptions("source", 1)));
}

TEST_F(OwnershipPolicyTest, WithoutARecordOnlyTheHandoverTagRefuses) {
  state_ = {};
  OpenHandover();
  EXPECT_FALSE(Attach(MakeResumingOptions("other", 2))->state.record);
  ASSERT_TRUE(Attach(MakeOptions("destination", 3, AttachPurpose::kServe, AttachMode::kForced)));
  EXPECT_THAT(Attach(MakeOptions("source", 1)).error().message,
              HasSubstr("was handed over to destination"));
}

TEST_F(OwnershipPolicyTest, OnlyABootingVmAtTheDestinationSucceedsARecoveredSource) {
  OpenHandover();
  GetRecord().ApplyForcedRecovery(kHandoverGeneration + 1);
  const auto register_migrated_guest = [this] {
    WriterOptions options = MakeOptions("destination", 2, AttachPurpose::kRegisterDestination);
    options.requires_handover = true;
    return Attach(std::move(options));
  };
  EXPECT_FALSE(register_migrated_guest());
  EXPECT_FALSE(Attach(MakeOptions("source", 3)));
  ASSERT_TRUE(Register(4));
  EXPECT_EQ(GetOwnerId(), 4);
  EXPECT_THAT(GetRecord().fenced_vms, ElementsAre(MakeVm(1)));
  ASSERT_TRUE(Release("destination", 4));
  EXPECT_FALSE(register_migrated_guest());
}

TEST_F(OwnershipPolicyTest, ReadOnlySessionKeepsTheLastWriter) {
  const uint64_t writer_id = GetRecord().last_writer_session_id;
  ASSERT_TRUE(Release("source", 1));
  WriterOptions options = MakeOptions("source", 0);
  options.is_read_only = true;
  ASSERT_TRUE(Attach(std::move(options)));
  EXPECT_EQ(GetRecord().last_writer_session_id, writer_id);
  ASSERT_TRUE(Attach(MakeOptions("source", 0)));
  EXPECT_NE(GetRecord().last_writer_session_id, writer_id);
}

TEST_F(OwnershipPolicyTest, FirstWriteOfTheDestinationFencesTheSourceAndEndsItsGrant) {
  OpenHandover();
  layout_.settings.granted_gateways = {"destination", "source"};
  const uint64_t source_session_id = state_.last_session_id;
  EXPECT_EQ(Register(2)->contention_rule, ContentionRule::kDisplace);
  EXPECT_EQ(state_.last_session_id, source_session_id);
  EXPECT_FALSE(Register(3));
  EXPECT_FALSE(Register(0));
  EXPECT_TRUE(IsGatewayGranted(layout_.settings, GetRecord(), "source"));
  ASSERT_TRUE(Attach(MakeOptions("destination", 2, AttachPurpose::kServe, AttachMode::kForced)));
  EXPECT_EQ(GetOwnerId(), 2);
  EXPECT_THAT(GetRecord().fenced_vms, ElementsAre(MakeVm(1)));
  EXPECT_FALSE(IsGatewayGranted(layout_.settings, GetRecord(), "source"));
  EXPECT_TRUE(IsGatewayGranted(layout_.settings, GetRecord(), "destination"));
}

TEST_F(OwnershipPolicyTest, DestinationThatHasExitedIsReplaced) {
  OpenHandover();
  ASSERT_TRUE(Register(2));
  exited_ids_.insert(2);
  EXPECT_TRUE(Register(3));
}

TEST_F(OwnershipPolicyTest, HandoverAdmitsAMigratedVmButNoEarlierOwner) {
  const auto make_options = [this](bool has_been_served) {
    WriterOptions options = MakeOptions("destination", 2, AttachPurpose::kRegisterDestination);
    (has_been_served ? options.resumes_attachment : options.requires_handover) = true;
    return options;
  };
  EXPECT_EQ(GetRefusal(make_options(false)), ErrorCode::kPermissionDenied);
  OpenHandover();
  EXPECT_EQ(GetRefusal(make_options(true)), ErrorCode::kPermissionDenied);
  EXPECT_TRUE(Attach(make_options(false)));
  EXPECT_TRUE(Attach(make_options(true)));
}

TEST_F(OwnershipPolicyTest, DestinationSucceedsASourceThatWritesNothingAfterTheEnd) {
  OpenHandover();
  ASSERT_TRUE(Register(2));
  AppendEntry();
  layout_.settings.handover.reset();
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(Attach(MakeResumingOptions("source", 1)));
  EXPECT_EQ(GetRefusal(MakeResumingOptions("destination", 2)), ErrorCode::kConflict);
  ASSERT_TRUE(Release("source", 1));
  EXPECT_EQ(GetOwnerId(), 2);
}

TEST_F(OwnershipPolicyTest, DestinationOfAnEndedHandoverCannotUseTheNextOne) {
  OpenHandover();
  ASSERT_TRUE(Register(2));
  layout_.settings.handover = Handover{"destination", kHandoverGeneration + 2};
  EXPECT_EQ(Register(2).error().code, ErrorCode::kConflict);
  EXPECT_EQ(GetOwnerId(), 1);
}

TEST_F(OwnershipPolicyTest, SourceThatWritesAfterTheEndHasNoSuccessor) {
  OpenHandover();
  ASSERT_TRUE(Register(2));
  layout_.settings.handover.reset();
  ASSERT_TRUE(Attach(MakeResumingOptions("source", 1)));
  AppendEntry();
  ASSERT_TRUE(Release("source", 1));
  EXPECT_EQ(GetRecord().FindHolder(), nullptr);
  EXPECT_THAT(GetRecord().fenced_vms, ElementsAre(MakeVm(2)));
}

TEST_F(OwnershipPolicyTest, WriteFencesTheDestinationOnlyAfterASwitchover) {
  const auto report_step = [this](MigrationStep step) {
    WriterOptions options = MakeResumingOptions("source", 1);
    options.migration_step = step;
    ASSERT_TRUE(Attach(std::move(options)));
  };
  OpenHandover();
  ASSERT_TRUE(Register(2));
  report_step(MigrationStep::kSwitchover);
  report_step(MigrationStep::kPreCopy);
  AppendEntry();
  report_step(MigrationStep::kSwitchover);
  ASSERT_TRUE(Register(2));
  AppendEntry();
  EXPECT_EQ(GetRefusal(MakeOptions("destination", 2, AttachPurpose::kServe, AttachMode::kForced)),
            ErrorCode::kPermissionDenied);
  EXPECT_TRUE(Register(3));
  EXPECT_EQ(GetOwnerId(), 1);
}

TEST_F(OwnershipPolicyTest, RevocationFencesTheDestinationOnlyWhileTheLogIsUnsynced) {
  const auto report_log = [this](std::optional<bool> is_unsynced) {
    WriterOptions options = MakeResumingOptions("source", 1);
    options.has_unsynced_log = is_unsynced;
    ASSERT_TRUE(Attach(std::move(options)));
  };
  OpenHandover();
  report_log(true);
  report_log(std::nullopt);
  WriterOptions options = MakeOptions("destination", 2, AttachPurpose::kRegisterDestination);
  options.requires_handover = true;
  ASSERT_TRUE(Attach(std::move(options)));
  const OwnershipState unsynced_state = state_;
  Revoke("source");
  EXPECT_THAT(GetRecord().fenced_vms, ElementsAre(MakeVm(2), MakeVm(1)));
  state_ = unsynced_state;
  report_log(false);
  Revoke("source");
  EXPECT_EQ(GetOwnerId(), 2);
}

TEST_F(OwnershipPolicyTest, OnlyTheReleaseOfASourceWithAnUnsyncedLogPromotesTheDestination) {
  OpenHandover();
  WriterOptions options = MakeResumingOptions("source", 1);
  options.has_unsynced_log = true;
  ASSERT_TRUE(Attach(std::move(options)));
  ASSERT_TRUE(Register(2));
  exited_ids_.insert(1);
  EXPECT_TRUE(Attach(MakeOptions("source", 0, AttachPurpose::kServe, AttachMode::kMaintenance)));
  EXPECT_EQ(GetOwnerId(), 1);
  ASSERT_TRUE(Release("source", 1));
  EXPECT_EQ(GetOwnerId(), 2);
}

TEST_F(OwnershipPolicyTest, ReleaseAfterARestartKeepsTheMarkForThePromotedDestination) {
  OpenHandover();
  WriterOptions options = MakeResumingOptions("source", 1);
  options.has_unsynced_log = true;
  ASSERT_TRUE(Attach(std::move(options)));
  ASSERT_TRUE(Register(2));
  options = MakeOptions("source", 1, AttachPurpose::kRelease);
  options.fenced_handover_generation = kUnverifiedHandoverGeneration;
  ASSERT_TRUE(Attach(std::move(options)));
  EXPECT_EQ(GetOwnerId(), 2);
  EXPECT_EQ(GetRecord().outdated_handover_generation, kHandoverGeneration);
  EXPECT_FALSE(GetRecord().HasUnsyncedLog(kHandoverGeneration));
  EXPECT_TRUE(Attach(MakeResumingOptions("destination", 2)));
}

TEST_F(OwnershipPolicyTest, OnlyTheReleaseOfASourceWithoutASwitchoverPromotesTheDestination) {
  OpenHandover();
  ASSERT_TRUE(Register(2));
  exited_ids_.insert(1);
  EXPECT_TRUE(Attach(MakeOptions("source", 0, AttachPurpose::kServe, AttachMode::kMaintenance)));
  EXPECT_EQ(GetOwnerId(), 1);
  ASSERT_TRUE(Release("source", 1));
  EXPECT_EQ(GetOwnerId(), 2);
}

TEST_F(OwnershipPolicyTest, ReleaseClearsAnUnsyncedLog) {
  OpenHandover();
  WriterOptions options = MakeResumingOptions("source", 1);
  options.has_unsynced_log = true;
  ASSERT_TRUE(Attach(std::move(options)));
  ASSERT_TRUE(Release("source", 1));
  options = MakeOptions("destination", 2, AttachPurpose::kRegisterDestination);
  options.requires_handover = true;
  EXPECT_TRUE(Attach(std::move(options)));
}

TEST_F(OwnershipPolicyTest, ForcedAttachRechecksTheSwitchover) {
  OpenHandover();
  ASSERT_TRUE(Register(2));
  for (const MigrationStep step :
       {MigrationStep::kSwitchover, MigrationStep::kPreCopy, MigrationStep::kSwitchover}) {
    WriterOptions options = MakeResumingOptions("source", 1);
    options.migration_step = step;
    ASSERT_TRUE(Attach(std::move(options)));
    const OwnershipState previous_state = state_;
    options = MakeOptions("destination", 2, AttachPurpose::kServe, AttachMode::kForced);
    options.has_waiting_write = true;
    options.switchover_rule = SwitchoverRule::kRequired;
    const bool is_admitted = step == MigrationStep::kSwitchover;
    EXPECT_EQ(Attach(std::move(options)).has_value(), is_admitted);
    EXPECT_EQ(GetOwnerId(), is_admitted ? 2 : 1);
    state_ = previous_state;
  }
}

TEST_F(OwnershipPolicyTest, WaitingWriteIsNoSwitchoverAndIsFencedByAWriteOfTheSource) {
  OpenHandover();
  WriterOptions options = MakeOptions("destination", 2, AttachPurpose::kRegisterDestination);
  options.has_waiting_write = true;
  ASSERT_TRUE(Attach(std::move(options)));
  options = MakeResumingOptions("source", 1);
  options.migration_step = MigrationStep::kPreCopy;
  ASSERT_TRUE(Attach(std::move(options)));
  EXPECT_FALSE(GetRecord().destination.value().HasSwitchedOver());
  AppendEntry();
  ASSERT_TRUE(Release("source", 1));
  EXPECT_THAT(GetRecord().fenced_vms, ElementsAre(MakeVm(2)));
}

TEST_F(OwnershipPolicyTest, PlainReaderNeitherWritesBesideTheDestinationNorFencesIt) {
  ASSERT_TRUE(Release("source", 1));
  OpenHandover();
  ASSERT_TRUE(Register(2));
  EXPECT_FALSE(Attach(MakeOptions("source", 0), /*has_attached=*/true));
  layout_.settings.handover.reset();
  WriterOptions options = MakeOptions("source", 0);
  options.is_read_only = true;
  EXPECT_FALSE(Attach(std::move(options), /*has_attached=*/true));
  EXPECT_TRUE(Attach(MakeResumingOptions("destination", 2)));
}

TEST_F(OwnershipPolicyTest, PlainSourceKeepsTheVolumeAfterTheEndOnlyIfItsSessionContinues) {
  ASSERT_TRUE(Release("source", 1));
  ASSERT_TRUE(Attach(MakeOptions("source", 0)));
  OpenHandover();
  WriterOptions plain_options = MakeOptions("source", 0);
  ASSERT_TRUE(Attach(MakeOptions("source", 0)));
  const SessionState plain_session{state_.last_session_id, /*has_attached=*/true};
  ASSERT_TRUE(Register(2));
  EXPECT_TRUE(DecideOwnership(plain_options, plain_session, state_));
  EXPECT_EQ(GetRefusal(MakeOptions("source", 0)), ErrorCode::kConflict);
  layout_.settings.handover.reset();
  EXPECT_THAT(Attach(MakeOptions("source", 0)).error().message, HasSubstr("(VM process 2)"));
  plain_options = MakeOptions("source", 0);
  state_ = DecideOwnership(plain_options, plain_session, state_).value().state;
  AppendEntry();
  EXPECT_TRUE(GetRecord().destination);
  AppendEntry();  // A write.
  EXPECT_TRUE(Attach(MakeOptions("source", 0), /*has_attached=*/true));
  EXPECT_THAT(GetRecord().fenced_vms, ElementsAre(MakeVm(2)));
}

TEST_F(OwnershipPolicyTest, RevocationAtOneGatewaySparesTheOtherVmOfAHandover) {
  OpenHandover();
  ASSERT_TRUE(Register(2));
  const uint64_t source_session_id = state_.last_session_id;
  Revoke("destination");
  EXPECT_EQ(GetOwnerId(), 1);
  EXPECT_EQ(state_.last_session_id, source_session_id);
  ASSERT_TRUE(Register(3));
  Revoke("source");
  EXPECT_EQ(GetOwnerId(), 3);
  EXPECT_THAT(GetRecord().fenced_vms, ElementsAre(MakeVm(2), MakeVm(1)));
}

}  // namespace
}  // namespace walbd
