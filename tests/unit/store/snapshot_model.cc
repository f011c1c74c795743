#include "tests/unit/store/snapshot_model.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <ranges>

#include "base/checksum.h"
#include "tests/unit/store/replica_model.h"

namespace walbd {
namespace {

constexpr BlockRange kAllModelBlocks{0, ReplicaModel::kMaxBlockCount};

uint64_t MakeSnapshotId(uint64_t generation) { return generation * 0x9e37'79b9'7f4a'7c15; }

}  // namespace

LogEntry SnapshotModel::MakeMarker() {
  if (last_generation_ == 0 || GenerateBelow(8) != 0) ++last_generation_;
  return MakeSnapshotMarker(MakeSnapshotId(last_generation_), last_generation_);
}

void SnapshotModel::AddStableMarkers() {
  const ModelState& state = get_state_();
  scanned_seq_ = std::max(scanned_seq_, state.base.seq);
  while (scanned_seq_ < log_->GetStableSeq()) {
    const ModelEntry& entry = state.GetEntry(++scanned_seq_);
    if (entry.kind != EntryKind::kSnapshot || entry.generation <= last_stable_marker_.generation)
      continue;
    last_stable_marker_ = {scanned_seq_, entry.generation};
    snapshots_[scanned_seq_] = {MakeSnapshotId(entry.generation), entry.generation,
                                state.GetTags(kAllModelBlocks, scanned_seq_)};
  }
}

void SnapshotModel::UpdateTags() {
  AddStableMarkers();
  const ModelState& state = get_state_();
  for (auto& [seq, snapshot] : snapshots_) {
    if (seq > state.base.seq) snapshot.tags = state.GetTags(kAllModelBlocks, seq);
  }
}

size_t SnapshotModel::CountSnapshots() {
  AddStableMarkers();
  return std::ranges::count(snapshots_ | std::views::values, Deletion::kNone, &Snapshot::deletion);
}

uint64_t SnapshotModel::ChooseSnapshot() {
  AddStableMarkers();
  std::vector<uint64_t> seqs;
  for (const auto& [seq, snapshot] : snapshots_) {
    if (snapshot.deletion != Deletion::kDurable && seq <= log_->GetSnapshots().GetFlushedSeq())
      seqs.push_back(seq);
  }
  return seqs.empty() ? 0 : seqs[GenerateBelow(seqs.size())];
}

void SnapshotModel::StartRead(BlockRange blocks) {
  if (const uint64_t seq = ChooseSnapshot(); seq != 0 && !NeedsImport())
    tasks_.Spawn(CheckRead(seq, blocks));
}

Task<> SnapshotModel::CheckRead(uint64_t seq, BlockRange blocks) {
  const Snapshot& snapshot = snapshots_.at(seq);
  const Result<BlockData> data =
      co_await log_->GetSnapshots().ReadBlocks(snapshot.id, std::vector(1, blocks));
  if (!data) {
    EXPECT_TRUE(NeedsImport() ||
                (data.error().code == ErrorCode::kNotFound && snapshot.deletion != Deletion::kNone))
        << "P9: snapshot at seq " << seq << ": " << data.error().message;
    co_return;
  }
  const Tags tags = GetTags(*data);
  EXPECT_EQ(tags.size(), blocks.count);
  for (size_t index = 0; index < tags.size(); ++index) {
    const Tag expected = snapshot.tags[blocks.first + index];
    if (tags[index] == expected || expected == kUnknownTag) continue;
    ADD_FAILURE() << "P9: block " << blocks.first + index << " of the snapshot at seq " << seq
                  << " has tag " << tags[index] << ", not " << expected;
    break;
  }
}

void SnapshotModel::StartChangeCheck() {
  const uint64_t first_seq = ChooseSnapshot();
  const uint64_t second_seq = ChooseSnapshot();
  if (first_seq != second_seq && !NeedsImport())
    tasks_.Spawn(CheckChanges(std::min(first_seq, second_seq), std::max(first_seq, second_seq)));
}

Task<> SnapshotModel::CheckChanges(uint64_t older_seq, uint64_t newer_seq) {
  const Snapshot& older = snapshots_.at(older_seq);
  const Snapshot& newer = snapshots_.at(newer_seq);
  const bool is_exact = older_seq > std::max(imported_seq_, get_state_().base.seq);
  std::vector<bool> is_written(kAllModelBlocks.count);
  for (uint64_t seq = older_seq; is_exact && seq < newer_seq; ++seq) {
    const ModelEntry& entry = get_state_().GetEntry(seq);
    if (entry.kind == EntryKind::kWrite)
      std::fill_n(is_written.begin() + entry.blocks.first, entry.blocks.count, true);
  }
  std::vector<bool> is_listed(kAllModelBlocks.count);
  for (uint64_t block = 0; block < kAllModelBlocks.count;) {
    const Result<BlockList> list = co_await log_->GetSnapshots().ListChangedBlocks(
        older.id, newer_seq, block, kAllModelBlocks.count);
    if (NeedsImport() || older.deletion != Deletion::kNone || newer.deletion != Deletion::kNone)
      co_return;
    EXPECT_TRUE(list) << list.error().message;
    if (!list) co_return;
    for (const BlockRange& range : list->ranges)
      std::fill_n(is_listed.begin() + range.first, range.count, true);
    block = list->end_block;
  }
  for (size_t block = 0; block < is_listed.size(); ++block) {
    if (older.tags[block] == kUnknownTag || newer.tags[block] == kUnknownTag) continue;
    const bool is_changed = is_written[block] || older.tags[block] != newer.tags[block];
    if (is_listed[block] == is_changed || (!is_exact && is_listed[block])) continue;
    ADD_FAILURE() << "P9: block " << block << (is_changed ? " is not" : " is")
                  << " listed as changed between seqs " << older_seq << " and " << newer_seq;
    break;
  }
}

void SnapshotModel::StartDeletion() {
  if (const uint64_t seq = ChooseSnapshot(); seq != 0 && !IsImporting()) tasks_.Spawn(Delete(seq));
}

Task<> SnapshotModel::Delete(uint64_t seq) {
  Snapshot& snapshot = snapshots_.at(seq);
  snapshot.deletion = Deletion::kStarted;
  co_await log_->GetSnapshots().DeleteSnapshot(snapshot.id);
  snapshot.deletion = Deletion::kDurable;
}

void SnapshotModel::PrepareReset(Callback<> reset) {
  UpdateTags();
  const bool has_only_logged_blocks = !NeedsImport();
  import_task_.CancelAll();
  trusted_seq_ = trusted_seq_.value_or(GenerateBelow(4) == 0 ? 0 : log_->GetCommitSeq());
  if (!has_only_logged_blocks || GenerateBelow(4) == 0) return reset();
  import_task_.Spawn(PrepareResync(std::move(reset)));
}

Task<> SnapshotModel::PrepareResync(Callback<> reset) {
  co_await log_->GetSnapshots().PrepareResync();
  reset();
}

bool SnapshotModel::NeedsImport() {
  const uint64_t count = harness_.simulation.GetEventCount("store.snapshot_out_of_space");
  if (std::exchange(out_of_space_count_, count) != count && !trusted_seq_)
    trusted_seq_ = log_->GetSnapshots().GetFlushedSeq();
  return trusted_seq_.has_value();
}

void SnapshotModel::StartImport() {
  if (NeedsImport() && !IsImporting()) import_task_.Spawn(RunImport());
}

// The model is the source. A snapshot whose deletion has started is one that the source lacks.
Task<> SnapshotModel::RunImport() {
  SnapshotSet& set = log_->GetSnapshots();
  Future<> flushed;
  log_->Flush(flushed.MakeCallback());
  co_await flushed;
  co_await Sleep(*harness_.process, Duration::zero());
  UpdateTags();
  SnapshotList list{.last_marker = last_stable_marker_};
  for (const auto& [seq, snapshot] : snapshots_) {
    if (snapshot.deletion == Deletion::kNone)
      list.snapshots.push_back({.id = snapshot.id, .marker = {seq, snapshot.generation}});
  }
  co_await set.StartImport(*trusted_seq_, list);
  while (true) {
    const SnapshotSet::ImportToken token = set.GetImportToken();
    if (set.GetFlushedSeq() < token.min_source_seq) {
      co_await Sleep(*harness_.process, 1ms);
      continue;
    }
    UpdateTags();
    imported_seq_ = token.min_source_seq;
    Tags next_tags = get_state_().GetTags(kAllModelBlocks, token.min_source_seq);
    uint64_t seq = 0;
    const std::vector<SnapshotInfo> stored_snapshots = set.ListSnapshots().snapshots;
    for (const SnapshotInfo& stored : stored_snapshots | std::views::reverse) {
      if (!stored.is_complete) seq = stored.marker.seq;
      if (seq != 0) break;
      next_tags = snapshots_.at(stored.marker.seq).tags;
    }
    if (seq == 0) break;
    if (snapshots_.at(seq).deletion != Deletion::kNone) {
      co_await Delete(seq);
      continue;
    }
    const bool has_space = co_await ImportSnapshot(seq, std::move(next_tags), token);
    if (!has_space) co_await Delete(seq);
  }
  trusted_seq_.reset();
}

Task<bool> SnapshotModel::ImportSnapshot(uint64_t seq, Tags next_tags,
                                         SnapshotSet::ImportToken token) {
  SnapshotSet& set = log_->GetSnapshots();
  const Snapshot& snapshot = snapshots_.at(seq);
  std::vector<BlockRange> changed;
  for (uint64_t block = 0; block < next_tags.size(); ++block) {
    const Tag tag = snapshot.tags[block];
    if (tag != next_tags[block] && tag != kUnknownTag) changed.push_back({block, 1});
  }
  // A source also lists the blocks that have returned to their content.
  const ModelState& state = get_state_();
  for (uint64_t next = std::max(seq, state.base.seq) + 1; next <= token.min_source_seq; ++next) {
    const ModelEntry& entry = state.GetEntry(next);
    if (entry.kind == EntryKind::kWrite) changed.push_back(entry.blocks);
  }
  const Result<std::vector<BlockRange>> missing =
      co_await set.ListMissingBlocks(snapshot.id, changed);
  if (!missing) co_return true;
  Tags tags;
  for (const BlockRange& range : *missing) {
    for (const Tag tag : std::span(snapshot.tags).subspan(range.first, range.count))
      tags.push_back(tag == kUnknownTag ? kHoleTag : tag);
  }
  const Status imported = co_await set.ImportBlocks(snapshot.id, *missing, MakeBlockData(tags));
  if (!imported) co_return imported.error().code != ErrorCode::kNoSpace;
  std::ignore = co_await set.CompleteImport(snapshot.id, token);
  harness_.process->CountEvent("model.snapshot_imported");
  co_return true;
}

void SnapshotModel::Detach() {
  tasks_.CancelAll();
  import_task_.CancelAll();
}

void SnapshotModel::Recover(ReplicaLog& log) {
  log_ = &log;
  // A reset that was not durable has skipped seqs that the log now uses.
  scanned_seq_ = std::min(scanned_seq_, log.GetStableSeq());
}

void SnapshotModel::Verify() {
  harness_.Flush(*log_);
  StartImport();
  harness_.WaitUntil([this] { return !IsImporting(); });
  AddStableMarkers();
  for (const auto& [seq, snapshot] : snapshots_) {
    if (snapshot.deletion == Deletion::kStarted) tasks_.Spawn(Delete(seq));
    if (snapshot.deletion == Deletion::kNone) tasks_.Spawn(CheckRead(seq, kAllModelBlocks));
  }
  harness_.WaitUntil([this] { return tasks_.GetTaskCount() == 0; });
  std::vector<uint64_t> expected_seqs;
  for (const auto& [seq, snapshot] : snapshots_) {
    if (snapshot.deletion == Deletion::kNone) expected_seqs.push_back(seq);
  }
  std::vector<uint64_t> seqs;
  for (const SnapshotInfo& stored : log_->GetSnapshots().ListSnapshots().snapshots)
    seqs.push_back(stored.marker.seq);
  EXPECT_EQ(seqs, expected_seqs) << "P9: the list of snapshots";
}

}  // namespace walbd
