// StoreHost and NodeCoordinator with the production store and server, on simulated disks.

#include <gmock/gmock.h>

#include <algorithm>
#include <deque>
#include <memory>

#include "metadata/catalog.h"
#include "node/node_coordinator.h"
#include "protocol/store_client.h"
#include "store/superblock.h"
#include "tests/sim/runtime/disk.h"
#include "tests/sim/runtime/memory_key_value_store.h"
#include "tests/sim/runtime/simulation.h"

namespace walbd {
namespace {

using testing::HasSubstr;

constexpr uint64_t kClusterId = 7;
constexpr uint64_t kDiskSize = kGiB;

class SimulatedNode {
 public:
  SimulatedNode(sim::Simulation& simulation, MemoryKeyValueServer& etcd, const std::string& name,
                const std::vector<sim::Disk*>& disks, uint64_t cluster_id)
      : simulation_(simulation),
        process_(simulation.CreateProcess(name)),
        metadata_(process_, etcd),
        coordinator_(
            process_, metadata_, name, "", disks.size(),
            [this](size_t index, StoreCommand command) { hosts_[index].Execute(command); }) {
    std::vector<std::string> addresses;
    while (addresses.size() < disks.size()) {
      addresses.push_back(fmt::format("{}:{}", name, addresses.size() + 1));
    }
    for (size_t index = 0; index < disks.size(); ++index) {
      const std::string& address = addresses[index];
      StoreHostOptions options = {.cluster_id = cluster_id,
                                  .node_name = name,
                                  .node_addresses = addresses,
                                  .disk = {.path = fmt::format("disk{}", index),
                                           .journal_size = kMinJournalSize,
                                           .listen_address = address,
                                           .advertised_address = address}};
      options.open_device = [this, disk = disks[index]] { return disk->Open(process_); };
      options.on_report = [this, index](const StoreReport& report) {
        reports_[index] = report;
        coordinator_.HandleReport(index, report);
      };
      hosts_.emplace_back(process_, metadata_, std::move(options));
    }
  }
  ~SimulatedNode() { process_.Kill(sim::KillMode::kPowerCut); }

  // Returns the error message, which is empty on success.
  std::string WaitUntilStarted() {
    const Status status = simulation_.RunTask(coordinator_.WaitUntilStarted());
    return status ? "" : status.error().message;
  }
  Status Stop() { return simulation_.RunTask(coordinator_.Stop()); }
  StorePhase GetPhase(size_t index = 0) { return reports_[index].phase; }
  StoreAddress GetStore(size_t index = 0) { return reports_[index].record.store; }
  StoreProgress GetProgress() { return reports_[0].progress.value(); }

 private:
  sim::Simulation& simulation_;
  sim::Process& process_;
  MemoryKeyValueStore metadata_;
  NodeCoordinator coordinator_;
  std::map<size_t, StoreReport> reports_;
  std::deque<StoreHost> hosts_;
};

class NodeTest : public testing::Test {
 protected:
  NodeTest() { EXPECT_TRUE(simulation.RunTask(catalog_.InitializeCluster(kClusterId))); }

  sim::Disk& AddDisk() { return disks_.emplace_back(simulation, kDiskSize); }

  std::unique_ptr<SimulatedNode> CreateNode(const std::vector<sim::Disk*>& disks,
                                            const std::string& name = "node0",
                                            uint64_t cluster_id = kClusterId) {
    return std::make_unique<SimulatedNode>(simulation, etcd, name, disks, cluster_id);
  }

  std::unique_ptr<SimulatedNode> StartNode(const std::vector<sim::Disk*>& disks,
                                           const std::string& name = "node0") {
    std::unique_ptr<SimulatedNode> node = CreateNode(disks, name);
    EXPECT_EQ(node->WaitUntilStarted(), "");
    return node;
  }

