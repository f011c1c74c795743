#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "store/store.h"
#include "store/superblock.h"
#include "tests/sim/runtime/disk.h"
#include "tests/sim/runtime/simulation.h"

namespace walbd {

// A tag is a number that determines the content of a block.
using Tag = uint64_t;
using Tags = std::vector<Tag>;
inline constexpr Tag kHoleTag = 0;
inline constexpr Tag kDamagedTag = UINT64_MAX;
// A block whose tag has this bit has the CRC32C of a block of zeros.
inline constexpr Tag kZeroBlockCrcTag = Tag{1} << 62;
// A block whose tag has this bit has the CRC32C 0 or 1.
inline constexpr Tag kLowCrcTag = Tag{1} << 61;

// The blocks have consecutive tags from `first_tag` on.
BlockData MakeBlockData(Tag first_tag, uint32_t block_count);
BlockData MakeBlockData(const Tags& tags);
// Fails the test if a block is not the content of one tag, or does not match its checksum.
Tags GetTags(const BlockData& data);
// These entries have no position yet.
LogEntry MakeWrite(BlockRange blocks, Tag first_tag);
LogEntry MakeZero(BlockRange blocks);
LogEntry MakeEpochStart();
// Gives `entry` the position that follows `last`.
void AssignPosition(LogEntry& entry, LogPosition last);

struct HarnessOptions {
  uint64_t seed = 1;
  uint64_t device_size = 256 * kMiB;
  uint64_t journal_size = kMinJournalSize;
  StoreOptions store;
  uint32_t format_version = kFormatVersion;
  uint64_t physical_sector_size = kBlockSize;
  // Of a store of kFeatureFormatVersion. Each shard gets `journal_size`.
  uint32_t shard_count = 1;
  bool is_split = true;  // If not, the store only has the space for its shards.
};

// A formatted, open store on a simulated disk. Its methods run the simulation until their operation
// completes.
class StoreHarness {
 public:
  explicit StoreHarness(const HarnessOptions& options = {});

  Task<Result<std::unique_ptr<Store>>> StartOpen();
  Status Open();
  void Kill(sim::KillMode mode = sim::KillMode::kPowerCut);
  // Cuts the power and opens the store again.
  void Restart();
  void RestartFromImage(sim::DiskImage image);
  // Returns what a power cut could leave at the start of each disk operation of `action`.
  std::vector<sim::DiskImage> CollectCrashImages(const std::function<void()>& action,
                                                 bool includes_reads = true);
  std::vector<sim::DiskImage> CollectWriteCrashImages(const std::function<void()>& action) {
    return CollectCrashImages(action, /*includes_reads=*/false);
  }

  uint32_t GetShardCount() const { return store->GetShardCount(); }
  Store& GetShard(uint32_t shard_index) const {
    return shard_index == 0 ? *store : *further_shards.at(shard_index - 1);
  }
  // The replica exists.
  Store& GetShardOf(uint64_t replica_id) const;
  // The replicas of all shards.
  std::vector<ReplicaLog*> GetReplicas() const;
  // Runs every step of a move, and returns the replica. It is in its old shard if the target has
  // refused it.
  Task<ReplicaLog*> MoveReplica(uint64_t replica_id, uint32_t shard_index);

  // Returns null if the store has no such replica.
  ReplicaLog* FindReplica(uint64_t replica_id) const;
  ReplicaLog& GetReplica(uint64_t replica_id) const;
  // The replica is durable, and its log has a committed epoch start at seq 1.
  ReplicaLog& CreateReplica(uint64_t replica_id, uint64_t block_count, uint32_t shard_index = 0);
  void DeleteReplica(uint64_t replica_id);

  // Appends `entry` as soon as it is admitted, and returns its seq.
  uint64_t Append(ReplicaLog& log, LogEntry entry);
  // Appends and commits `entry`, and waits until it is stable.
  void AppendStable(ReplicaLog& log, LogEntry entry);
  void WaitUntilDurable(ReplicaLog& log);
  void Flush(ReplicaLog& log);
  void Copy(ReplicaLog::Copier& copier, BlockRange blocks, Tag first_tag);
  Tags Read(ReplicaLog& log, BlockRange blocks);
  Result<std::vector<LogEntry>> ReadEntries(ReplicaLog& log, uint64_t after_seq);
  // Joins all pages.
  std::optional<std::vector<BlockRange>> ListChangedBlocks(ReplicaLog& log, uint64_t after_seq);
  void WaitUntil(const std::function<bool()>& predicate);
  void WaitUntilDrained();

  // Returns the offset of the first block in `region` that has the content of `tag`, apart from
  // the stamps of the journal.
  uint64_t FindBlock(RingRegion region, Tag tag) const;
  // Returns the geometry of a shard of the open store.
  Superblock GetShardView(uint32_t shard_index) const;
  RingRegion GetBlockRegion() const;
  // Delays every operation of one kind that starts in `region`.
  void SetDelay(sim::DiskOperation operation, RingRegion region, Duration delay);

  sim::Simulation simulation;
  sim::Disk disk;
  StoreOptions store_options;
  Superblock superblock;
  sim::Process* process = nullptr;
  std::unique_ptr<Store> store;  // Shard 0.
  std::vector<std::unique_ptr<Store>> further_shards;

 private:
  Task<Result<std::unique_ptr<Store>>> OpenShards(std::unique_ptr<Device> device);
  // Returns the value that `start` passes to its callback.
  template <typename T = std::monostate>
  T Await(auto start) {
    std::optional<T> value;
    start([&value](auto... arguments) { value.emplace(std::move(arguments)...); });
    WaitUntil([&value] { return value.has_value(); });
    WALBD_CHECK(value.has_value());
    return std::move(*value);
  }
};

class DamageRecorder final : public ReplicaLog::Observer {
 public:
  void OnDurable() override {}
  void OnAdmissionReady() override {}
  void OnBlockDamaged(uint64_t block) override { damaged_blocks.push_back(block); }

  std::vector<uint64_t> damaged_blocks;
};

struct LoadOptions {
  uint32_t queue_depth = 16;
  uint32_t entry_blocks = 1;
  Duration think_time{};  // Between the completion of a write and the next write.
};

// A closed-loop writer of random blocks. It commits and releases each entry once it is durable. The
// log's committed blocks must all be holes at the start.
class WriteLoad final : public ReplicaLog::Observer {
 public:
  WriteLoad(StoreHarness& harness, ReplicaLog& log, LoadOptions options = {});
  ~WriteLoad() override;
  WriteLoad(const WriteLoad&) = delete;
  WriteLoad& operator=(const WriteLoad&) = delete;

  void Stop() { is_stopped_ = true; }
  bool IsIdle() const { return outstanding_.empty(); }
  void RunUntilWritten(uint64_t size);
  // Stops, and compares every block of the replica with the completed writes.
  void StopAndVerify();

  uint64_t completed_blocks = 0;
  std::vector<Duration> latencies;

 private:
  struct Write {
    uint64_t seq = 0;
    uint64_t first_block = 0;
    Tag first_tag = 0;
    TimePoint start_time;
  };

  void OnDurable() override;
  void OnAdmissionReady() override { AppendWrites(); }
  void OnBlockDamaged(uint64_t block) override;
  void AppendWrites();

  StoreHarness& harness_;
  ReplicaLog& log_;
  LoadOptions options_;
  bool is_stopped_ = false;
  Tag next_tag_;
  Tags expected_tags_;
  std::optional<TimePoint> refusal_time_;
  std::deque<Write> outstanding_;
  Timer think_timer_;
};

}  // namespace walbd
