#include "metadata/keys.h"
#include "tests/unit/controller/stub_cluster.h"

namespace walbd {
namespace {

using GatewayRemovalTest = StubClusterTest;

TEST_F(GatewayRemovalTest, NeedsARegisteredGatewayWithoutALease) {
  const std::string name = "gateway0";
  const LeaseId lease_id = Await(metadata_.GrantLease(10s)).value();
  Transaction registration;
  registration.mutations = {{keys::kGatewayPrefix + name, EncodeRecord(GatewayRecord{name})},
                            {keys::kLiveGatewayPrefix + name, "", lease_id}};
  ASSERT_TRUE(Await(metadata_.Commit(registration)));
  EXPECT_EQ(Await(RemoveGateway(cluster_, name)).error().code, ErrorCode::kConflict);
  simulation_.RunFor(15s);
  EXPECT_TRUE(Await(RemoveGateway(cluster_, name)));
  EXPECT_TRUE(Await(catalog_.ListGateways())->empty());
  EXPECT_EQ(Await(RemoveGateway(cluster_, name)).error().code, ErrorCode::kNotFound);
}

}  // namespace
}  // namespace walbd