  // Uses a new connection, because one from before a power cut would fail the request.
  template <typename Request>
  Result<typename Request::Reply> CallStore(const StoreAddress& store, const Request& request) {
    StoreClient client(client_process_, kClusterId);
    return simulation.RunTask(client.Call(store, request, 5s));
  }

  Result<GetStatusReply> GetStatus(const StoreAddress& store) {
    return CallStore(store, GetStatusRequest());
  }

  // The volume's other members are on `peers`, or on stores that do not exist.
  static VolumeLayout MakeLayout(const StoreAddress& store, std::vector<StoreAddress> peers = {}) {
    if (peers.empty()) peers = {{101, "absent:1"}, {102, "absent:2"}};
    return {.volume_id = 1,
            .generation = 1,
            .name = "vm1",
            .size_bytes = kMiB,
            .members = {{1, store}, {2, peers.at(0)}, {3, peers.at(1)}}};
  }

  bool CreateReplica(const VolumeLayout& layout, size_t member_index = 0) {
    const Member& member = layout.members.at(member_index);
    const CreateReplicaRequest request = {member.replica_id, layout, /*needs_resync=*/false};
    return CallStore(member.store, request).has_value();
  }

  void RecordVolume(const VolumeLayout& layout) {
    const VolumeRecord record = {.layout = layout, .state = VolumeState::kActive};
    ASSERT_TRUE(simulation.RunTask(catalog_.UpdateVolume(record)));
  }

  KeyValueStore& GetMetadata() { return client_metadata_; }

  void PutKey(const std::string& key, const std::string& value) {
    ASSERT_TRUE(simulation.RunTask(client_metadata_.Commit({.mutations = {{key, value}}})));
  }

  std::vector<Registered<NodeRecord>> ListNodes() {
    return simulation.RunTask(catalog_.ListNodes()).value();
  }

  std::optional<StoreProgress> GetPublishedProgress(const StoreAddress& store) {
    return simulation.RunTask(catalog_.GetPublishedProgress(store.store_id)).value();
  }

  // Overwrites every block that has been written, except the copies of the superblock.
  static void DestroyStoreMetadata(sim::Disk& disk) {
    const std::vector<uint8_t> superblock_magic = disk.ReadBytes(0, 8);
    const std::vector<uint8_t> zeros(kBlockSize);
    const std::vector<uint8_t> garbage(kBlockSize, 0xA5);
    for (uint64_t offset = 0; offset < kDiskSize; offset += kBlockSize) {
      const std::vector<uint8_t> block = disk.ReadBytes(offset, kBlockSize);
      if (block == zeros || disk.ReadBytes(offset, 8) == superblock_magic) continue;
      disk.WriteBytes(offset, garbage);
    }
  }

  sim::Simulation simulation;
  MemoryKeyValueServer etcd{simulation.CreateProcess("etcd")};

