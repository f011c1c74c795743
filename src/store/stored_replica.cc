#include "store/stored_replica.h"

#include <utility>

namespace walbd {
namespace {

// A store is low on space below a sixteenth of its extents, plus what two writers can have in
// flight.
constexpr uint64_t kLowSpaceDivisor = 16;
constexpr uint64_t kMinLowSpaceExtentCount = kMaxUnstableBlocks;

class StoredCopier final : public ReplicaLog::Copier {
 public:
  StoredCopier(const StoreCore& core, ReplicaRecord& record, Flusher& flusher)
      : core_(core), record_(record), flusher_(flusher) {
    state_->base_seq = record_.stable_seq;
    record_.copiers.push_back(state_);
  }
  StoredCopier(const StoredCopier&) = delete;
  StoredCopier& operator=(const StoredCopier&) = delete;
  ~StoredCopier() override {
    state_->is_destroyed = true;
    std::erase(record_.copiers, state_);
  }

  bool IsOverwritten(uint64_t block) const override {
    return state_->overwritten_blocks.contains(static_cast<uint32_t>(block));
  }

  bool IsWaitingForSpace() const override {
    if (record_.copy_requests.empty()) return false;
    const BlockCopyRequest& request = record_.copy_requests.front();
    return request.copier == state_ &&
           !core_.region.CanMapExtents(record_.extents, request.GetWrittenRanges());
  }

  void Write(std::vector<BlockRange> ranges, BlockData data, Callback<> done) override {
    AddRequest({state_, std::move(ranges), std::move(data), std::move(done)});
  }

  void WriteDoubtful(std::vector<BlockRange> ranges, BlockData data, Callback<> done) override {
    AddRequest({state_, std::move(ranges), std::move(data), std::move(done), /*is_doubtful=*/true});
  }

 private:
  void AddRequest(BlockCopyRequest request) {
    Buffer& payload = request.data.payload;
    if (!payload.IsAlignedForDirectIo()) payload = Buffer::CopyFrom(payload.span());
    record_.copy_requests.push_back(std::move(request));
    flusher_.OnRequest();
  }

