#include "store/discard_preparer.h"

#include <memory>
#include <tuple>

#include "store/snapshot_editor.h"
#include "store/snapshot_preserver.h"

namespace walbd {
namespace {

// A discard with a higher charge is prepared. SnapshotState::TryAdmit bounds the sum of the others.
constexpr uint64_t kMaxUnpreparedCharge = 4096;

struct PreparationState {
  BlockRange remaining_blocks;
  TimePoint wait_start_time;  // The end of the last step.
};

// The replica's appends wait for every step, and a checkpoint and a round separate the steps. A
// step may therefore last as long as it has waited, which gives it half of the flusher's time.
Task<Status> ApplyStep(SnapshotEditor& editor, ReplicaRecord& replica,
                       std::shared_ptr<PreparationState> state) {
  const EventLoop& loop = editor.GetCore().loop;
  const TimePoint deadline = loop.GetTime() + (loop.GetTime() - state->wait_start_time);
  state->remaining_blocks =
      co_await PreserveBeforeDiscard(editor, replica, state->remaining_blocks, deadline);
  state->wait_start_time = loop.GetTime();
  co_return Status();
}

}  // namespace

bool DiscardPreparer::PrepareEntry(const LogEntry& entry) {
  const SnapshotState& state = *replica_.snapshots;
  if (entry.kind == EntryKind::kWrite) return !PreventsAdoption(entry.blocks);
  if (entry.kind != EntryKind::kZero || entry.blocks.count <= kMaxUnpreparedCharge) return true;
  if (entry.position == position_ && entry.blocks == blocks_) return tasks_.GetTaskCount() == 0;
  if (state.ComputeCharge(entry, replica_.extents, core_.region.GetChecksums()) <=
      kMaxUnpreparedCharge) {
    return true;
  }
  // The delta that takes the blocks does not exist before the flusher has passed the last marker.
  if (tasks_.GetTaskCount() > 0 || state.FindMarkerAfter(state.preserved_seq) != UINT64_MAX)
    return false;
  position_ = entry.position;
  blocks_ = entry.blocks;
  tasks_.Spawn(PreserveBlocks());
  return false;
}

bool DiscardPreparer::PreventsAdoption(BlockRange blocks) const {
  const uint64_t seq = position_.seq;
  return replica_.flushed_seq < seq && seq <= replica_.GetLastSeq() &&
         blocks.first < blocks_.GetEnd() && blocks_.first < blocks.GetEnd();
}

Task<> DiscardPreparer::PreserveBlocks() {
  core_.loop.CountEvent("store.discard_prepared");
  // The flusher handles an index that cannot be loaded.
  std::ignore = co_await access_.LoadIndexes(DeltaList(1, replica_.snapshots->GetOpenDelta()));
  const auto state = std::make_shared<PreparationState>(blocks_, core_.loop.GetTime());
  const auto apply = [&replica = replica_, state](SnapshotEditor& editor) {
    return ApplyStep(editor, replica, state);
  };
  // The log changes only if another entry has replaced the discard.
  for (const LogPosition last_position = replica_.GetLastPosition();
       state->remaining_blocks.count > 0 && replica_.GetLastPosition() == last_position;) {
    std::ignore = co_await access_.SubmitEdit(apply);
  }
  if (state->remaining_blocks.count > 0) position_ = {};
  wake_timer_.Defer();
}

}  // namespace walbd
