// A backup of etcd that was taken between the grant of a lease and the write of its keys.

#include "metadata/keys.h"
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

}  // namespace
}  // namespace walbd::sim
