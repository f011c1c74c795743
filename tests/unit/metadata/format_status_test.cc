#include "metadata/format_status.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "metadata/keys.h"
#include "metadata/registration.h"
#include "tests/unit/metadata/sample_records.h"
#include "tests/unit/metadata/simulated_fixture.h"

namespace walbd {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class FormatStatusTest : public SimulatedFixture {
 protected:
  FormatStatusTest() {
    EXPECT_TRUE(Await(catalog_.InitializeCluster(1, kMinRunningFormatVersion)));
    simulation_.RunFor(1s);
  }

  FormatStatus ReadStatus() { return Await(ReadFormatStatus(store_)).value(); }

  void RegisterGateway(const std::string& name, const std::string& value) {
    const Transaction transaction{
        .mutations = {{keys::kGatewayPrefix + name, value}, {keys::kLiveGatewayPrefix + name, ""}}};
    ASSERT_TRUE(Await(store_.Commit(transaction)));
  }

  Registration controller_{loop_, store_, ProcessRecord{.name = "controller0"}};
  Registration node_{loop_, store_, MakeNodeRecord("node0", 1)};
};

TEST_F(FormatStatusTest, RegistrationAfterTheReadingPreventsTheSwitch) {
  const FormatStatus status = ReadStatus();
  EXPECT_THAT(status.ListBlockers(), IsEmpty());
  RegisterGateway("gateway0", EncodeRecord(GatewayRecord{.name = "gateway0"}));
  EXPECT_EQ(Await(RaiseClusterFormatVersion(store_, status)).error().code, ErrorCode::kConflict);
  EXPECT_EQ(Await(catalog_.GetFormatVersion()).value(), 3);
}

TEST_F(FormatStatusTest, RefusedFeatureNamesWhatHoldsItBack) {
  RegisterGateway("gateway0", "malformed");
  const Status required = Await(catalog_.RequireFormatVersion(4, "a grant"));
  ASSERT_FALSE(required);
  EXPECT_THAT(required.error().message,
              HasSubstr("a grant needs format version 4, and the cluster has version 3 because "
                        "gateway gateway0 runs release 0.1"));
}

TEST_F(FormatStatusTest, StoppedProcessOfThisReleaseHoldsTheSwitchBack) {
  ASSERT_TRUE(Await(node_.Stop()));
  EXPECT_THAT(ReadStatus().ListBlockers(), ElementsAre(HasSubstr("node node0 is down")));
}

TEST_F(FormatStatusTest, OnlyANodeProvesAnEarlierSwitch) {
  RegisterGateway("gateway0", R"({"name":"gateway0","version":4})");
  EXPECT_FALSE(ReadStatus().HasLostSwitch());
  NodeRecord record = MakeNodeRecord("node0", 1);
  record.stores[0].format_version = 4;
  node_.UpdateRecord(record);
  simulation_.RunFor(1s);
  EXPECT_TRUE(ReadStatus().HasLostSwitch());
}

TEST_F(FormatStatusTest, LostSwitchIsRestoredOnlyToTheVersionOfTheStores) {
  const std::string backup = EncodeRecord(ClusterRecord{1, kFirstFormatVersion});
  ASSERT_TRUE(Await(store_.Commit({.mutations = {{keys::kCluster, backup}}})));
  RegisterGateway("gateway0", R"({"name":"gateway0","version":1,"max_format_version":3})");
  NodeRecord record = MakeNodeRecord("node0", 1);
  record.stores[0].format_version = kIntegrityFormatVersion;
  node_.UpdateRecord(record);
  simulation_.RunFor(1s);
  EXPECT_TRUE(Await(CheckClusterIsConverted(store_)));
  ASSERT_TRUE(Await(RaiseClusterFormatVersion(store_, ReadStatus())));
  EXPECT_EQ(Await(catalog_.GetFormatVersion()).value(), kIntegrityFormatVersion);
}

TEST_F(FormatStatusTest, UpdatedRecordReturnsAfterARestoreThatCausedNoFailure) {
  const std::string key = keys::kNodePrefix + std::string("node0");
  const std::string backup = Await(store_.Get(key))->value;
  NodeRecord record = MakeNodeRecord("node0", 1);
  record.stores[0].format_version = 4;
  node_.UpdateRecord(record);
  simulation_.RunFor(1s);
  ASSERT_TRUE(Await(store_.Commit({.mutations = {{key, backup}}})));
  simulation_.RunFor(kLeaseTimeToLive);
  EXPECT_TRUE(ReadStatus().HasLostSwitch());
}

class ClusterConversionTest : public SimulatedFixture {
 protected:
  void Put(const std::string& key, std::optional<std::string> value) {
    ASSERT_TRUE(Await(store_.Commit({.mutations = {{key, std::move(value)}}})));
  }

  void ExpectRefusal(const std::string& expected_text) {
    const Revision revision = Await(ReadFormatStatus(store_))->revision;
    const Status converted = Await(ConvertStoppedCluster(store_));
    ASSERT_FALSE(converted);
    EXPECT_THAT(converted.error().message, HasSubstr(expected_text));
    EXPECT_THAT(converted.error().message, HasSubstr("release 0.3 first"));
    EXPECT_EQ(Await(ReadFormatStatus(store_))->revision, revision);
  }

  void ExpectConversion() {
    EXPECT_EQ(Await(CheckClusterIsConverted(store_)).error().code, ErrorCode::kConflict);
    ASSERT_TRUE(Await(ConvertStoppedCluster(store_)));
    EXPECT_TRUE(Await(CheckClusterIsConverted(store_)));
    EXPECT_EQ(Await(catalog_.GetFormatVersion()).value(), kMinRunningFormatVersion);
    EXPECT_EQ(Await(store_.Get(keys::kVersion1Leader))->value, "(format version 3)");
  }
};

TEST_F(ClusterConversionTest, UnregisteredLeaderOfVersion1PreventsTheConversion) {
  Put(keys::kCluster, EncodeRecord(ClusterRecord{1, kFirstFormatVersion}));
  Put(keys::kVersion1Leader, "controller7");
  ExpectRefusal("version 1, and controller controller7 is running");
  Put(keys::kVersion1Leader, std::nullopt);
  ExpectConversion();
}

TEST_F(ClusterConversionTest, OnlyARunningProcessPreventsTheConversion) {
  Put(keys::kCluster, EncodeRecord(ClusterRecord{1, kExtensibleFormatVersion}));
  const std::string name = "gateway7";
  Put(keys::kGatewayPrefix + name, EncodeRecord(GatewayRecord{.name = name}));
  Put(keys::kLiveGatewayPrefix + name, "");
  ExpectRefusal("version 2, and gateway gateway7 is running");
  Put(keys::kLiveGatewayPrefix + name, std::nullopt);
  ExpectConversion();
}

TEST_F(ClusterConversionTest, EmptyEtcdOfAnOldClusterStartsAtTheLowestRunningVersion) {
  EXPECT_TRUE(Await(ConvertStoppedCluster(store_)));
  ASSERT_TRUE(Await(catalog_.InitializeCluster(1, kFirstFormatVersion)));
  EXPECT_EQ(Await(catalog_.GetFormatVersion()).value(), kMinRunningFormatVersion);
}

}  // namespace
}  // namespace walbd
