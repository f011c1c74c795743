#pragma once

#include <algorithm>
#include <numeric>

#include "store/snapshot_format.h"
#include "tests/unit/store/store_harness.h"

namespace walbd {

// One replica. A snapshot's id is also the generation of its marker.
class SnapshotHarness : public StoreHarness {
 public:
  explicit SnapshotHarness(uint64_t block_count, const HarnessOptions& options = {})
      : StoreHarness(options) {
    CreateReplica(1, block_count);
  }

  ReplicaLog& GetLog() const { return GetReplica(1); }
  SnapshotSet& GetSet() const { return GetLog().GetSnapshots(); }
  uint64_t CountAllocatedExtents() const {
    return store->GetStatistics().allocated_bytes / kExtentSize;
  }

  void Commit(const LogEntry& entry) { GetLog().Commit(Append(GetLog(), entry)); }
  void Write(BlockRange blocks, Tag first_tag) {
    for (uint32_t index = 0; index < blocks.count; index += kMaxEntryBlocks) {
      Commit(MakeWrite({blocks.first + index, std::min(kMaxEntryBlocks, blocks.count - index)},
                       first_tag + index));
    }
  }
  void Mark(uint64_t snapshot_id) { Commit(MakeSnapshotMarker(snapshot_id, snapshot_id)); }
  void Delete(uint64_t snapshot_id) { simulation.RunTask(GetSet().DeleteSnapshot(snapshot_id)); }
  void Settle() {
    Flush(GetLog());
    simulation.RunFor(5s);
  }
  Result<Tags> ReadSnapshot(uint64_t snapshot_id, BlockRange blocks) {
    const Result<BlockData> data = simulation.RunTask(GetSet().ReadBlocks(snapshot_id, {blocks}));
    if (!data) return std::unexpected(data.error());
    return GetTags(*data);
  }
  std::vector<BlockRange> ListChanges(uint64_t snapshot_id, uint64_t end_seq) {
    const uint64_t block_count = GetLog().GetBlockCount();
    return simulation.RunTask(GetSet().ListChangedBlocks(snapshot_id, end_seq, 0, block_count))
        .value()
        .ranges;
  }
};

inline Tags MakeTagRun(Tag first_tag, size_t count) {
  Tags tags(count);
  std::iota(tags.begin(), tags.end(), first_tag);
  return tags;
}

}  // namespace walbd
