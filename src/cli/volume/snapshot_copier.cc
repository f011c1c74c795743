#include "cli/volume/snapshot_copier.h"

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>

#include "cli/volume/interruption.h"
#include "controller/clone_admin.h"
#include "metadata/catalog.h"
#include "protocol/block_ranges.h"

namespace walbd {
namespace {

constexpr size_t kMaxPendingBatchCount = 16;
constexpr Duration kSnapshotReadTimeout = 60s;
constexpr Duration kMemberRefreshInterval = 200ms;

// Lists blocks and reads them in batches, ahead of its consumer.
class BatchQueue {
 public:
  struct Batch {
    std::vector<BlockRange> ranges;
    std::optional<Result<BlockData>> data;
  };

  BatchQueue(EventLoop& loop, SnapshotContent& source, const SnapshotCopier::PageLister& list_page,
             uint64_t end_block)
      : source_(source), changed_(loop) {
    tasks_.Spawn(StartReads(list_page, end_block));
  }

  // Returns a batch with its result, or nothing at the end.
  Task<std::optional<Batch>> TakeBatch() {
    while (batches_.empty() ? !is_listed_ : !batches_.front().data) co_await changed_.Wait();
    if (batches_.empty()) co_return std::nullopt;
    Batch batch = std::move(batches_.front());
    batches_.pop_front();
    changed_.NotifyAll();
    co_return batch;
  }

 private:
  Task<> StartReads(const SnapshotCopier::PageLister& list_page, uint64_t end_block) {
    for (uint64_t block = 0; block < end_block;) {
      Result<BlockList> page = co_await list_page(block);
      if (!page) {
        batches_.emplace_back().data = std::unexpected(page.error());
        break;
      }
      block = page->end_block;
      // A snapshot may have blocks beyond its size if a restore of etcd has undone a resize.
      std::erase_if(page->ranges, [=](BlockRange range) { return range.first >= end_block; });
      if (!page->ranges.empty() && page->ranges.back().GetEnd() > end_block)
        page->ranges.back().count = static_cast<uint32_t>(end_block - page->ranges.back().first);
      for (std::vector<BlockRange>& ranges : SplitRanges(page->ranges, kMaxReadBlocks)) {
        while (batches_.size() >= kMaxPendingBatchCount) co_await changed_.Wait();
        tasks_.Spawn(ReadBatch(batches_.emplace_back(std::move(ranges))));
      }
    }
    is_listed_ = true;
    changed_.NotifyAll();
  }

  Task<> ReadBatch(Batch& batch) {
    batch.data = co_await source_.ReadBlocks(batch.ranges, ReadPriority::kBackground);
    changed_.NotifyAll();
  }

  SnapshotContent& source_;
  std::deque<Batch> batches_;
  bool is_listed_ = false;
  Condition changed_;
  TaskGroup tasks_;
};

}  // namespace

SnapshotCopier::SnapshotCopier(ClusterClient& client, const VolumeLayout& layout,
                               SnapshotRecord snapshot)
    : client_(client),
      volume_id_(layout.volume_id),
      volume_name_(layout.name),
      snapshot_(std::move(snapshot)),
      source_(client.GetAccess().stores, layout, snapshot_.id,
              {MakeLayoutLookup(client.GetAccess().metadata)},
              std::bind_front(&SnapshotCopier::HandleFailure, this)) {}

// It keeps the members if etcd does not answer.
Task<Status> SnapshotCopier::HandleFailure(SnapshotSource::Failure failure) {
  if (Status status = CheckInterruption(); !status) co_return status;
  const TimePoint now = client_.GetLoop().GetTime();
  if (std::min(failure.elapsed, now - last_batch_time_) >= kSnapshotReadTimeout ||
      failure.error.code == ErrorCode::kPermissionDenied) {
    co_return MakeError(failure.error.code, "cannot read snapshot {} of volume {}: {}",
                        snapshot_.name, volume_name_, failure.error.message);
  }
  if (now < next_refresh_time_) co_return Status();
  next_refresh_time_ = now + kMemberRefreshInterval;
  const Result<VolumeRecord> record = co_await tracker_.FindVolume(volume_id_, volume_name_);
  if (!record && record.error().code != ErrorCode::kNotFound) co_return Status();
  if (!record || !record->layout.settings.snapshots.HasId(snapshot_.id)) {
    co_return MakeError(ErrorCode::kNotFound, "snapshot {} of volume {} was deleted",
                        snapshot_.name, volume_name_);
  }
  if (failure.base_snapshot_id != 0 &&
      !record->layout.settings.snapshots.HasId(failure.base_snapshot_id)) {
    co_return MakeError(ErrorCode::kNotFound, "the older snapshot of volume {} was deleted",
                        volume_name_);
  }
  source_.SetMembers(record->layout.members);
  co_return Status();
}

Status SnapshotCopier::CopyBlocks(uint64_t base_snapshot_id, const BatchHandler& on_batch) {
  return CopyListedBlocks(std::bind_front(&SnapshotContent::ListBlocks, &source_, base_snapshot_id),
                          snapshot_.size_bytes / kBlockSize, on_batch);
}

Status SnapshotCopier::CopyListedBlocks(const PageLister& list_page, uint64_t end_block,
                                        const BatchHandler& on_batch) {
  BatchQueue queue(client_.GetLoop(), source_, list_page, end_block);
  while (true) {
    const std::optional<BatchQueue::Batch> batch = client_.GetLoop().RunTask(queue.TakeBatch());
    if (!batch) return {};
    const Result<BlockData> data = batch->data.value_or(BlockData());
    if (!data) return std::unexpected(data.error());
    Status status = CheckInterruption();
    if (status) status = on_batch(SplitIntoRuns(batch->ranges, *data));
    last_batch_time_ = client_.GetLoop().GetTime();
    if (!status) return status;
  }
}

}  // namespace walbd
