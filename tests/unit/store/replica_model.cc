#include "tests/unit/store/replica_model.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/checksum.h"

namespace walbd {
namespace {

bool IsListed(const BlockList& list, uint64_t block) {
  const auto range = std::ranges::upper_bound(list.ranges, block, {}, &BlockRange::GetEnd);
  return range != list.ranges.end() && range->Contains(block);
}

bool IsAllowed(Tag actual, Tag expected) { return actual == expected || expected == kUnknownTag; }

void ExpectSameEntry(const LogEntry& actual, const ModelEntry& expected) {
  EXPECT_EQ(actual.position, expected.position);
  EXPECT_EQ(actual.kind, expected.kind);
  EXPECT_EQ(actual.blocks, expected.blocks);
  const Tags tags = GetTags({.checksums = actual.checksums, .payload = actual.payload});
  for (size_t index = 0; index < tags.size(); ++index) {
    EXPECT_EQ(tags[index], expected.first_tag + index);
  }
}

}  // namespace

Tags ModelState::GetTags(BlockRange blocks, uint64_t seq) const {
  const auto initial_tags = std::span(*base_tags).subspan(blocks.first, blocks.count);
  Tags tags(initial_tags.begin(), initial_tags.end());
  for (const ModelEntry& entry : std::span(entries).first(seq - base.seq)) {
    const uint64_t end_block = std::min(blocks.GetEnd(), entry.blocks.GetEnd());
    for (uint64_t block = std::max(blocks.first, entry.blocks.first); block < end_block; ++block) {
      tags[block - blocks.first] =
          entry.kind == EntryKind::kZero ? kHoleTag : entry.first_tag + block - entry.blocks.first;
    }
  }
  return tags;
}

bool ModelState::Matches(const ReplicaLog& log) const {
  return log.GetLastPosition() == GetLastPosition() && log.GetBlockCount() == block_count &&
         std::ranges::equal(log.GetMetadata(), metadata) && log.IsSuspect() == is_suspect;
}

ReplicaModel::ReplicaModel(StoreHarness& harness, ReplicaLog& log, ModelOptions options)
    : harness_(harness),
      log_(&log),
      replica_id_(log.GetReplicaId()),
      next_tag_(replica_id_ << 32),
      has_resets_(options.has_resets) {
  if (options.has_snapshots)
    snapshots_.emplace(harness, log, [this]() -> const ModelState& { return GetState(); });
  states_.push_back({.block_count = log.GetBlockCount(),
                     .base_tags = std::make_shared<Tags>(kMaxBlockCount, kHoleTag)});
  log.SetObserver(this);
  Append(MakeEpochStart());
}

void ReplicaModel::MarkDurable(uint64_t state_index) {
  is_creation_durable_ = true;
  for (; first_state_index_ < state_index; ++first_state_index_) states_.pop_front();
}

void ReplicaModel::OnDurable() {
  const uint64_t durable_seq = log_->GetDurableSeq();
  EXPECT_LE(log_->GetStableSeq(), std::min(durable_seq, log_->GetCommitSeq()));
  EXPECT_LE(durable_seq, log_->GetLastPosition().seq);
  if (log_->GetStableSeq() > GetState().base.seq) stable_seq_ = log_->GetStableSeq();
  if (durable_seq <= GetState().base.seq) return;
  const LogPosition position = GetState().GetEntry(durable_seq).position;
  const auto first_state = std::ranges::find_if(states_, [&](const ModelState& state) {
    return state.base.seq < durable_seq && durable_seq <= state.GetLastPosition().seq &&
           state.GetEntry(durable_seq).position == position;
  });
  MarkDurable(first_state_index_ + (first_state - states_.begin()));
}

void ReplicaModel::OnBlockDamaged(uint64_t block) { ADD_FAILURE() << "damaged block " << block; }

// Half of the ranges start near the first extent boundary, so that they overlap.
BlockRange ReplicaModel::GenerateRange(uint64_t max_count) {
  const uint64_t block_count = GetState().block_count;
  const uint64_t first =
      (GenerateBelow(2) == 0 ? kExtentBlocks - 8 + GenerateBelow(16) : GenerateBelow(block_count)) %
      block_count;
  return {first,
          static_cast<uint32_t>(1 + GenerateBelow(std::min(max_count, block_count - first)))};
}

void ReplicaModel::RunRandomOperation() {
  if (snapshots_ && GenerateBelow(4) == 0) return RunSnapshotOperation();
  const uint64_t choice = GenerateBelow(100);
  const uint64_t last_seq = log_->GetLastPosition().seq;
  if (choice < 10) return StartRead();
  if (choice < 14) return StartReadEntries();
  if (choice < 16) return StartListAllocatedBlocks();
  if (choice < 18) return CheckChangedBlocks();
  if (choice < 22) return RequestDurability();
  if (choice < 26) return log_->Release(GenerateBelow(last_seq + 10));
  if (choice < 32) return ChangeSettings();
  if (is_resetting_) return;
  if (choice < 36) return Truncate();
  if (choice < 37) return StartReset();
  if (choice < 42) return StartCopy();
  if (choice < 56) return log_->Commit(last_seq - GenerateBelow(std::min<uint64_t>(last_seq, 4)));
  AppendRandomEntries();
}

void ReplicaModel::Append(LogEntry entry) {
  AssignPosition(entry, log_->GetLastPosition());
  if (entry.kind == EntryKind::kEpochStart) entry.position.epoch = next_epoch_++;
  if (!log_->TryAdmit(entry)) return;
  log_->Append(entry);
  AddState().entries.push_back(
      {entry.position, entry.kind, entry.blocks, next_tag_, entry.generation});
  next_tag_ += entry.checksums.size();
}

void ReplicaModel::AppendRandomEntries() {
  const uint64_t choice = GenerateBelow(20);
  if (choice == 0) return Append(MakeZero({0, static_cast<uint32_t>(GetState().block_count)}));
  if (choice < 3) return Append(MakeZero(GenerateRange(choice == 1 ? kMaxBlockCount : 8)));
  for (uint64_t count = 1 + GenerateBelow(4); count > 0; --count) {
    Append(MakeWrite(GenerateRange(choice < 9 ? kMaxEntryBlocks : 2), next_tag_));
  }
}

void ReplicaModel::RunSnapshotOperation() {
  const uint64_t choice = GenerateBelow(100);
  if (choice < 50) return snapshots_->StartRead(GenerateRange(choice < 25 ? 8 : 256));
  if (choice < 60) return snapshots_->StartChangeCheck();
  if (choice < 60 + 3 * std::min<size_t>(snapshots_->CountSnapshots(), 5))
    return snapshots_->StartDeletion();
  if (is_resetting_) return;
  if (choice < 85) return AppendMarker();
  if (choice < 92) {
    if (is_copying_) return;
    copier_.reset();
    return snapshots_->StartImport();
  }
  // A delta adopts only an extent that is nearly full, and has no unflushed write.
  const uint64_t first = RoundDown(GenerateBelow(GetState().block_count), kExtentBlocks);
  const uint64_t end = std::min(first + kExtentBlocks, GetState().block_count);
  for (uint64_t block = first; block < end; block += kMaxEntryBlocks)
    Append(MakeWrite({block, std::min<uint32_t>(kMaxEntryBlocks, end - block)}, next_tag_));
  if (choice < 97) return;
  log_->Commit(log_->GetLastPosition().seq);
  harness_.simulation.RunFor(200ms);
  AppendMarker();
  Append(MakeZero({first, static_cast<uint32_t>(end - first)}));
  log_->Commit(log_->GetLastPosition().seq);
  harness_.simulation.RunFor(GenerateBelow(200) * 1ms);
}

void ReplicaModel::AppendMarker() {
  if (harness_.store->GetFormatVersion() >= kFeatureFormatVersion) Append(snapshots_->MakeMarker());
}

// A new epoch follows, so that a position identifies its entry.
void ReplicaModel::Truncate() {
  const uint64_t commit_seq = log_->GetCommitSeq();
  const uint64_t seq = commit_seq + GenerateBelow(log_->GetLastPosition().seq - commit_seq + 1);
  log_->Truncate(seq);
  ModelState& state = AddState();
  state.entries.resize(seq - state.base.seq);
  Append(MakeEpochStart());
}

void ReplicaModel::ChangeSettings() {
  ModelState& state = AddState();
  const uint64_t choice = GenerateBelow(8);
  if (choice == 0) {
    state.is_suspect = !state.is_suspect;
    log_->SetSuspect(state.is_suspect);
  } else if (choice == 1) {
    const uint64_t block_count = std::min(kMaxBlockCount, state.block_count + GenerateBelow(200));
    if (log_->Grow(block_count)) state.block_count = block_count;
  } else {
    state.metadata.assign(choice == 2 ? 16 * kKiB : GenerateBelow(100), GenerateBelow(256));
    log_->SetMetadata(state.metadata);
  }
}

void ReplicaModel::RequestDurability() {
  log_->WhenDurable([this, state_index = first_state_index_ + states_.size() - 1,
                     commit_seq = log_->GetCommitSeq()] {
    EXPECT_GE(log_->GetStableSeq(), commit_seq);
    MarkDurable(state_index);
  });
}

void ReplicaModel::StartReset() {
  if (is_copying_ || !has_resets_) return;
  is_resetting_ = true;
  copier_.reset();
  log_->Commit(log_->GetLastPosition().seq);
  log_->Flush(
      [this] { snapshots_ ? snapshots_->PrepareReset([this] { FinishReset(); }) : FinishReset(); });
}

void ReplicaModel::FinishReset() {
  ModelState& state = AddState();
  const uint64_t last_seq = state.GetLastPosition().seq;
  state.base_tags = std::make_shared<Tags>(state.GetTags({0, kMaxBlockCount}, last_seq));
  state.base = {.epoch = next_epoch_++, .seq = last_seq + 1 + GenerateBelow(50)};
  state.entries.clear();
  state.metadata = {1, 2, 3};
  log_->ResetLog(state.base.seq, {{state.base.epoch, last_seq + 1, 7, 1}}, state.metadata);
  RequestDurability();
  log_->WhenDurable([this] {
    copier_ = log_->CreateCopier();
    is_resetting_ = false;
  });
}

// The copier was created on an empty log, so its blocks go beneath every entry.
void ReplicaModel::StartCopy() {
  if (!copier_ || is_copying_) return;
  is_copying_ = true;
  const BlockRange blocks = GenerateRange(200);
  const bool is_hole = GenerateBelow(4) == 0;
  BlockData data = is_hole ? BlockData{.checksums = BlockChecksums(blocks.count, kHoleChecksum)}
                           : MakeBlockData(next_tag_, blocks.count);
  next_tag_ += blocks.count;
  const auto tags = std::span(*GetState().base_tags).subspan(blocks.first, blocks.count);
  std::ranges::fill(tags, kUnknownTag);
  Callback<> done = [this, tags, copied_tags = GetTags(data)] {
    std::ranges::copy(copied_tags, tags.begin());
    is_copying_ = false;
  };
  copier_->Write({blocks}, std::move(data), std::move(done));
}

// The store reads each block as of the call, unless it first loads a checksum page.
void ReplicaModel::StartRead() {
  const BlockRange blocks = GenerateRange(GenerateBelow(2) == 0 ? 1 : 100);
  const uint64_t first_seq = log_->GetCommitSeq();
  log_->Read({&blocks, 1}, [this, blocks, first_seq, base_tags = GetState().base_tags,
                            initial_tags =
                                GetState().GetTags(blocks, first_seq)](const BlockData& data) {
    if (base_tags != GetState().base_tags) return;
    Tags unexplained_tags = GetTags(data);
    ASSERT_EQ(unexplained_tags.size(), blocks.count);
    const auto explain = [&unexplained_tags](const Tags& expected_tags) {
      for (size_t index = 0; index < expected_tags.size(); ++index) {
        Tag& tag = unexplained_tags[index];
        if (IsAllowed(tag, expected_tags[index])) tag = kUnknownTag;
      }
    };
    explain(initial_tags);
    for (uint64_t seq = first_seq; seq <= log_->GetCommitSeq(); ++seq) {
      explain(GetState().GetTags(blocks, seq));
    }
    EXPECT_EQ(unexplained_tags, Tags(blocks.count, kUnknownTag)) << "first block " << blocks.first;
  });
}

void ReplicaModel::StartReadEntries() {
  const uint64_t commit_seq = log_->GetCommitSeq();
  const uint64_t after_seq = commit_seq - GenerateBelow(commit_seq - GetState().base.seq + 1);
  log_->ReadEntries(after_seq, UINT64_MAX, 2 * kMaxEntryBlocks,
                    [this, after_seq, commit_seq,
                     state = GetState()](const Result<std::vector<LogEntry>>& entries) {
                      if (!entries) {
                        EXPECT_EQ(entries.error().code, ErrorCode::kNotFound);
                        EXPECT_LT(after_seq, log_->GetStableSeq());
                        return;
                      }
                      for (size_t index = 0; index < entries->size(); ++index) {
                        const uint64_t seq = after_seq + 1 + index;
                        if (seq <= commit_seq)
                          ExpectSameEntry((*entries)[index], state.GetEntry(seq));
                      }
                    });
}

void ReplicaModel::StartListAllocatedBlocks() {
  const BlockRange blocks = GenerateRange(kMaxBlockCount);
  const auto check = [this, blocks, state = GetState(),
                      first_seq = log_->GetCommitSeq()](const BlockList& list) {
    if (state.base_tags != GetState().base_tags || copier_) return;
    EXPECT_GT(list.end_block, blocks.first);
    Tags tags = state.GetTags(blocks, first_seq);
    for (uint64_t seq = first_seq + 1; seq <= log_->GetCommitSeq(); ++seq) {
      const ModelEntry& entry = GetState().GetEntry(seq);
      for (size_t index = 0; entry.kind == EntryKind::kZero && index < tags.size(); ++index) {
        if (entry.blocks.Contains(blocks.first + index)) tags[index] = kHoleTag;
      }
    }
    for (uint64_t block = blocks.first; block < list.end_block; ++block) {
      const Tag tag = tags.at(block - blocks.first);
      ASSERT_TRUE(IsAllowed(kHoleTag, tag) || IsListed(list, block)) << "block " << block;
    }
  };
  log_->ListAllocatedBlocks(blocks.first, blocks.GetEnd(), check);
}

void ReplicaModel::CheckChangedBlocks() {
  const uint64_t through_seq = log_->GetCommitSeq();
  const uint64_t after_seq = GenerateBelow(through_seq + 1);
  const auto check = [=, state = GetState()](const std::optional<BlockList>& list) {
    if (!list) return;
    ASSERT_GE(after_seq, state.base.seq);
    ASSERT_GT(list->end_block, 0U);
    for (uint64_t seq = after_seq + 1; seq <= through_seq; ++seq) {
      const BlockRange blocks = state.GetEntry(seq).blocks;
      for (uint64_t block = blocks.first; block < std::min(blocks.GetEnd(), list->end_block);
           ++block) {
        ASSERT_TRUE(IsListed(*list, block)) << "block " << block << " of seq " << seq;
      }
    }
  };
  log_->ListChangedBlocks(after_seq, through_seq, 0, log_->GetBlockCount(), check);
}

void ReplicaModel::Detach() {
  copier_.reset();
  is_copying_ = is_resetting_ = false;
  if (snapshots_) snapshots_->Detach();
}

void ReplicaModel::Recover(ReplicaLog& log) {
  log_ = &log;
  const auto state = std::ranges::find_if(
      states_, [&log](const ModelState& candidate) { return candidate.Matches(log); });
  ASSERT_TRUE(state != states_.end())
      << "no prefix of the mutations of replica " << replica_id_ << " ends at seq "
      << log.GetLastPosition().seq << " with the recovered settings";
  states_ = {ModelState(*state)};
  MarkDurable(first_state_index_);
  ASSERT_GE(log.GetCommitSeq(), stable_seq_);
  EXPECT_EQ(log.GetDurableSeq(), log.GetLastPosition().seq);
  if (snapshots_) snapshots_->Recover(log);
  log.SetObserver(this);
  Append(MakeEpochStart());
}

void ReplicaModel::Verify() {
  harness_.WaitUntil([this] { return !is_resetting_ && !is_copying_; });
  harness_.WaitUntilDurable(*log_);
  const ModelState& state = GetState();
  ASSERT_TRUE(state.Matches(*log_));
  const BlockRange blocks{0, static_cast<uint32_t>(state.block_count)};
  const Tags expected_tags = state.GetTags(blocks, log_->GetCommitSeq());
  const Tags tags = harness_.Read(*log_, blocks);
  for (size_t block = 0; block < tags.size(); ++block) {
    ASSERT_PRED2(IsAllowed, tags[block], expected_tags[block]) << "block " << block;
  }
  for (uint64_t seq = log_->GetCommitSeq(); seq < state.GetLastPosition().seq;) {
    const Result<std::vector<LogEntry>> entries = harness_.ReadEntries(*log_, seq);
    ASSERT_TRUE(entries && !entries->empty());
    for (const LogEntry& entry : *entries) ExpectSameEntry(entry, state.GetEntry(++seq));
  }
  if (!snapshots_) return;
  copier_.reset();
  snapshots_->Verify();
}

}  // namespace walbd
