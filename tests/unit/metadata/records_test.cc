#include "metadata/records.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "base/codec.h"
#include "tests/unit/metadata/sample_records.h"

namespace walbd {
namespace {

template <typename Record>
Result<Record> DecodeRecordValue(const std::string& value) {
  return DecodeRecord<Record>({.key = "the-key", .value = value});
}

TEST(ValidateName, AcceptsOnlyShortPortableNames) {
  for (const std::string& name :
       {std::string("a"), std::string("0.b_C-d"), std::string(kMaxNameLength, 'x')}) {
    EXPECT_TRUE(ValidateName("volume", name)) << name;
  }
  for (const std::string& name :
       {std::string(), std::string("-a"), std::string(".."), std::string("a/b"), std::string("a b"),
        std::string("\xc3\xa9"), std::string("a\0b", 3), std::string(kMaxNameLength + 1, 'x')}) {
    EXPECT_FALSE(ValidateName("volume", name)) << name;
  }
}

TEST(ValidateName, ErrorEscapesAndTruncatesTheName) {
  const std::string message =
      ValidateName("node", "a\nb" + std::string(100'000, 'x')).error().message;
  EXPECT_THAT(message, testing::StartsWith(R"(invalid node name "a\nb)"));
  EXPECT_LT(message.size(), 400);
}

TEST(Records, RoundTrip) {
  VolumeRecord volume = MakeVolumeRecord("vm1");
  volume.layout.members.back().role = MemberRole::kLeaving;
  volume.layout.members.push_back({4, {14, "d:1"}, MemberRole::kJoining});
  volume.layout.signature = {1, UINT64_MAX};
  volume.state = VolumeState::kRecovering;
  EXPECT_EQ(DecodeRecordValue<VolumeRecord>(EncodeRecord(volume)).value(), volume);

  NodeRecord node = MakeNodeRecord("node0", UINT64_MAX);
  node.stores.push_back({.failure = "sync failed"});
  EXPECT_EQ(DecodeRecordValue<NodeRecord>(EncodeRecord(node)).value(), node);

  const GatewayRecord gateway{"gateway0", {"unix:/run/nbd.sock", "127.0.0.1:22000"}};
  EXPECT_EQ(DecodeRecordValue<GatewayRecord>(EncodeRecord(gateway)).value(), gateway);

  const ProgressRecord progress{{{7, {1, UINT64_MAX}}}};
  EXPECT_EQ(DecodeRecordValue<ProgressRecord>(EncodeRecord(progress))->stores, progress.stores);
}

TEST(Records, InvalidUtf8InAFailureTextIsEncodable) {
  NodeRecord node = MakeNodeRecord("node0", 1);
  node.stores.front().failure = "cannot open /dev/\xff";
  EXPECT_THAT(DecodeRecordValue<NodeRecord>(EncodeRecord(node))->stores.front().failure,
              testing::StartsWith("cannot open"));
}

TEST(Records, NewerVersionIsUnsupportedAndUnknownFieldIsIgnored) {
  EXPECT_EQ(
      DecodeRecordValue<ClusterRecord>(fmt::format(R"({{"version": {}}})", kFormatVersion + 1))
          .error()
          .code,
      ErrorCode::kUnsupported);
  EXPECT_EQ(DecodeRecordValue<ClusterRecord>(R"({"version": 1, "id": "ff", "x": 0})")->cluster_id,
            255);
}

TEST(Records, UnknownRequiredFeatureIsRefusedByName) {
  const Result<ClusterRecord> record = DecodeRecordValue<ClusterRecord>(
      R"({"version": 4, "id": "ff", "required_features": ["later"]})");
  ASSERT_FALSE(record);
  EXPECT_EQ(record.error().code, ErrorCode::kUnsupported);
  EXPECT_THAT(record.error().message, testing::HasSubstr("the feature 'later'"));
  EXPECT_TRUE(
      DecodeRecordValue<ClusterRecord>(R"({"version": 4, "id": "ff", "required_features": []})"));
}

TEST(Records, UnsettledHandoverNeedsVersion2) {
  VolumeRecord record = MakeVolumeRecord("vm1");
  record.layout.settings.unsettled_handover = Handover{"gateway1", 8};
  const std::string value = EncodeRecord(record);
  EXPECT_THAT(value, testing::HasSubstr("\"version\":2"));
  EXPECT_EQ(DecodeRecordValue<VolumeRecord>(value).value().layout, record.layout);
}

TEST(Records, UnsettledDetachOfAllGatewaysSurvivesBothEncodings) {
  VolumeRecord record = MakeVolumeRecord("vm1");
  record.layout.settings.unsettled_detach = GrantRemoval();
  const std::string value = EncodeRecord(record);
  EXPECT_THAT(value, testing::HasSubstr("\"version\":2"));
  EXPECT_EQ(DecodeRecordValue<VolumeRecord>(value).value().layout, record.layout);
  VolumeLayout decoded;
  ASSERT_TRUE(Decode(Encode(record.layout), decoded));
  EXPECT_EQ(decoded, record.layout);
}

TEST(Records, MalformedVolumeNamesItsKey) {
  const std::string valid = EncodeRecord(MakeVolumeRecord("vm1"));
  const std::vector<std::pair<std::string, std::string>> edits{
      {valid, ""},           {valid, "[]"},
      {"active", "idle"},    {"voter", "learner"},
      {"1073741824", "-1"},  {"1073741824", "4097"},
      {"vm1", "a/b"},        {"ffffffffffffffff", "xyz"},
      {",\"voter\"", ""},    {"0000000000000002", "0000000000000001"},
      {"members", "member"}, {"\"generation\":1", "\"generation\":1.5"}};
  for (const auto& [from, to] : edits) {
    const auto record = DecodeRecordValue<VolumeRecord>(absl::StrReplaceAll(valid, {{from, to}}));
    ASSERT_FALSE(record) << from << " -> " << to;
    EXPECT_EQ(record.error().code, ErrorCode::kCorruption);
    EXPECT_THAT(record.error().message, testing::HasSubstr("the-key"));
  }
}

}  // namespace
}  // namespace walbd