 private:
  sim::Process& client_process_ = simulation.CreateProcess("client");
  MemoryKeyValueStore client_metadata_{client_process_, etcd};
  Catalog catalog_{client_metadata_};
  std::deque<sim::Disk> disks_;
};

TEST_F(NodeTest, BlankDiskIsFormattedOnceAndRegistered) {
  sim::Disk& disk = AddDisk();
  const StoreAddress store = StartNode({&disk})->GetStore();
  const auto restarted = StartNode({&disk});
  EXPECT_EQ(restarted->GetStore(), store);
  EXPECT_TRUE(GetStatus(store));
  EXPECT_EQ(ListNodes().at(0).record.stores.at(0).store, store);
  EXPECT_EQ(GetPublishedProgress(store).value().boot_count, restarted->GetProgress().boot_count);
}

TEST_F(NodeTest, StoreDoesNotServeUntilEtcdReturns) {
  sim::Disk& disk = AddDisk();
  const StoreAddress store = StartNode({&disk})->GetStore();
  etcd.SetDown(true);
  const auto node = CreateNode({&disk});
  simulation.RunFor(300s);
  EXPECT_FALSE(GetStatus(store));
  etcd.SetDown(false);
  EXPECT_EQ(node->WaitUntilStarted(), "");
  EXPECT_TRUE(GetStatus(store));
}

TEST_F(NodeTest, StopSucceedsWhileWaitingForEtcd) {
  etcd.SetDown(true);
  const auto node = CreateNode({&AddDisk()});
  simulation.RunFor(10s);
  EXPECT_TRUE(node->Stop());
}

TEST_F(NodeTest, CleanStopPublishesFinalProgress) {
  const auto node = StartNode({&AddDisk()});
  const StoreProgress initial_progress = node->GetProgress();
  ASSERT_TRUE(CreateReplica(MakeLayout(node->GetStore())));
  ASSERT_TRUE(node->Stop());
  EXPECT_GT(node->GetProgress().durable_position, initial_progress.durable_position);
  EXPECT_EQ(GetPublishedProgress(node->GetStore()), node->GetProgress());
  EXPECT_FALSE(ListNodes().at(0).is_live);
}

TEST_F(NodeTest, DiskRestoredFromAnOldCopyIsSuspect) {
  sim::Disk& disk = AddDisk();
  auto node = StartNode({&disk});
  ASSERT_TRUE(CreateReplica(MakeLayout(node->GetStore())));
  node.reset();
  const sim::DiskImage old_copy = disk.TakeSnapshot();
  node = StartNode({&disk});
  EXPECT_EQ(GetStatus(node->GetStore()).value().replicas.at(0).state, ReplicaState::kIdle);
  node.reset();
  disk.RestoreSnapshot(old_copy);
  node = StartNode({&disk});
  EXPECT_EQ(GetStatus(node->GetStore()).value().replicas.at(0).state, ReplicaState::kSuspect);
}

TEST_F(NodeTest, ForeignDataIsRefusedAndLeftUnchanged) {
  sim::Disk& disk = AddDisk();
  const std::vector<uint8_t> foreign_data(64 * kKiB, 'x');
  disk.WriteBytes(0, foreign_data);
  EXPECT_THAT(CreateNode({&disk})->WaitUntilStarted(), HasSubstr("walbd node format --force"));
  EXPECT_EQ(disk.ReadBytes(0, foreign_data.size()), foreign_data);
  EXPECT_TRUE(ListNodes().empty());
}

TEST_F(NodeTest, StoreOfAnotherClusterIsRefused) {
  sim::Disk& disk = AddDisk();
  const StoreAddress store = StartNode({&disk})->GetStore();
  EXPECT_THAT(CreateNode({&disk}, "node0", kClusterId + 1)->WaitUntilStarted(),
              HasSubstr("belongs to cluster 0000000000000007"));
  EXPECT_EQ(StartNode({&disk})->GetStore(), store);
}

TEST_F(NodeTest, TwoCopiesOfOneStoreAreRefused) {
  sim::Disk& original = AddDisk();
  sim::Disk& copy = AddDisk();
  StartNode({&original});
  copy.RestoreSnapshot(original.TakeSnapshot());
  EXPECT_THAT(CreateNode({&original, &copy})->WaitUntilStarted(), HasSubstr("copies of store"));
}

TEST_F(NodeTest, DisksThatSwapTheirAddressesAfterACrashStart) {
  sim::Disk& first = AddDisk();
  sim::Disk& second = AddDisk();
  const uint64_t store_id = StartNode({&first, &second})->GetStore(0).store_id;
  const auto node = StartNode({&second, &first});
  EXPECT_EQ(node->GetStore(1).store_id, store_id);
  EXPECT_TRUE(GetStatus(node->GetStore(0)) && GetStatus(node->GetStore(1)));
}

TEST_F(NodeTest, DamagedCopyIsRefusedAndNotErased) {
  sim::Disk& original = AddDisk();
  sim::Disk& copy = AddDisk();
  const StoreAddress store = StartNode({&original})->GetStore();
  copy.RestoreSnapshot(original.TakeSnapshot());
  DestroyStoreMetadata(copy);
  const std::vector<uint8_t> header = copy.ReadBytes(0, kMiB);
  const auto node = StartNode({&copy, &AddDisk()}, "node1");
  simulation.RunFor(120s);
  EXPECT_EQ(node->GetPhase(), StorePhase::kRefused);
  EXPECT_EQ(copy.ReadBytes(0, kMiB), header);
  EXPECT_EQ(StartNode({&original})->GetStore(), store);
}

TEST_F(NodeTest, StoreLastRunByTheFirstReleaseMovesOnlyAfterACleanStop) {
  sim::Disk& disk = AddDisk();
  const auto drop_claims = [&] {
    const KeyValue entry = etcd.GetEntries().at("/walbd/progress/node0");
    const ProgressRecord record = {.stores = DecodeRecord<ProgressRecord>(entry).value().stores};
    PutKey(entry.key, EncodeRecord(record));
  };
  StartNode({&disk});
  drop_claims();
  EXPECT_THAT(CreateNode({&disk}, "node1")->WaitUntilStarted(), HasSubstr("node node0 at node0:1"));
  ASSERT_TRUE(StartNode({&disk})->Stop());
  drop_claims();
  const auto node = StartNode({&disk}, "node1");
  EXPECT_TRUE(GetStatus(node->GetStore()));
}

TEST_F(NodeTest, StoreKeepsTheRevocationsOfACertificateListThatDoesNotFit) {
  CertificateList list;
  for (uint64_t key_id = 1; key_id <= 8000; ++key_id) {
    list.AddIssued({Role::kGateway, "hypervisor", /*is_confined=*/true, key_id});
  }
  list.AddRevoked("gateway:stolen");
  ASSERT_GT(list.Format().size(), GetMaxPropertySize(StoreProperty::kRevocations));
  ASSERT_TRUE(simulation.RunTask(MergeCertificates(GetMetadata(), list)));
  sim::Disk& disk = AddDisk();
  auto node = StartNode({&disk});
  EXPECT_EQ(GetStatus(node->GetStore()).value().certificate_digest, list.ComputeDigest());
  ASSERT_TRUE(node->Stop());
  node.reset();

  etcd.Clear();
  node = StartNode({&disk});
  simulation.RunFor(1s);
  EXPECT_THAT(simulation.RunTask(ReadCertificates(GetMetadata())).value().list.GetRevokedIds(),
              testing::ElementsAre("gateway:stolen"));
}

TEST_F(NodeTest, RefusedDiskDoesNotStopTheOthers) {
  sim::Disk& foreign = AddDisk();
  foreign.WriteBytes(0, std::vector<uint8_t>(64 * kKiB, 'x'));
  const auto node = StartNode({&foreign, &AddDisk()});
  EXPECT_TRUE(GetStatus(node->GetStore(1)));
  EXPECT_THAT(ListNodes().at(0).record.stores.at(0).failure, HasSubstr("disk0"));
}

TEST_F(NodeTest, FailedWriteStopsOnlyItsStore) {
  sim::Disk& failing = AddDisk();
  const auto node = StartNode({&failing, &AddDisk()});
  failing.FailNextWrite();
  EXPECT_FALSE(CreateReplica(MakeLayout(node->GetStore(0))));
  simulation.RunFor(5s);
  EXPECT_FALSE(GetStatus(node->GetStore(0)));
  EXPECT_TRUE(GetStatus(node->GetStore(1)));
  const std::vector<StoreRecord> stores = ListNodes().at(0).record.stores;
  EXPECT_THAT(stores.at(0).failure, HasSubstr("disk0"));
  EXPECT_EQ(stores.at(1).failure, "");
  EXPECT_TRUE(node->Stop());
}

TEST_F(NodeTest, DamagedStoreIsErasedOnlyWhenItsVolumesHaveAQuorumWithoutIt) {
  sim::Disk& damaged_disk = AddDisk();
  sim::Disk& peer_disk = AddDisk();
  auto node = StartNode({&damaged_disk});
  auto stopped_peer = StartNode({&peer_disk}, "node1");
  const auto running_peer = StartNode({&AddDisk()}, "node2");
  const StoreAddress damaged_store = node->GetStore();
  const VolumeLayout layout =
      MakeLayout(damaged_store, {stopped_peer->GetStore(), running_peer->GetStore()});
  for (size_t index = 0; index < kReplicaCount; ++index) ASSERT_TRUE(CreateReplica(layout, index));
  RecordVolume(layout);
  node.reset();
  stopped_peer.reset();
  DestroyStoreMetadata(damaged_disk);

  node = StartNode({&damaged_disk});
  simulation.RunFor(120s);
  EXPECT_EQ(node->GetPhase(), StorePhase::kDamaged);
  EXPECT_EQ(ListNodes().at(0).record.stores.at(0).store, damaged_store);
  EXPECT_NE(ListNodes().at(0).record.stores.at(0).failure, "");

  stopped_peer = StartNode({&peer_disk}, "node1");
  ASSERT_TRUE(simulation.RunUntil([&] { return node->GetPhase() == StorePhase::kServing; }));
  EXPECT_NE(node->GetStore().store_id, damaged_store.store_id);
  EXPECT_TRUE(GetStatus(node->GetStore()).value().replicas.empty());
  EXPECT_EQ(ListNodes().at(0).record.stores.at(0).store, node->GetStore());
  EXPECT_EQ(ListNodes().at(0).record.stores.at(0).failure, "");
}

TEST_F(NodeTest, StoreIsOpenedAgainAfterReadErrorsAtItsStart) {
  for (const auto& offsets : {kSuperblockOffsets, kRootOffsets}) {
    sim::Disk& disk = AddDisk();
    const std::string name = fmt::format("node{}", offsets[0]);
    const StoreAddress store = StartNode({&disk}, name)->GetStore();
    ASSERT_TRUE(GetPublishedProgress(store));
    for (const uint64_t offset : offsets) disk.FailNextReads(offset, 3);
    const auto node = StartNode({&disk}, name);
    simulation.RunFor(30s);
    EXPECT_EQ(node->GetPhase(), StorePhase::kServing);
    EXPECT_EQ(node->GetStore(), store);
  }
}

TEST_F(NodeTest, NodeWaitsForItsOnlyDiskAfterWriteErrorsAtItsStart) {
  sim::Disk& disk = AddDisk();
  for (const char* disk_state : {"blank", "formatted"}) {
    SCOPED_TRACE(disk_state);
    disk.FailNextWrite();
    const auto node = CreateNode({&disk});
    for (int step = 0; step < 300; ++step) {
      simulation.RunFor(100ms);
      disk.FailNextWrite();
    }
    ASSERT_EQ(node->WaitUntilStarted(), "");
    EXPECT_THAT(ListNodes().at(0).record.stores.at(0).failure, HasSubstr("disk0"));
    disk.CancelFailures();
    simulation.RunFor(30s);
    EXPECT_TRUE(GetStatus(node->GetStore()));
    EXPECT_EQ(ListNodes().at(0).record.stores.at(0).failure, "");
  }
}

TEST_F(NodeTest, NodeServesAfterAnErrorOfAnyOneWriteOrSyncOfItsStart) {
  bool has_injected_error = true;
  for (int index = 0; std::exchange(has_injected_error, false); ++index) {
    SCOPED_TRACE(index);
    sim::Disk& disk = AddDisk();
    int operation_count = 0;
    disk.GetOptions().get_extra_delay = [&](sim::DiskOperation operation, uint64_t, uint64_t) {
      const bool is_write = operation == sim::DiskOperation::kWrite;
      if ((is_write || operation == sim::DiskOperation::kSync) && operation_count++ == index) {
        is_write ? disk.FailNextWrite() : disk.FailNextSync();
        has_injected_error = true;
      }
      return Duration::zero();
    };
    const auto node = StartNode({&disk}, fmt::format("node{}", index));
    disk.GetOptions().get_extra_delay = nullptr;
    disk.CancelFailures();
    simulation.RunFor(30s);
    EXPECT_TRUE(GetStatus(node->GetStore()));
  }
}

class DamagedStoreTest : public NodeTest {
 protected:
  void SetUp() override {
    node_ = StartNode({&damaged_disk_});
    for (const char* name : {"node1", "node2"}) peers_.push_back(StartNode({&AddDisk()}, name));
    layout_ = MakeLayout(node_->GetStore(), {peers_[0]->GetStore(), peers_[1]->GetStore()});
    for (size_t index = 0; index < kReplicaCount; ++index)
      ASSERT_TRUE(CreateReplica(layout_, index));
  }

