#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "tests/unit/store/snapshot_model.h"
#include "tests/unit/store/store_harness.h"

namespace walbd {

// The tag of a block that a Copier may have left in any state.
inline constexpr Tag kUnknownTag = kDamagedTag - 1;

struct ModelEntry {
  LogPosition position;
  EntryKind kind = EntryKind::kWrite;
  BlockRange blocks;
  Tag first_tag = 0;
  uint64_t generation = 0;  // Of a marker.
};

// What a replica holds after some prefix of its mutations.
struct ModelState {
  LogPosition GetLastPosition() const { return entries.empty() ? base : entries.back().position; }
  const ModelEntry& GetEntry(uint64_t seq) const { return entries.at(seq - base.seq - 1); }
  // Returns the tags of `blocks` after the entries up to `seq`.
  Tags GetTags(BlockRange blocks, uint64_t seq) const;
  bool Matches(const ReplicaLog& log) const;

  uint64_t block_count = 0;
  std::vector<uint8_t> metadata;
  bool is_suspect = false;
  LogPosition base;
  std::shared_ptr<Tags> base_tags;  // The blocks beneath the log.
  std::vector<ModelEntry> entries;
};

struct ModelOptions {
  bool has_snapshots = false;
  bool has_resets = true;
};

// Applies random operations to a ReplicaLog, and checks its results against a model.
class ReplicaModel final : public ReplicaLog::Observer {
 public:
  static constexpr uint64_t kMaxBlockCount = 3 * kExtentBlocks;

  // `log` is new.
  ReplicaModel(StoreHarness& harness, ReplicaLog& log, ModelOptions options = {});

  uint64_t GetReplicaId() const { return replica_id_; }
  bool IsCreationDurable() const { return is_creation_durable_; }

  void RunRandomOperation();
  // Called before the log is destroyed.
  void Detach();
  // Checks that `log` holds the state after a prefix of the mutations that includes the durable
  // ones, and continues from that state.
  void Recover(ReplicaLog& log);
  // Compares every block and every readable entry.
  void Verify();

 private:
  void OnDurable() override;
  void OnAdmissionReady() override {}
  void OnBlockDamaged(uint64_t block) override;

  uint64_t GenerateBelow(uint64_t limit) { return harness_.process->GenerateRandom() % limit; }
  BlockRange GenerateRange(uint64_t max_count);
  ModelState& GetState() { return states_.back(); }
  ModelState& AddState() { return states_.emplace_back(states_.back()); }
  void MarkDurable(uint64_t state_index);

  void Append(LogEntry entry);
  void AppendRandomEntries();
  void RunSnapshotOperation();
  void AppendMarker();
  void Truncate();
  void ChangeSettings();
  void RequestDurability();
  void StartReset();
  void FinishReset();
  void StartCopy();
  void StartRead();
  void StartReadEntries();
  void StartListAllocatedBlocks();
  void CheckChangedBlocks();

  StoreHarness& harness_;
  ReplicaLog* log_;
  const uint64_t replica_id_;
  bool is_creation_durable_ = false;
  std::deque<ModelState> states_;  // From the newest state that is known to be durable.
  uint64_t first_state_index_ = 0;
  uint64_t stable_seq_ = 0;
  uint64_t next_epoch_ = 1;
  Tag next_tag_;
  bool is_resetting_ = false;
  std::unique_ptr<ReplicaLog::Copier> copier_;
  bool is_copying_ = false;
  const bool has_resets_;
  std::optional<SnapshotModel> snapshots_;
};

}  // namespace walbd
