// A backup of etcd that was taken between the grant of a lease and the write of its keys.

#include <array>

#include "metadata/keys.h"
#include "metadata/registration.h"
#include "tests/sim/cluster/convergence.h"
#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

TEST(RestoredLeaseTest, IdleNodeRegistersAgainAlthoughItsLeaseIsValid) {
  Scenario scenario(1);
  MemoryKeyValueServer& server = scenario.GetMetadataServer();
  scenario.RunFor(2s);
  MemoryKeyValueServer::Snapshot backup = server.TakeSnapshot();
  const std::string& name = scenario.GetNode(kA).GetName();
  for (const std::string& key :
       {keys::kNodePrefix + name, keys::kLiveNodePrefix + name, keys::kProgressPrefix + name}) {
    backup.entries.erase(key);
    backup.key_leases.erase(key);
  }
  server.Restore(backup);
  scenario.WaitUntil("the node registers",
                     [&] { return server.GetEntries().contains(keys::kLiveNodePrefix + name); });
  CheckHealthBecomesOk(scenario);
}

// The simulated gateways do not register, so the test runs the registration of one.
TEST(RestoredLeaseTest, GatewayAndControllerRegisterAgainAlthoughTheirLeasesAreValid) {
  Scenario scenario(1);
  MemoryKeyValueServer& server = scenario.GetMetadataServer();
  GatewayHost& gateway = scenario.GetGateway(kFirstGateway);
  gateway.Start();
  const Registration registration(gateway.GetProcess(), gateway.GetMetadata(),
                                  GatewayRecord{.name = gateway.GetName()});
  scenario.RunFor(2s);
  MemoryKeyValueServer::Snapshot backup = server.TakeSnapshot();
  const std::string& controller_name = scenario.GetControllers().front().GetName();
  const std::array lost_keys = {
      keys::kGatewayPrefix + gateway.GetName(), keys::kLiveGatewayPrefix + gateway.GetName(),
      keys::kControllerPrefix + controller_name, keys::kLiveControllerPrefix + controller_name};
  for (const std::string& key : lost_keys) {
    ASSERT_EQ(backup.entries.erase(key), 1) << key;
    backup.key_leases.erase(key);
  }
  server.Restore(backup);
  scenario.RunFor(kLeaseTimeToLive);
  for (const std::string& key : lost_keys) EXPECT_TRUE(server.GetEntries().contains(key)) << key;
}

TEST(RestoredLeaseTest, NodeRegistersAgainAfterACloneHasTakenItsKeysAndExited) {
  Scenario scenario(1);
  MemoryKeyValueServer& server = scenario.GetMetadataServer();
  scenario.RunFor(2 * kLeaseTimeToLive);
  const std::string& name = scenario.GetNode(kA).GetName();
  const std::string record_key = keys::kNodePrefix + name;
  const std::string live_key = keys::kLiveNodePrefix + name;
  Transaction transaction;
  transaction.mutations.push_back({record_key, server.GetEntries().at(record_key).value});
  transaction.mutations.push_back({live_key, std::nullopt});
  ASSERT_TRUE(scenario.GetSimulation().RunTask(
      scenario.GetAdmin().GetMetadata().Commit(std::move(transaction))));
  scenario.RunFor(kLeaseTimeToLive);
  EXPECT_TRUE(server.GetEntries().contains(live_key));
}

}  // namespace
}  // namespace walbd::sim