  StorePhase RestartWithDamage() {
    node_.reset();
    DestroyStoreMetadata(damaged_disk_);
    node_ = StartNode({&damaged_disk_});
    simulation.RunFor(120s);
    return node_->GetPhase();
  }

  sim::Disk& damaged_disk_ = AddDisk();
  std::unique_ptr<SimulatedNode> node_;
  std::vector<std::unique_ptr<SimulatedNode>> peers_;
  VolumeLayout layout_;
};

TEST_F(DamagedStoreTest, IsKeptWhileAVolumeHasNoRecord) {
  EXPECT_EQ(RestartWithDamage(), StorePhase::kDamaged);
  RecordVolume(layout_);
  simulation.RunFor(120s);
  EXPECT_EQ(node_->GetPhase(), StorePhase::kServing);
}

TEST_F(DamagedStoreTest, IsKeptWhileTwoStoresAreSilent) {
  peers_.clear();
  EXPECT_EQ(RestartWithDamage(), StorePhase::kDamaged);
}

TEST_F(NodeTest, DamagedStoreIsKeptAfterEtcdLostItsData) {
  sim::Disk& disk = AddDisk();
  StartNode({&disk});
  DestroyStoreMetadata(disk);
  etcd.Clear();
  const auto node = StartNode({&disk});
  simulation.RunFor(120s);
  EXPECT_EQ(node->GetPhase(), StorePhase::kDamaged);
}

TEST_F(NodeTest, StoreServesWhileAnotherIsOpening) {
  const std::vector disks = {&AddDisk(), &AddDisk()};
  std::unique_ptr<SimulatedNode> node = StartNode(disks);
  const StoreAddress slow_store = node->GetStore(0);
  // The first read identifies the store, and the first sync starts its recovery.
  for (const auto slow_operation : {sim::DiskOperation::kSync, sim::DiskOperation::kRead}) {
    node.reset();
    disks[0]->GetOptions().get_extra_delay = [slow_operation, delay = Duration(3min)](
                                                 auto operation, uint64_t, uint64_t) mutable {
      return operation == slow_operation ? std::exchange(delay, {}) : Duration::zero();
    };
    node = CreateNode(disks);
    simulation.RunFor(2min);
    EXPECT_EQ(node->GetPhase(1), StorePhase::kServing);
    if (slow_operation == sim::DiskOperation::kSync) {
      // An unlisted or failed store would have its replicas replaced at once.
      EXPECT_EQ(ListNodes().at(0).record.stores[0].store, slow_store);
      EXPECT_EQ(ListNodes().at(0).record.stores[0].failure, "");
    }
    simulation.RunFor(2min);
    EXPECT_TRUE(GetStatus(slow_store));
    EXPECT_EQ(ListNodes().at(0).record.stores[0].failure, "");
    EXPECT_GT(ListNodes().at(0).record.stores[0].reservable_bytes, 0U);
  }
}

}  // namespace
}  // namespace walbd