  const StoreCore& core_;
  ReplicaRecord& record_;
  Flusher& flusher_;
  std::shared_ptr<CopierState> state_ = std::make_shared<CopierState>();
};

}  // namespace

void StoredReplica::Mutate(ControlRecord record) {
  record_.Apply(record);
  if (record.kind == RecordKind::kSuspect) core_.PublishReservation();
  core_.journal.AddControl(&record_, std::move(record));
}

void StoredReplica::SetObserver(Observer* observer) {
  record_.observer = observer;
  if (observer == nullptr || record_.damaged_blocks.empty()) return;
  WhenDurable([&record = record_] { record.ReportDamagedBlocks(); });
}

void StoredReplica::Invalidate() {
  record_.is_deleted = true;
  record_.observer = nullptr;
  record_.copy_requests.clear();
  record_.flush_requests.clear();
  core_.throttle.Remove(record_.throttle_account);
}

void StoredReplica::Delete(Callback<> done) {
  Mutate({.kind = RecordKind::kDelete});
  Invalidate();
  record_.deletion_position = core_.journal.GetHead();
  record_.on_deleted = std::move(done);
  flusher_.OnRequest();
}

void StoredReplica::StartDeparture() {
  WALBD_CHECK(record_.copiers.empty());
  Invalidate();
  record_.is_departing = true;
}

bool StoredReplica::TryAdmitEntry(const LogEntry& entry, bool is_inherited) {
  const uint32_t cost = entry.GetCost();
  if (cost == 0) return true;
  if (record_.unstable_cost + cost > kMaxUnstableBlocks) {
    core_.loop.CountEvent("store.unstable_limit");
    core_.journal.AddPendingCommits();
  } else if (entry.kind != EntryKind::kWrite &&
             core_.journal.GetEntryCount() >= core_.journal.GetMaxEntryCount()) {
    core_.loop.CountEvent("store.entry_limit");
    core_.journal.AddPendingCommits();
  } else if (record_.snapshots &&
             !record_.snapshots->TryAdmit(entry, record_.extents, core_.region)) {
    core_.loop.CountEvent("store.no_snapshot_space");
    if (entry.kind == EntryKind::kZero) LoadDiscardedPages(entry.blocks);
  } else if (record_.snapshots && !is_inherited &&
             !snapshots_.GetDiscardPreparer().PrepareEntry(entry)) {
    // An inherited entry must not wait for a round, because the entries before it may be unable to
    // commit without it.
    core_.loop.CountEvent("store.discard_wait");
    core_.journal.AddPendingCommits();
  } else if (entry.kind == EntryKind::kWrite &&
             !core_.region.CanMapExtents(record_.extents, {&entry.blocks, 1})) {
    core_.loop.CountEvent("store.no_free_extent");
  } else {
    return (is_inherited && core_.device.IsWaitingForSpace() &&
            core_.throttle.FitsInReserve(cost)) ||
           core_.throttle.TryAdmit(record_.throttle_account, cost);
  }
  core_.BlockReplica(record_);
  return false;
}

// A list loads the pages from its first extent on.
void StoredReplica::LoadDiscardedPages(BlockRange blocks) {
  const auto is_loaded = [this](uint32_t logical_index) {
    const MappedExtent* mapped = record_.extents.Find(logical_index);
    return mapped == nullptr || core_.region.GetChecksums().Find(mapped->extent) != nullptr;
  };
  VisitExtents(blocks, [&](uint32_t logical_index, uint16_t first, uint16_t /*count*/) {
    if (is_loading_pages_ || is_loaded(logical_index)) return;
    is_loading_pages_ = true;
    lister_.ListAllocatedBlocks(uint64_t{logical_index} * kExtentBlocks + first, blocks.GetEnd(),
                                [this, is_loaded, logical_index](const BlockList& /*blocks*/) {
                                  is_loading_pages_ = false;
                                  if (is_loaded(logical_index)) core_.WakeBlockedReplicas();
                                });
  });
}

bool StoredReplica::IsLowOnSpace() const {
  return core_.shared->options.overcommit_ratio > 1 &&
         core_.shared->extents.GetSpareCount() <
             core_.shared->superblock.GetDataExtentCount() / kLowSpaceDivisor +
                 kMinLowSpaceExtentCount;
}

bool StoredReplica::TryPinExtent(uint32_t logical_index, uint64_t after_seq) {
  if (record_.is_blocked) return false;
  if (!record_.extents.Contains(logical_index) && !core_.region.TryHoldExtents(1)) {
    core_.loop.CountEvent("store.no_free_extent");
    return false;
  }
  if (pins_.insert_or_assign(logical_index, after_seq).second)
    ++core_.region.MapExtent(record_.extents, logical_index).pending_write_count;
  return true;
}

void StoredReplica::UnpinExtents() {
  if (pins_.empty()) return;
  for (const auto& [logical_index, after_seq] : std::exchange(pins_, {})) {
    --record_.extents.Find(logical_index)->pending_write_count;
    record_.possibly_empty_indexes.push_back(logical_index);
  }
  record_.flush_requests.push_back({0, [] {}});  // A round frees the extents that are empty.
  flusher_.OnRequest();
}

// A write entry has its own pending count by now.
void StoredReplica::UnpinCoveredExtents(const LogEntry& entry) {
  auto pin = pins_.lower_bound(GetFirstExtentIndex(entry.blocks));
  while (pin != pins_.end() && pin->first < GetEndExtentIndex(entry.blocks)) {
    if (entry.position.seq <= pin->second) {
      ++pin;
      continue;
    }
    --record_.extents.Find(pin->first)->pending_write_count;
    if (entry.kind == EntryKind::kZero) record_.possibly_empty_indexes.push_back(pin->first);
    pin = pins_.erase(pin);
  }
}

void StoredReplica::Append(const LogEntry& entry) {
  core_.AddEntry(record_, core_.journal.AddEntry(record_.id, entry));
  if (!pins_.empty() && entry.HasBlocks()) UnpinCoveredExtents(entry);
  core_.journal.TouchOpenBatch(record_);
  core_.statistics.appended_blocks += entry.checksums.size();
  if (entry.kind == EntryKind::kSnapshot) snapshots_.OnStateCreated();
}

void StoredReplica::Commit(uint64_t seq) {
  if (seq <= record_.commit_seq) return;
  record_.Commit(seq);
  core_.journal.ScheduleCommit(record_);
  if (record_.is_blocked) core_.journal.AddPendingCommits();
}

ReplicaLog::SnapshotSpace StoredReplica::GetSnapshotSpace() const {
  if (!record_.snapshots) return {};
  const uint64_t extent_count = record_.snapshots->CountExtents();
  return {extent_count * kExtentSize,
          (extent_count + record_.snapshots->CountGrowthExtents()) * kExtentSize};
}

Status StoredReplica::CheckFullReservation() const {
  if (!IsSuspect()) return {};
  Status status = core_.TryReserve(CountReservedExtents(GetBlockCount()) - kSpillExtentCount -
                                   record_.extents.GetCount());
  core_.PublishReservation();
  return status;
}

Status StoredReplica::ReserveBlocks(uint64_t block_count) {
  if (block_count > GetReservedBlockCount()) {
    if (Status valid = ValidateBlockCount(block_count); !valid) return valid;
    const uint64_t extent_count =
        CountReservedExtents(block_count) - CountReservedExtents(GetReservedBlockCount());
    if (Status reserved = core_.TryReserve(extent_count); !reserved) return reserved;
  }
  if (std::exchange(record_.next_block_count, block_count) != block_count)
    core_.PublishReservation();
  return {};
}

Status StoredReplica::Grow(uint64_t block_count) {
  if (block_count <= GetBlockCount()) return {};
  if (Status reserved = ReserveBlocks(block_count); !reserved) return reserved;
  Mutate({.kind = RecordKind::kGrow, .value = block_count});
  return {};
}

void StoredReplica::WhenDurable(Callback<> done) {
  core_.journal.WhenDurable(
      [record = record_.shared_from_this(), done = std::move(done)]() mutable {
        if (!record->is_deleted) done();
      });
}

void StoredReplica::Flush(Callback<> done) {
  record_.flush_requests.push_back({record_.commit_seq, std::move(done)});
  core_.journal.AddPendingCommits();
  flusher_.OnRequest();
}

void StoredReplica::ResetLog(uint64_t base_seq, EpochHistory epochs, ByteSpan metadata) {
  WALBD_CHECK(record_.copiers.empty() && !epochs.empty());
  Mutate({.kind = RecordKind::kReset,
          .value = base_seq,
          .metadata = {metadata.begin(), metadata.end()},
          .epochs = {epochs.back()}});
}

std::unique_ptr<ReplicaLog::Copier> StoredReplica::CreateCopier() {
  return std::make_unique<StoredCopier>(core_, record_, flusher_);
}

}  // namespace walbd
