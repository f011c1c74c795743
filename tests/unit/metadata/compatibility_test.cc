// Every release reads the etcd records that version 0.1.0 wrote. The texts never change
// (tests/fixtures/README.md).

#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

#include "metadata/keys.h"
#include "metadata/records.h"
#include "metadata/registration.h"
#include "protocol/layout_signature.h"
#include "tests/unit/metadata/sample_records.h"
#include "tests/unit/metadata/simulated_fixture.h"

namespace walbd {
namespace {

constexpr const char* kVolumeText =
    R"({"generation":9,"id":"f000000000000001","members":[)"
    R"(["0000000000000011","0000000000000021","a:1","voter"],)"
    R"(["0000000000000012","0000000000000022","b:2","voter"],)"
    R"(["0000000000000013","0000000000000023","c:3","leaving"],)"
    R"(["0000000000000014","0000000000000024","d:4","joining"],)"
    R"(["0000000000000015","0000000000000025","e:5","learner"]],)"
    R"("move":["0000000000000013","balance"],"name":"vm1","settings":{)"
    R"("byte_limit":{"burst":4,"per_second":3},)"
    R"("handover":{"destination":"gateway1","generation":8},"importing":false,"read_only":true,)"
    R"("request_limit":{"burst":2,"per_second":1}},)"
    R"("signature":["177283a23c0c721e","fdb558fe054ca760"],)"
    R"("size_bytes":8192,"state":"active","version":1})";

template <typename Record>
Record DecodeValue(const std::string& value) {
  Result<Record> record = DecodeRecord<Record>({.value = value});
  EXPECT_TRUE(record) << record.error().message;
  return record.value_or(Record());
}

TEST(Version1Records, VolumeHasItsKeyFieldsAndSignature) {
  EXPECT_EQ(keys::GetVolumeKey("vm1"), "/walbd/catalog/volumes/d/vm1");
  const auto volume = DecodeValue<VolumeRecord>(kVolumeText);
  const VolumeRecord expected{
      .layout = {.volume_id = 0xf000'0000'0000'0001,
                 .generation = 9,
                 .name = "vm1",
                 .size_bytes = 8192,
                 .members = {{0x11, {0x21, "a:1"}, MemberRole::kVoter},
                             {0x12, {0x22, "b:2"}, MemberRole::kVoter},
                             {0x13, {0x23, "c:3"}, MemberRole::kLeaving},
                             {0x14, {0x24, "d:4"}, MemberRole::kJoining},
                             {0x15, {0x25, "e:5"}, MemberRole::kLearner}},
                 .settings = {.request_limit = {.per_second = 1, .burst = 2},
                              .byte_limit = {.per_second = 3, .burst = 4},
                              .is_read_only = true,
                              .handover = Handover{"gateway1", 8}},
                 .signature = ComputeSignature(volume.layout, LayoutKey{1, 2, 3})},
      .state = VolumeState::kActive,
      .move = ReplicaMove{0x13, MoveReason::kBalance}};
  EXPECT_EQ(volume, expected);
}

TEST(Version1Records, VolumeHasEachStateAndMoveReason) {
  const auto decode_with = [](const char* from, const char* to) {
    return DecodeValue<VolumeRecord>(absl::StrReplaceAll(kVolumeText, {{from, to}}));
  };
  EXPECT_EQ(decode_with("active", "creating").state, VolumeState::kCreating);
  EXPECT_EQ(decode_with("active", "recovering").state, VolumeState::kRecovering);
  EXPECT_EQ(decode_with("active", "deleting").state, VolumeState::kDeleting);
  EXPECT_EQ(decode_with("balance", "drain").move, (ReplicaMove{0x13, MoveReason::kDrain}));
  EXPECT_EQ(decode_with("balance", "separate").move, (ReplicaMove{0x13, MoveReason::kSeparate}));
}

TEST(Version1Records, OtherRecordsHaveTheirFields) {
  EXPECT_EQ(DecodeValue<ClusterRecord>(R"({"id":"00000000000000ab","version":1})").cluster_id,
            0xab);
  EXPECT_EQ(DecodeValue<NodeRecord>(
                R"({"name":"node0","rack":"r","stores":[{"address":"a:1","failure":"sync failed",)"
                R"("id":"0000000000000021","reservable_bytes":5}],"version":1})"),
            (NodeRecord{"node0", "r", {{{0x21, "a:1"}, 5, "sync failed"}}}));
  EXPECT_EQ(DecodeValue<GatewayRecord>(R"({"name":"g","nbd_addresses":["unix:/s","a:2"],)"
                                       R"("version":1,"vhost_user_directory":"/d"})"),
            (GatewayRecord{"g", {"unix:/s", "a:2"}, "/d"}));
  auto progress = DecodeValue<ProgressRecord>(
      R"({"stores":[{"boot_count":2,"durable_position":3,"id":"0000000000000021"}],"version":1})");
  EXPECT_EQ(progress.stores[0x21], (StoreProgress{.boot_count = 2, .durable_position = 3}));
}

using NewerRecordTest = SimulatedFixture;

TEST_F(NewerRecordTest, RegistrationDoesNotOverwriteIt) {
  const std::string value = R"({"version":1000})";
  const std::string node_key = keys::kNodePrefix + std::string("node0");
  const std::string gateway_key = keys::kGatewayPrefix + std::string("gateway0");
  ASSERT_TRUE(Await(store_.Commit({.mutations = {{node_key, value}, {gateway_key, value}}})));
  const Registration node(loop_, store_, MakeNodeRecord("node0", 1));
  const Registration gateway(loop_, store_, GatewayRecord{.name = "gateway0"});
  simulation_.RunFor(10s);
  EXPECT_EQ(Await(store_.Get(node_key))->value, value);
  EXPECT_EQ(Await(store_.Get(gateway_key))->value, value);
}

}  // namespace
}  // namespace walbd
