// What a store lets a modified gateway do with a confined certificate.

#include <gmock/gmock.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "controller/attachment_admin.h"
#include "controller/settings_update.h"
#include "protocol/validation.h"
#include "replica/confined_links.h"
#include "tests/sim/scenarios/recorded_exchange.h"
#include "tests/sim/scenarios/scenario.h"
#include "tests/sim/scenarios/warning_log.h"

namespace walbd::sim {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

constexpr size_t kOwn = 0;  // Volume indexes.
constexpr size_t kOther = 1;
constexpr uint64_t kEpoch = 100;

// The second gateway is confined, has a grant of volume kOwn, and talks to the store of node kA.
class ConfinementTest : public testing::Test {
 protected:
  ConfinementTest() {
    gateway_.GetProcess().SetIdentity(
        {.role = Role::kGateway, .name = gateway_.GetName(), .is_confined = true, .key_id = 1});
    scenario_.GetControllers().front().Kill();
    SetGrants(kOwn, {gateway_.GetName()});
  }

  VolumeLayout GetLayout(size_t volume_index) {
    return scenario_.GetLayout(scenario_.GetVolume(volume_index));
  }
  uint64_t GetReplicaId(size_t volume_index) {
    const VolumeLayout layout = GetLayout(volume_index);
    return std::ranges::find(layout.members, store_, &Member::store)->replica_id;
  }
  ReplicaStatus FetchStatus(size_t volume_index) {
    return scenario_.FetchReplicaStatus(kA, volume_index).value();
  }

  void SetGrants(size_t volume_index, const std::vector<std::string>& names) {
    const SettingsEditor edit = [&](const VolumeStatus&, VolumeSettings& settings) {
      settings.granted_gateways = names;
      return Status();
    };
    ASSERT_TRUE(scenario_.GetSimulation().RunTask(
        UpdateSettings(scenario_.GetAdminAccess(), GetLayout(volume_index).name, edit)));
  }

  AttachRequest MakeAttach(size_t volume_index) {
    return {.request_id = 1,
            .replica_id = GetReplicaId(volume_index),
            .epoch = kEpoch,
            .session_id = 1,
            .owner_name = gateway_.GetName(),
            .layout = GetLayout(volume_index)};
  }
  static FollowRequest MakeFollow() { return {.epochs = {{.epoch = kEpoch, .first_seq = 1}}}; }

  void Send(RecordedExchange& recorded, const auto& message) {
    recorded.exchange.Send(message);
    scenario_.RunFor(100ms);
  }
  std::unique_ptr<RecordedExchange> Open(const auto& first_message) {
    auto recorded = std::make_unique<RecordedExchange>(gateway_.GetStoreClient(), store_);
    Send(*recorded, first_message);
    return recorded;
  }
  auto Call(auto request) {
    return scenario_.GetSimulation().RunTask(
        gateway_.GetStoreClient().Call(store_, std::move(request), 3s));
  }

  // The refusal has no field but its reason.
  void ExpectRefusal(const AttachRequest& request, RejectionReason reason) {
    const std::vector<Rejection> rejections = Open(request)->ListReplies<Rejection>();
    ASSERT_EQ(rejections.size(), 1);
    EXPECT_EQ(Encode(rejections.front()), Encode(Rejection{.request_id = 1, .reason = reason}));
  }

