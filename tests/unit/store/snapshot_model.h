#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>

#include "tests/unit/store/store_harness.h"

namespace walbd {

struct ModelState;

// Applies random operations to the SnapshotSet of a ReplicaModel's log, and checks that each
// snapshot has the content of the log at its marker (P9).
class SnapshotModel {
 public:
  // `get_state` returns the newest state of the log.
  SnapshotModel(StoreHarness& harness, ReplicaLog& log,
                std::function<const ModelState&()> get_state)
      : harness_(harness), log_(&log), get_state_(std::move(get_state)) {}

  // Returns a new marker, or sometimes repeats the last one.
  LogEntry MakeMarker();
  size_t CountSnapshots();
  void StartRead(BlockRange blocks);
  void StartChangeCheck();
  void StartDeletion();

  // Every entry is committed and flushed, and a reset follows. No snapshot is read until an import.
  // `reset` runs when the store is prepared for it.
  void PrepareReset(Callback<> reset);
  // Also true after a flusher has lacked space, which only an import can cause.
  bool NeedsImport();
  // No copy is outstanding, and none follows before the next reset.
  void StartImport();
  bool IsImporting() const { return import_task_.GetTaskCount() > 0; }

  void Detach();
  void Recover(ReplicaLog& log);
  // Compares the list of snapshots, and every block of each. Every committed entry is stable.
  void Verify();

 private:
  enum class Deletion : uint8_t { kNone, kStarted, kDurable };

  struct Snapshot {
    uint64_t id = 0;
    uint64_t generation = 0;
    Tags tags;
    Deletion deletion = Deletion::kNone;
  };

  uint64_t GenerateBelow(uint64_t limit) { return harness_.process->GenerateRandom() % limit; }
  // Records the markers up to the stable seq.
  void AddStableMarkers();
  // Sets the content of the snapshots after the last reset, which copies change.
  void UpdateTags();
  // Returns the seq of a random snapshot that is flushed and not durably deleted, or 0.
  uint64_t ChooseSnapshot();
  Task<> CheckRead(uint64_t seq, BlockRange blocks);
  Task<> CheckChanges(uint64_t older_seq, uint64_t newer_seq);
  Task<> Delete(uint64_t seq);
  Task<> PrepareResync(Callback<> reset);
  Task<> RunImport();
  // Returns false if the store has no space.
  Task<bool> ImportSnapshot(uint64_t seq, Tags next_tags, SnapshotSet::ImportToken token);

  StoreHarness& harness_;
  ReplicaLog* log_;
  std::function<const ModelState&()> get_state_;
  std::map<uint64_t, Snapshot> snapshots_;  // By seq.
  uint64_t scanned_seq_ = 0;
  uint64_t last_generation_ = 0;  // Of the markers that were made.
  MarkerPosition last_stable_marker_;
  std::optional<uint64_t> trusted_seq_;
  uint64_t out_of_space_count_ = 0;
  uint64_t imported_seq_ = 0;  // An imported snapshot up to this seq has no exact list of changes.
  TaskGroup tasks_;
  TaskGroup import_task_;
};

}  // namespace walbd
