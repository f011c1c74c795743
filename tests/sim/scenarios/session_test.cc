// Fencing and ownership.

#include "tests/sim/scenarios/scenario.h"
#include "writer/writer.h"

namespace walbd::sim {
namespace {

class SessionTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, SessionTest, ScenarioTest::GetSeeds());

TEST_P(SessionTest, R10FencedWriterReturnsNoStaleRead) {
  Scenario scenario(GetParam());
  Client& fenced = scenario.Attach(kFirstGateway);
  scenario.WriteBlock(fenced, 0);
  scenario.RunFor(1s);
  scenario.Partition(kFirstGateway, {kA, kB});
  scenario.Partition(kSecondGateway, {kC});
  scenario.WriteBlock(scenario.Attach(kSecondGateway, AttachMode::kForced), 0);
  fenced.session.Submit({RequestKind::kRead, CellRange::FromBlocks(0)});
  scenario.RunFor(20s);
  scenario.GetNetwork().HealAll();
  scenario.WaitUntil("the fenced session ends", [&] { return fenced.session.HasEnded(); });
  EXPECT_EQ(fenced.session.GetCompletedCount(), 1);
}

TEST_P(SessionTest, R11DelayedWriteNeverLandsOverNewerData) {
  for (const bool is_gateway_paused : {false, true}) {
    Scenario scenario(GetParam());
    Network& network = scenario.GetNetwork();
    GatewayHost& old_gateway = scenario.GetGateway(kFirstGateway);
    Client& old_client = scenario.Attach(kFirstGateway);
    is_gateway_paused ? old_gateway.Pause() : network.Isolate(old_gateway.GetName());
    scenario.BeginWrite(old_client, 0);
    scenario.RunFor(GetParam() % 2 == 0 ? 10ms : 10s);

    Client& new_client = scenario.Attach(kSecondGateway, AttachMode::kForced);
    scenario.WriteBlock(new_client, 0);
    const uint64_t write_id = scenario.WriteBlock(new_client, 0);
    new_client.session.Close();

    network.HealAll();
    for (NodeHost& node : scenario.GetNodes()) {
      network.PartitionOneWay(node.GetName(), old_gateway.GetName());
    }
    old_gateway.Resume();
    scenario.RunFor(1s);
    network.ResetConnections(old_gateway.GetName());  // The replies so far are lost.
    network.HealAll();
    scenario.WaitUntil("the old session ends", [&] { return old_client.session.HasEnded(); });
    EXPECT_EQ(scenario.ReadBlock(scenario.Attach(kSecondGateway), 0), write_id);
  }
}

TEST_P(SessionTest, R12OneOfTwoSimultaneousSessionsWins) {
  for (uint64_t trial = 0; trial < 10; ++trial) {
    Scenario scenario((GetParam() * 10) + trial, {.network = {.max_latency = 2ms}});
    scenario.GetNode(kC).Kill();
    Client& first = scenario.BeginAttach(kFirstGateway);
    Client& second = scenario.BeginAttach(kSecondGateway);
    scenario.WaitUntil("one session is refused",
                       [&] { return first.session.HasEnded() || second.session.HasEnded(); });
    scenario.RunWorkload(first.session.HasEnded() ? second : first, 20);
    EXPECT_EQ(scenario.GetEventCount("client.session_refused"), 1);
  }
}

// A new layout sends both sessions back to probing while each holds one claim.
TEST_P(SessionTest, R12SplitClaimsSurviveALayoutChange) {
  for (Duration delay{}; delay < 8ms; delay += 250us) {
    Scenario scenario(GetParam(), {.volume_block_counts = {8}, .network = {.max_latency = 2ms}});
    scenario.Partition(kFirstGateway, {kC});
    scenario.Partition(kSecondGateway, {kC});
    Client& first = scenario.BeginAttach(kFirstGateway);
    Client& second = scenario.BeginAttach(kSecondGateway);
    scenario.RunFor(delay);
    ASSERT_TRUE(scenario.GetSimulation().RunTask(
        ResizeVolume(scenario.GetAdminAccess(), scenario.GetVolume().name, 16 * kBlockSize)));
    scenario.WaitUntil("a session attaches",
                       [&] { return first.session.IsAttached() || second.session.IsAttached(); });
  }
}

// After an unclean restart with one replica down, an attach takes ten seconds.
TEST_P(SessionTest, R12LaterOfTwoSlowForcedSessionsWins) {
  Scenario scenario(GetParam());
  scenario.Attach(kFirstGateway);
  scenario.CutAllPower();
  scenario.StartNodes({kA, kB});
  Client& first = scenario.BeginAttach(kFirstGateway, AttachMode::kForced);
  scenario.RunFor(1s);
  scenario.RunWorkload(scenario.Attach(kSecondGateway, AttachMode::kForced), 20);
  scenario.WaitUntil("the first session is refused", [&] { return first.session.HasEnded(); });
}

TEST_P(SessionTest, ClientWithAShortTimeoutAttachesAfterAnUncleanRestart) {
  Scenario scenario(GetParam());
  const uint64_t write_id = scenario.WriteBlock(scenario.Attach(kFirstGateway), 0);
  scenario.CutAllPower();
  scenario.StartNodes({kA, kB});
  Duration waited_time{};
  while (true) {
    Client& client = scenario.BeginAttach(kFirstGateway);
    scenario.RunFor(3s);
    if (client.session.IsAttached()) {
      EXPECT_EQ(scenario.ReadBlock(client, 0), write_id);
      break;
    }
    client.session.Close();
    waited_time += 3s;
    ASSERT_LT(waited_time, 2 * kUnconfirmedPromiseGrace);
  }
  EXPECT_GE(waited_time, kUnconfirmedPromiseGrace);
}

// Remembers one volume's last session across its gateway's restarts.
class SessionIdStorage final : public WitnessStorage {
 public:
  void EndProcess() { ended_session_id_ = session_id_; }
  std::unique_ptr<Slot> OpenSlot(uint64_t /*volume_id*/) override {
    return std::make_unique<SessionIdSlot>(*this);
  }

