#include "store/snapshot_merger.h"

#include <algorithm>
#include <utility>

#include "base/backoff.h"
#include "store/snapshot_editor.h"

namespace walbd {
namespace {

constexpr uint64_t kScannedPagesPerRead = 16;
// A merge copies at most 200 MB/s.
constexpr Duration kDelayPerCopiedBlock = 20us;
constexpr Duration kMinMergeRetryDelay = 10ms;
constexpr Duration kMaxMergeRetryDelay = 5s;

Status CheckMerge(const SnapshotState& state) {
  if (state.IsMergeValid()) return {};
  return MakeError(ErrorCode::kConflict, "the deltas of a merge have changed");
}

// From this edit on, the flusher adds no block to the source.
Task<Status> ApplyMergeStart(SnapshotEditor& editor, DeltaMerge merge) {
  merge.source_entry_count = merge.source->header.entry_count;
  editor.GetState().merge = std::move(merge);
  co_return CheckMerge(editor.GetState());
}

Task<Status> ApplyExtentRelease(SnapshotEditor& editor, std::vector<uint32_t> extents) {
  if (Status valid = CheckMerge(editor.GetState()); !valid) co_return valid;
  for (const uint32_t extent : extents)
    editor.RemoveExtent(editor.GetState().merge->source, extent, /*is_freed=*/true);
  co_return Status();
}

// `entries` has each block of `extent` that the target lacks.
Task<Status> ApplyBlockMove(SnapshotEditor& editor, uint32_t extent,
                            std::vector<PreservedBlock> entries) {
  if (Status valid = CheckMerge(editor.GetState()); !valid) co_return valid;
  const DeltaMerge merge = *editor.GetState().merge;
  const bool is_owned = merge.source->data_extents.contains(extent);
  for (PreservedBlock& entry : entries) {
    // An earlier merge has freed the extent, and its target has since lost the block.
    if (entry.HasData() && !is_owned)
      entry = {entry.block, editor.GetCore().superblock.GetUnknownChecksum()};
  }
  bool is_copied = false;
  if (!is_owned || entries.size() < SnapshotEditor::kMinAdoptedBlocks) {
    std::vector<BlockSource> sources;
    sources.reserve(entries.size());
    for (const PreservedBlock& entry : entries) sources.push_back({entry});
    is_copied = co_await editor.CopyBlocks(merge.target, std::move(sources),
                                           SnapshotEditor::Purpose::kMerge);
  }
  // An extent with an unreadable block is adopted too, because the block may be intact.
  const bool is_adopted =
      is_owned && !is_copied &&
      editor.AdoptExtent(merge.target, extent, entries, SnapshotEditor::Purpose::kMerge);
  if (!is_copied && !is_adopted)
    co_return MakeError(ErrorCode::kNoSpace, "a merge needs a free extent");
  if (is_owned) editor.RemoveExtent(merge.source, extent, !is_adopted);
  editor.GetCore().loop.CountEvent(is_adopted ? "store.snapshot_merge_adopted"
                                              : "store.snapshot_merge_copied");
  co_return Status();
}

Task<Status> ApplyMergeEnd(SnapshotEditor& editor) {
  if (Status valid = CheckMerge(editor.GetState()); !valid) co_return valid;
  const DeltaMerge& merge = *editor.GetState().merge;
  WALBD_CHECK(merge.source->index->GetBlocks().isSubset(merge.target->index->GetBlocks()));
  editor.RemoveDelta(merge.source->header.key);
  editor.GetCore().loop.CountEvent("store.snapshot_merged");
  co_return Status();
}

// Whether `entries[index]` has to move. `entries` are the pages of the source's index from
// `first_page` on. A repair may have replaced it by a later entry, in the same page or another.
bool IsNeeded(const DeltaMerge& merge, std::span<const PreservedBlock> entries, size_t index,
              uint64_t first_page) {
  const uint32_t block = entries[index].block;
  if (merge.target->index->GetBlocks().contains(block)) return false;
  SnapshotIndex& source = *merge.source->index;
  if (!source.HasReplacedEntries()) return true;
  const size_t page_end = std::min<size_t>(RoundUp(index + 1, kIndexPageEntries), entries.size());
  return source.FindPage(block) == first_page + index / kIndexPageEntries &&
         std::ranges::count(entries.subspan(index, page_end - index), block,
                            &PreservedBlock::block) == 1;
}

}  // namespace

SnapshotMerger::~SnapshotMerger() {
  if (state_ == nullptr) return;
  state_->on_deltas_changed = nullptr;
  state_->merge.reset();
}

void SnapshotMerger::Start() {
  if (state_ != nullptr) return;
  state_ = access_.GetReplica().snapshots.get();
  state_->on_deltas_changed = [this] { changed_.NotifyAll(); };
  tasks_.Spawn(RunMerges());
}

Task<> SnapshotMerger::RunMerges() {
  Backoff retry_delay(kMinMergeRetryDelay, kMaxMergeRetryDelay);
  while (true) {
    std::optional<DeltaMerge> merge = state_->FindMerge();
    if (!merge) {
      co_await changed_.Wait();
      continue;
    }
    const Status status = co_await RunMerge(std::move(*merge));
    state_->merge.reset();
    if (status) retry_delay.Reset();
    co_await Sleep(loop_, status ? Duration::zero() : retry_delay.TakeDelay());
  }
}

Task<Status> SnapshotMerger::RunMerge(DeltaMerge merge) {
  const DeltaList deltas = {merge.target, merge.source};
  Status status = co_await access_.LoadIndexes(deltas);
  if (!status) co_return status;
  auto apply_start = [merge](SnapshotEditor& editor) { return ApplyMergeStart(editor, merge); };
  status = co_await access_.SubmitEdit(std::move(apply_start));
  if (!status) co_return status;
  const Result<Plan> plan = co_await BuildPlan(merge);
  if (!plan) co_return std::unexpected(plan.error());
  std::vector<uint32_t> unused_extents;
  for (const uint32_t extent : merge.source->data_extents) {
    if (!plan->contains(extent)) unused_extents.push_back(extent);
  }
  auto apply_release = [unused_extents](SnapshotEditor& editor) {
    return ApplyExtentRelease(editor, unused_extents);
  };
  if (!unused_extents.empty()) status = co_await access_.SubmitEdit(std::move(apply_release));
  for (const auto& [extent, pages] : *plan) {
    if (status) status = co_await MoveBlocks(merge, extent, pages);
  }
  if (status) status = co_await access_.SubmitEdit(ApplyMergeEnd);
  co_return status;
}

Task<Result<SnapshotMerger::Plan>> SnapshotMerger::BuildPlan(const DeltaMerge& merge) {
  const uint64_t page_count = DivideRoundingUp(merge.source->header.entry_count, kIndexPageEntries);
  Plan plan;
  for (uint64_t first_page = 0; first_page < page_count; first_page += kScannedPagesPerRead) {
    const Result<std::vector<PreservedBlock>> entries =
        co_await access_.ReadPages(merge.source, first_page, first_page + kScannedPagesPerRead);
    if (!entries) co_return std::unexpected(entries.error());
    for (size_t index = 0; index < entries->size(); ++index) {
      const PreservedBlock& entry = (*entries)[index];
      const uint64_t page = first_page + index / kIndexPageEntries;
      if (IsNeeded(merge, *entries, index, first_page))
        plan.try_emplace(entry.extent, PageRange{.first = page}).first->second.end = page + 1;
    }
  }
  co_return plan;
}

Task<Status> SnapshotMerger::MoveBlocks(const DeltaMerge& merge, uint32_t extent, PageRange pages) {
  std::vector<PreservedBlock> needed_entries;
  for (uint64_t first_page = pages.first, end_page = 0; first_page < pages.end;
       first_page = end_page) {
    end_page = std::min(first_page + kScannedPagesPerRead, pages.end);
    const Result<std::vector<PreservedBlock>> entries =
        co_await access_.ReadPages(merge.source, first_page, end_page);
    if (!entries) co_return std::unexpected(entries.error());
    for (size_t index = 0; index < entries->size(); ++index) {
      const PreservedBlock& entry = (*entries)[index];
      if (entry.extent == extent && IsNeeded(merge, *entries, index, first_page))
        needed_entries.push_back(entry);
    }
    const size_t count = needed_entries.size();
    if (end_page < pages.end && (extent != kNoDataExtent || count < 4 * kExtentBlocks)) continue;
    auto apply = [extent, moved = std::exchange(needed_entries, {})](SnapshotEditor& editor) {
      return ApplyBlockMove(editor, extent, moved);
    };
    const Status status = co_await access_.SubmitEdit(std::move(apply));
    if (!status) co_return status;
    if (extent != kNoDataExtent && count < SnapshotEditor::kMinAdoptedBlocks)
      co_await Sleep(loop_, count * kDelayPerCopiedBlock);
  }
  co_return Status();
}

}  // namespace walbd
