#include "store/snapshot_access.h"

#include <algorithm>
#include <utility>

#include "store/flusher.h"
#include "store/snapshot_editor.h"
#include "store/snapshot_io.h"

namespace walbd {
namespace {

Task<Status> ApplyIndexLoss(SnapshotEditor& editor, DeltaPointer delta) {
  editor.DropDamagedDelta(delta);
  co_return Status();
}

}  // namespace

void SnapshotAccess::QueueEdit(SnapshotEdit edit) {
  replica_.GetSnapshotState().edits.push_back(std::move(edit));
  flusher_.OnRequest();
}

Task<Status> SnapshotAccess::SubmitEdit(SnapshotEditFunction apply) {
  Future<Status> applied;
  QueueEdit({std::move(apply), applied.MakeCallback()});
  Status status = co_await applied;
  co_await Sleep(core_.loop, Duration::zero());  // The caller may delete the replica.
  co_return status;
}

Task<> SnapshotAccess::RunLoad(DeltaPointer delta) {
  loading_deltas_.push_back(delta);
  const Status loaded = co_await LoadSnapshotIndex(core_, delta);
  if (!loaded && loaded.error().code == ErrorCode::kCorruption &&
      replica_.snapshots->Contains(delta)) {
    QueueEdit({[delta](SnapshotEditor& editor) { return ApplyIndexLoss(editor, delta); },
               [](const Status&) {}});
  }
  std::erase(loading_deltas_, delta);
  loaded_.NotifyAll();
}

Task<Status> SnapshotAccess::LoadIndexes(DeltaList deltas) {
  for (const DeltaPointer& delta : deltas) {
    if (delta->index) continue;
    const auto is_loading = [&] { return std::ranges::count(loading_deltas_, delta) > 0; };
    if (!is_loading()) tasks_.Spawn(RunLoad(delta));
    while (is_loading()) co_await loaded_.Wait();
    if (!delta->index) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "cannot load the index of the blocks that were preserved after seq {}",
                          delta->GetSeq());
    }
  }
  co_return Status();
}

Task<Result<std::vector<PreservedBlock>>> SnapshotAccess::ReadPages(DeltaPointer delta,
                                                                    uint64_t first_page,
                                                                    uint64_t end_page) {
  return ReadIndexPages(core_, std::move(delta), first_page, end_page);
}

}  // namespace walbd