 private:
  struct SessionIdSlot final : Slot {
    explicit SessionIdSlot(SessionIdStorage& owner) : storage(owner) {}
    CommitWitness Read() override { return {}; }
    void Write(const CommitWitness& /*witness*/) override {}
    void SetSessionId(uint64_t session_id) override { storage.session_id_ = session_id; }
    uint64_t GetEndedSessionId() const override { return storage.ended_session_id_; }

    SessionIdStorage& storage;
  };

  uint64_t session_id_ = 0;
  uint64_t ended_session_id_ = 0;
};

TEST_P(SessionTest, OnlyTheRestartedGatewaySkipsTheReservationForItsSession) {
  for (const bool has_session_ended : {false, true}) {
    SessionIdStorage storage;
    Scenario scenario(GetParam(), {.controller_count = 0});
    GatewayHost& gateway = scenario.GetGateway(kFirstGateway);
    gateway.GetStoreClient().SetWitnessStorage(&storage);
    scenario.WriteBlock(scenario.Attach(kFirstGateway), 0);
    scenario.CutAllPower();
    if (has_session_ended) storage.EndProcess();
    if (!gateway.IsRunning()) gateway.Start();
    gateway.GetStoreClient().SetWitnessStorage(&storage);
    scenario.StartNodes({kA, kB, kC});
    Client& client = scenario.BeginAttach(kFirstGateway);
    scenario.RunFor(3s);
    EXPECT_EQ(client.session.IsAttached(), has_session_ended);
  }
}

TEST_P(SessionTest, WaitForTheThirdReplicaOverlapsTheReservation) {
  Scenario scenario(GetParam(), {.controller_count = 0});
  scenario.WriteBlock(scenario.Attach(kFirstGateway), 0);
  scenario.CutAllPower();
  Client& client = scenario.BeginAttach(kFirstGateway);
  scenario.StartNodes({kA});
  scenario.RunFor(30s);  // The time without a quorum does not count.
  scenario.StartNodes({kB});
  scenario.RunFor(kUnconfirmedPromiseGrace - 100ms);
  EXPECT_FALSE(client.session.IsAttached());
  scenario.RunFor(5s);
  EXPECT_TRUE(client.session.IsAttached());
}

TEST_P(SessionTest, R13PartialWriteSpansReattach) {
  // The interruption moves from the read of the block to the acknowledgement of its write.
  for (Duration delay{}; delay < 1ms; delay += 100us) {
    Scenario scenario(GetParam(), {.volume_block_counts = {64}});
    Client& first_client = scenario.Attach(kFirstGateway);
    const uint64_t write_id = scenario.WriteBlock(first_client, 0);
    first_client.session.Close();
    Client& client = scenario.Attach(kFirstGateway);
    client.session.Submit({RequestKind::kWrite, {1, 3}});
    client.session.Submit({RequestKind::kWrite, {4, 5}});
    scenario.RunFor(delay);
    scenario.GetNetwork().Isolate("gateway0");
    // A new layout makes the writer attach again.
    ASSERT_TRUE(scenario.GetSimulation().RunTask(
        ResizeVolume(scenario.GetAdminAccess(), scenario.GetVolume().name, 128 * kBlockSize)));
    scenario.GetNetwork().ResetConnections("gateway0");
    scenario.GetNetwork().HealAll();
    scenario.WaitUntilIdle(client);
    EXPECT_EQ(scenario.ReadBlock(client, 0), write_id);
    EXPECT_GT(scenario.GetEventCount("writer.reattach"), 0);
  }
}

TEST_P(SessionTest, ConnectedPlainClientKeepsItsVolumeWhenAllNodesRestart) {
  Scenario scenario(GetParam());
  Client& owner = scenario.Attach(kFirstGateway);
  scenario.WriteBlock(owner, 0);
  for (Duration outage = 1s; outage < 1500ms; outage += 100ms) {
    for (NodeHost& node : scenario.GetNodes()) node.Kill();
    scenario.RunFor(outage);
    scenario.StartNodes({kA, kB, kC});
    Client& competitor = scenario.BeginAttach(kSecondGateway);
    scenario.WaitUntil("one session ends",
                       [&] { return owner.session.HasEnded() || competitor.session.HasEnded(); });
    ASSERT_FALSE(owner.session.HasEnded());
    scenario.WriteBlock(owner, 0);
  }
}

// `volume delete` waits only for as long as the reservation, so the client must return within it.
TEST_P(SessionTest, ReplicaThatMissedAClientsAttachAdmitsItDuringTheReservation) {
  // After a crash, the maintenance writer still waits for node kB. After a pause, it has an epoch.
  for (const bool is_crash : {true, false}) {
    Scenario scenario(GetParam(), {.controller_count = 0});
    const std::string& gateway_name = scenario.GetGateway(kFirstGateway).GetName();
    scenario.WriteAndDetach();
    scenario.Partition(kFirstGateway, {kC});
    Client& owner = scenario.Attach(kFirstGateway);
    scenario.WriteBlock(owner, 0);
    scenario.GetNetwork().Isolate(gateway_name);
    scenario.RunFor(10s);  // The claims end.
    scenario.GetNode(kB).Kill();
    for (const size_t index : {kA, kC}) {
      is_crash ? scenario.GetNode(index).Kill() : scenario.GetNode(index).Pause();
    }
    scenario.RunFor(10s);
    if (is_crash) {
      scenario.StartNodes({kA, kC});
    } else {
      for (const size_t index : {kA, kC}) scenario.GetNode(index).Resume();
    }
    const std::unique_ptr<Writer> maintenance_writer = Writer::Create(
        scenario.GetAdmin().GetStoreClient(),
        {.layout = scenario.GetLayout(scenario.GetVolume()), .mode = AttachMode::kMaintenance});
    scenario.RunFor(200ms);
    scenario.GetNetwork().ResetConnections(gateway_name);
    scenario.GetNetwork().HealAll();
    owner.session.ResetMaxLatency();
    scenario.WriteBlock(owner, 0);
    EXPECT_LT(owner.session.GetMaxLatency(), 1500ms) << "is_crash: " << is_crash;
  }
}

TEST_P(SessionTest, ReadWaitsWhileAnOverlappingWriteReadsItsPartialBlock) {
  Scenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  scenario.WriteBlock(client, 1);
  // Block 1 leaves the memory of the writer and the stores.
  scenario.WriteBlocks(client, 2, 1024, 2);
  scenario.RunFor(20s);
  const TimePoint delay_end_time = scenario.GetSimulation().GetTime() + 100ms;
  for (NodeHost& node : scenario.GetNodes()) {
    node.GetDisk().GetOptions().get_extra_delay = [&simulation = scenario.GetSimulation(),
                                                   delay_end_time](DiskOperation operation,
                                                                   uint64_t, uint64_t) {
      return operation == DiskOperation::kRead && simulation.GetTime() < delay_end_time ? 1s : 0s;
    };
  }
  client.session.Submit({RequestKind::kWrite, {0, kCellsPerBlock + 1}});
  scenario.RunFor(100ms);
  client.session.Submit({RequestKind::kRead, CellRange::FromBlocks(0)});
  scenario.RunFor(100ms);
  EXPECT_EQ(client.session.GetPendingCount(), 2);
  scenario.WaitUntilIdle(client);
}

// A resubmission of the first write would revert the second, had a read returned that.
TEST_P(SessionTest, WriteIsNotReadBeforeAnEarlierOverlappingWriteWithAPartialBlockCompletes) {
  Scenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  bool is_first_write_complete = false;
  client.session.Submit({RequestKind::kWrite, {0, kCellsPerBlock + 1}},
                        [&] { is_first_write_complete = true; });
  client.session.Submit({RequestKind::kWrite, CellRange::FromBlocks(0)},
                        [&] { EXPECT_TRUE(is_first_write_complete); });
  const uint64_t last_write_id = scenario.BeginWrite(client, 0);
  bool has_read_last_write = false;
  std::function<void()> submit_read = [&] {
    client.session.Submit({RequestKind::kRead, CellRange::FromBlocks(0)}, [&] {
      has_read_last_write = client.session.GetLastReadContent() == last_write_id;
      EXPECT_TRUE(!has_read_last_write || is_first_write_complete);
      if (!has_read_last_write) submit_read();
    });
  };
  submit_read();
  scenario.WaitUntil("a read returns the last write", [&] { return has_read_last_write; });
  scenario.WaitUntilIdle(client);
}

}  // namespace
}  // namespace walbd::sim
