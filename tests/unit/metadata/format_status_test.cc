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
    EXPECT_TRUE(Await(catalog_.InitializeCluster(1, kFirstFormatVersion)));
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
  EXPECT_EQ(Await(catalog_.GetFormatVersion()).value(), 1);
}

TEST_F(FormatStatusTest, RefusedFeatureNamesWhatHoldsItBack) {
  RegisterGateway("gateway0", "malformed");
  const Status required = Await(catalog_.RequireFormatVersion(2, "a grant"));
  ASSERT_FALSE(required);
  EXPECT_THAT(required.error().message,
              HasSubstr("a grant needs format version 2, and the cluster has version 1 because "
                        "gateway gateway0 runs release 0.1"));
}

TEST_F(FormatStatusTest, StoppedProcessOfThisReleaseHoldsTheSwitchBack) {
  ASSERT_TRUE(Await(node_.Stop()));
  EXPECT_THAT(ReadStatus().ListBlockers(), ElementsAre(HasSubstr("node node0 is down")));
}

TEST_F(FormatStatusTest, OnlyANodeProvesAnEarlierSwitch) {
  RegisterGateway("gateway0", R"({"name":"gateway0","version":2})");
  EXPECT_FALSE(ReadStatus().HasLostSwitch());
  NodeRecord record = MakeNodeRecord("node0", 1);
  record.stores[0].format_version = 2;
  node_.UpdateRecord(record);
  simulation_.RunFor(1s);
  EXPECT_TRUE(ReadStatus().HasLostSwitch());
}

TEST_F(FormatStatusTest, LostSwitchIsRestoredOnlyToTheVersionOfTheStores) {
  RegisterGateway("gateway0", R"({"name":"gateway0","version":1,"max_format_version":2})");
  NodeRecord record = MakeNodeRecord("node0", 1);
  record.stores[0].format_version = kExtensibleFormatVersion;
  node_.UpdateRecord(record);
  simulation_.RunFor(1s);
  ASSERT_TRUE(Await(RaiseClusterFormatVersion(store_, ReadStatus())));
  EXPECT_EQ(Await(catalog_.GetFormatVersion()).value(), kExtensibleFormatVersion);
}

TEST_F(FormatStatusTest, UpdatedRecordReturnsAfterARestoreThatCausedNoFailure) {
  const std::string key = keys::kNodePrefix + std::string("node0");
  const std::string backup = Await(store_.Get(key))->value;
  NodeRecord record = MakeNodeRecord("node0", 1);
  record.stores[0].format_version = 2;
  node_.UpdateRecord(record);
  simulation_.RunFor(1s);
  ASSERT_TRUE(Await(store_.Commit({.mutations = {{key, backup}}})));
  simulation_.RunFor(kLeaseTimeToLive);
  EXPECT_TRUE(ReadStatus().HasLostSwitch());
}

}  // namespace
}  // namespace walbd