  Scenario scenario_{1, {.volume_block_counts = {64, 64}}};
  GatewayHost& gateway_ = scenario_.GetGateway(kSecondGateway);
  const StoreAddress store_ = scenario_.GetNode(kA).GetReport().record.store;
};

TEST(ConfinedGatewayTest, ReadsOfManyVolumesOverASlowLinkCloseNoConnection) {
  constexpr size_t kVolumeCount = 40;
  constexpr int kReadDepth = 16;
  Scenario scenario(1, {.gateway_access = GatewayAccess::kConfined,
                        .volume_block_counts = std::vector<uint64_t>(kVolumeCount, kMaxReadBlocks),
                        .node = {.disk_size = 8 * kGiB}});
  std::vector<Client*> clients;
  for (size_t index = 0; index < kVolumeCount; ++index) {
    clients.push_back(&scenario.Attach(kFirstGateway, AttachMode::kClient, {}, index));
    ASSERT_TRUE(clients.back()->session.IsAttached());
    clients.back()->session.Submit({RequestKind::kWrite, CellRange::FromBlocks(0, kMaxReadBlocks)});
    scenario.WaitUntilIdle(*clients.back());
  }
  scenario.GetNode(kC).Kill();
  scenario.RunFor(10s);
  // Every read reaches the disks of both remaining nodes before the first reply.
  for (const size_t node_index : {kA, kB}) {
    NodeHost& node = scenario.GetNode(node_index);
    node.GetDisk().GetOptions().get_extra_delay = [](DiskOperation operation, uint64_t, uint64_t) {
      return operation == DiskOperation::kRead ? 200ms : 0ms;
    };
    scenario.GetNetwork().SetBandwidth(node.GetName(), 64 * kMiB);
  }
  const WarningLog warnings;
  for (Client* client : clients) {
    for (int index = 0; index < kReadDepth; ++index) {
      client->session.Submit({RequestKind::kRead, CellRange::FromBlocks(0, kMaxReadBlocks)});
    }
  }
  // A store checks its limit when messages arrive.
  scenario.RunFor(500ms);
  for (Client* client : clients) scenario.BeginWrite(*client, 0);
  for (Client* client : clients) scenario.WaitUntilIdle(*client);
  EXPECT_THAT(warnings.GetText(), testing::Not(testing::HasSubstr("MiB unread")));
}

TEST_F(ConfinementTest, RequestsRevealOnlyGrantedReplicas) {
  for (const size_t volume_index : {kOwn, kOther}) {
    const uint64_t replica_id = GetReplicaId(volume_index);
    const auto layout = Call(GetLayoutRequest{replica_id});
    const auto blocks = Call(ReadBlocksRequest{.replica_id = replica_id, .ranges = {{0, 1}}});
    ASSERT_EQ(layout.has_value(), volume_index == kOwn);
    ASSERT_EQ(blocks.has_value(), volume_index == kOwn);
    if (volume_index == kOwn) continue;
    EXPECT_EQ(layout.error().code, ErrorCode::kPermissionDenied);
    EXPECT_EQ(blocks.error().code, ErrorCode::kPermissionDenied);
  }
  EXPECT_THAT(Call(GetStatusRequest()).value().replicas,
              ElementsAre(Field(&ReplicaStatus::replica_id, GetReplicaId(kOwn))));
  EXPECT_THAT(Call(GetStatusRequest{{{GetReplicaId(kOther)}}}).value().replicas, IsEmpty());
}

TEST_F(ConfinementTest, GrantPermitsNoRequestOfAnotherRole) {
  const uint64_t replica_id = GetReplicaId(kOwn);
  const auto expect_denied = [this](auto request) {
    EXPECT_EQ(Call(std::move(request)).error().code, ErrorCode::kPermissionDenied);
  };
  expect_denied(ListBlocksRequest{.replica_id = replica_id});
  expect_denied(HashBlocksRequest{{.replica_id = replica_id, .ranges = {{0, 1}}}});
  expect_denied(FetchEntriesRequest{.replica_id = replica_id});
  expect_denied(CreateReplicaRequest{.replica_id = replica_id, .layout = GetLayout(kOwn)});
  expect_denied(DeleteReplicaRequest{.replica_id = replica_id, .generation = 9, .force = true});
  expect_denied(SetLayoutRequest{.replica_id = replica_id, .layout = GetLayout(kOwn)});
  expect_denied(GetActivityRequest());
}

TEST_F(ConfinementTest, NoLayoutOpensAnotherVolume) {
  SetGrants(kOther, {gateway_.GetName()});
  AttachRequest request = MakeAttach(kOther);
  request.mode = AttachMode::kForced;
  request.acknowledged = {kEpoch, 1000};
  SetGrants(kOther, {});
  Client& owner = scenario_.Attach(kFirstGateway, AttachMode::kClient, {}, kOther);
  const uint64_t write_id = scenario_.WriteBlock(owner, 0);
  const uint64_t promised_epoch = FetchStatus(kOther).promised_epoch;

  ExpectRefusal(request, RejectionReason::kNotGranted);  // It is signed, and has the ended grant.
  ++request.layout.generation;
  ExpectRefusal(request, RejectionReason::kNotGranted);
  request.layout.AdvanceMembership();
  ExpectRefusal(request, RejectionReason::kInvalidSignature);
  request.layout = GetLayout(kOwn);
  request.layout.AdvanceMembership(100);
  request.layout.signature = ComputeSignature(request.layout, kLayoutKey);
  ExpectRefusal(request, RejectionReason::kNotGranted);

  const auto refused = Open(MakeAttach(kOther));
  refused->replies.clear();
  Send(*refused, MakeFollow());
  Send(*refused, ReadRequest{.blocks = {0, 1}});
  Send(*refused, AppendRequest{.entry = {.kind = EntryKind::kZero, .blocks = {0, 1}}});
  Send(*refused, MarkRequest{.confirmation_round = 1});
  Send(*refused, CatchUpRequest());
  Send(*refused, VolumeActivity());
  Send(*refused, DetachRequest());
  EXPECT_THAT(refused->replies, IsEmpty());
  EXPECT_EQ(FetchStatus(kOther).promised_epoch, promised_epoch);
  EXPECT_EQ(FetchStatus(kOther).state, ReplicaState::kFollowing);
  EXPECT_EQ(scenario_.ReadBlock(owner, 0), write_id);
}

TEST_F(ConfinementTest, ReplicaThatMissedTheGrantAcceptsItsSignedLayout) {
  scenario_.GetNode(kA).Kill();
  SetGrants(kOther, {gateway_.GetName()});
  scenario_.StartNodes({kA});
  EXPECT_EQ(Open(MakeAttach(kOther))->ListReplies<AttachReply>().size(), 1);
}

TEST_F(ConfinementTest, EndOfTheGrantEndsTheClaimOfAGatewayThatIgnoresIt) {
  const auto session = Open(MakeAttach(kOwn));
  Send(*session, MakeFollow());
  ASSERT_EQ(FetchStatus(kOwn).owner_name, gateway_.GetName());
  SetGrants(kOwn, {});
  scenario_.RunFor(100ms);
  session->replies.clear();
  Send(*session, ReadRequest{.blocks = {0, 1}});
  EXPECT_THAT(session->replies, IsEmpty());
  EXPECT_EQ(FetchStatus(kOwn).owner_session_id, 0);
}

TEST_F(ConfinementTest, GatewayNeitherPosesAsAnotherNorDisplacesIt) {
  const std::string other_name = scenario_.GetGateway(kFirstGateway).GetName();
  Client& owner = scenario_.Attach(kFirstGateway);
  const ReplicaStatus before = FetchStatus(kOwn);
  AttachRequest request = MakeAttach(kOwn);
  request.mode = AttachMode::kForced;
  EXPECT_THAT(Open(request)->ListReplies<Rejection>(),
              ElementsAre(Field(&Rejection::reason, RejectionReason::kOwned)));
  request.session_id = before.owner_session_id;
  EXPECT_TRUE(Open(request)->is_broken);
  request.owner_name = other_name;
  EXPECT_TRUE(Open(request)->is_broken);
  EXPECT_EQ(FetchStatus(kOwn).promised_epoch, before.promised_epoch);
  scenario_.WriteBlock(owner, 0);
}

OwnershipRecord MakeRecord(uint64_t epoch, const std::string& gateway_name) {
  const Holder holder{.attachment_id = 1, .gateway_name = gateway_name, .vm = VmIdentity()};
  return {.epoch = epoch, .attachments = Attachments{.holders = {holder}}};
}

TEST_F(ConfinementTest, RecordCannotNameAnotherGateway) {
  const auto session = Open(MakeAttach(kOwn));
  FollowRequest follow = MakeFollow();
  follow.ownership = MakeRecord(kEpoch, "another");
  Send(*session, follow);
  EXPECT_EQ(FetchStatus(kOwn).ownership, OwnershipRecord());
  follow.ownership = MakeRecord(kEpoch, gateway_.GetName());
  Send(*session, follow);
  EXPECT_EQ(FetchStatus(kOwn).ownership, follow.ownership);
  ASSERT_TRUE(scenario_.GetSimulation().RunTask(
      RevokeAttachment(scenario_.GetAdminAccess(), GetLayout(kOwn).name, std::nullopt)));
}

TEST_F(ConfinementTest, OwnershipProofIsValidOnlyForItsNamesVolumeAndEpoch) {
  SetGrants(kOther, {gateway_.GetName()});
  // Returns whether the replica saves a record that names `name`, and the proof of its promise.
  const auto propose_record = [&](size_t volume_index, uint64_t epoch, const std::string& name,
                                  const OwnershipProof& proof) {
    AttachRequest request = MakeAttach(volume_index);
    request.epoch = epoch;
    const auto session = Open(request);
    const FollowRequest follow{.epochs = {{.epoch = epoch, .first_seq = 1}},
                               .ownership = MakeRecord(epoch, name),
                               .ownership_proof = proof};
    Send(*session, follow);
    Send(*session, DetachRequest());
    return std::pair(FetchStatus(volume_index).ownership == follow.ownership,
                     session->ListReplies<AttachReply>().at(0).ownership_proof);
  };
  SetGrants(kOwn, {"another", gateway_.GetName()});
  ASSERT_TRUE(propose_record(kOwn, kEpoch, "another", {}).first);
  SetGrants(kOwn, {gateway_.GetName()});
  const OwnershipProof proof = propose_record(kOwn, kEpoch + 1, gateway_.GetName(), {}).second;
  ASSERT_THAT(proof.gateway_names, ElementsAre("another"));
  EXPECT_FALSE(propose_record(kOwn, kEpoch + 1, "third", {{"third"}, proof.signature}).first);
  EXPECT_FALSE(propose_record(kOther, kEpoch + 1, "another", proof).first);
  EXPECT_FALSE(propose_record(kOwn, kEpoch + 2, "another", proof).first);
  EXPECT_EQ(scenario_.GetEventCount("replica.foreign_record_ignored"), 3);
  ASSERT_TRUE(scenario_.GetSimulation().RunTask(
      RevokeAttachment(scenario_.GetAdminAccess(), GetLayout(kOwn).name, std::nullopt)));
}

TEST_F(ConfinementTest, EpochsCannotBeUsedUp) {
  AttachRequest request = MakeAttach(kOwn);
  request.epoch = kMaxLogCounter - 1;
  EXPECT_TRUE(Open(request)->is_broken);
  EXPECT_EQ(FetchStatus(kOwn).promised_epoch, 0);
}

// Epoch-start entries have no cost, so neither the window nor the throttle limits them.
TEST_F(ConfinementTest, EpochStartEntriesAreBounded) {
  AttachRequest request = MakeAttach(kOwn);
  request.epoch = 100'000;
  const auto session = Open(request);
  Send(*session, FollowRequest{.epochs = {{.epoch = request.epoch, .first_seq = request.epoch}}});
  for (uint64_t epoch = 1; epoch < request.epoch && !session->is_broken; ++epoch) {
    session->exchange.Send(
        AppendRequest{.entry = {.position = {epoch, epoch}, .kind = EntryKind::kEpochStart}});
    if (epoch % 500 == 0) scenario_.RunFor(1s);
  }
  EXPECT_TRUE(session->is_broken);
  EXPECT_LE(FetchStatus(kOwn).last_position.seq, ConfinedLinks::kMaxEpochCount + 1);
}

TEST_F(ConfinementTest, PromisesFramesAndConnectionsAreBounded) {
  AttachRequest request = MakeAttach(kOwn);
  const auto session = Open(request);
  for (size_t count = 0; count < 3 * ConfinedLinks::kMaxEpochCount; ++count) {
    ++request.epoch;
    session->exchange.Send(request);
  }
  scenario_.RunFor(1s);
  EXPECT_TRUE(session->is_broken);
  EXPECT_FALSE(Call(GetStatusRequest{std::vector<uint64_t>(ConfinedLinks::kMaxFrameSize)}));

  std::vector<std::unique_ptr<StoreClient>> clients;
  for (size_t count = 0; count < ConfinedLinks::kMaxConnectionCount; ++count) {
    clients.push_back(std::make_unique<StoreClient>(gateway_.GetProcess(), kClusterId));
    clients.back()->OpenConnection(store_);
  }
  scenario_.RunFor(1s);
  EXPECT_FALSE(Call(GetStatusRequest()));
  clients.pop_back();
  scenario_.RunFor(1s);
  EXPECT_TRUE(Call(GetStatusRequest()));
}

TEST_F(ConfinementTest, SuspectReplicaDoesNotDenyAGrantThatItHasLost) {
  NodeHost& node = scenario_.GetNode(kA);
  const DiskImage old_copy = node.GetDisk().TakeSnapshot();
  const AttachRequest request = MakeAttach(kOther);  // With the layout of a restored etcd.
  SetGrants(kOther, {gateway_.GetName()});
  scenario_.RunFor(30s);  // The node publishes its progress.
  node.Kill(KillMode::kCrash);
  node.GetDisk().RestoreSnapshot(old_copy);
  scenario_.StartNodes({kA});
  ASSERT_EQ(FetchStatus(kOther).state, ReplicaState::kSuspect);
  ExpectRefusal(request, RejectionReason::kSuspect);
}

TEST_F(ConfinementTest, FalseRollbackReportAffectsOnlyItsOwnReplica) {
  for (const bool is_forged : {false, true}) {
    const size_t volume_index = is_forged ? kOther : kOwn;
    SetGrants(volume_index, {gateway_.GetName()});
    AttachRequest request = MakeAttach(volume_index);
    const auto session = Open(request);
    Send(*session, MakeFollow());
    request.receipt = session->ListReplies<ProgressReceipt>().at(0);
    if (is_forged) request.receipt.progress.durable_position += kGiB;
    request.acknowledged = {kEpoch, 1000};
    request.acknowledged_run_id = request.receipt.run_id;
    ASSERT_TRUE(scenario_.GetSimulation().RunTask(scenario_.AddVolume(64)));
    scenario_.GetNode(kA).Kill(KillMode::kCrash);
    scenario_.StartNodes({kA});
    scenario_.RunFor(2s);
    Open(request);
    EXPECT_EQ(FetchStatus(volume_index).state, ReplicaState::kSuspect);
    EXPECT_NE(FetchStatus(scenario_.GetVolumes().size() - 1).state, ReplicaState::kSuspect);
  }
}

TEST_F(ConfinementTest, ReceiptProvesARollbackThatEtcdMissed) {
  Client& client = gateway_.AddNbdClient(scenario_.GetVolume(kOwn), {});
  scenario_.WaitUntil("the client attaches", [&] { return client.session.IsAttached(); });
  scenario_.RunFor(5s);
  NodeHost& node = scenario_.GetNode(kA);
  node.SetMetadataFaults({.is_partitioned = true});
  const DiskImage old_copy = node.GetDisk().TakeSnapshot();
  scenario_.WriteBlocks(client, 0, 64);
  scenario_.RunFor(2 * VolumeActivity::kInterval);
  node.Kill(KillMode::kCrash);
  node.GetDisk().RestoreSnapshot(old_copy);
  node.SetMetadataFaults({});
  scenario_.StartNodes({kA});
  scenario_.RunFor(2s);
  EXPECT_EQ(scenario_.GetEventCount("store.old_copy"), 0);
  EXPECT_EQ(FetchStatus(kOther).state, ReplicaState::kSuspect);
}

}  // namespace
}  // namespace walbd::sim
