#include "writer/snapshot_volume.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "io/concurrency.h"
#include "protocol/block_reader.h"
#include "writer/snapshot_content.h"

namespace walbd {
namespace {

// A larger read is part of a copy, and gets the node's budget for background work.
constexpr uint64_t kMaxForegroundReadSize = 64 * kKiB;
constexpr size_t kMaxConcurrentChunkReads = 8;
constexpr Duration kLayoutRefreshInterval = 1s;

// Returns extents for a prefix of the bytes, in which the blocks of `page` are no holes.
std::vector<AllocationExtent> MakeExtents(const BlockList& page, uint64_t offset, uint64_t size) {
  std::vector<AllocationExtent> extents;
  const uint64_t end_offset = offset + size;
  const auto extend_to = [&](uint64_t block, bool is_hole) {
    const uint64_t extent_end = std::min(block * kBlockSize, end_offset);
    if (extent_end <= offset) return;
    extents.push_back({extent_end - std::exchange(offset, extent_end), is_hole});
  };
  for (const BlockRange& range : page.ranges) {
    extend_to(range.first, /*is_hole=*/true);
    extend_to(range.GetEnd(), /*is_hole=*/false);
  }
  extend_to(page.end_block, /*is_hole=*/true);
  return extents;
}

class SnapshotVolume final : public Writer {
 public:
  SnapshotVolume(StoreClient& client, WriterOptions options)
      : loop_(client.GetLoop()),
        on_attached_(std::exchange(options.on_attached, nullptr)),
        on_stopped_(std::exchange(options.on_stopped, nullptr)),
        options_(std::move(options)),
        layout_(options_.layout),
        source_(client, layout_, options_.snapshot_id, options_.ancestor_access,
                std::bind_front(&SnapshotVolume::HandleFailure, this)) {
    const SnapshotRecord* snapshot = GetSnapshots().FindById(options_.snapshot_id);
    size_bytes_ = snapshot != nullptr ? snapshot->size_bytes : 0;
    CheckSnapshotExists();
    state_timer_.Defer();
  }

  uint64_t GetSize() const override { return size_bytes_; }
  void Read(uint64_t offset, uint64_t size, Callback<Result<BufferList>> done) override {
    tasks_.Spawn(RunRead(offset, size, std::move(done)));
  }
  void Write(uint64_t /*offset*/, Buffer /*data*/, Callback<Status> done) override {
    tasks_.Spawn(RefuseWrite(std::move(done)));
  }
  void WriteZeroes(uint64_t /*offset*/, uint64_t /*size*/, Callback<Status> done) override {
    tasks_.Spawn(RefuseWrite(std::move(done)));
  }
  void GetAllocation(uint64_t offset, uint64_t size,
                     Callback<std::vector<AllocationExtent>> done) override {
    // Only a base that is deleted fails a list.
    GetChanges(0, offset, size,
               [done = std::move(done)](auto extents) mutable { done(std::move(*extents)); });
  }
  void GetChanges(uint64_t base_snapshot_id, uint64_t offset, uint64_t size,
                  Callback<Result<std::vector<AllocationExtent>>> done) override {
    tasks_.Spawn(RunList(base_snapshot_id, offset, size, std::move(done)));
  }

  const VolumeLayout& GetLayout() const override { return layout_; }
  void UpdateLayout(const VolumeLayout& layout) override {
    if (!layout.Supersedes(layout_)) return;
    layout_ = layout;
    source_.SetMembers(layout.members);
    CheckSnapshotExists();
  }
  RefusalReason GetRefusalReason() const override { return RefusalReason::kNone; }
  // A connection continues across a restart of the gateway if these two are equal.
  std::optional<uint64_t> GetSessionId() const override { return options_.snapshot_id; }
  std::optional<uint64_t> GetPreviousSessionId() const override { return options_.snapshot_id; }
  std::string DescribeState() const override {
    return fmt::format("reading snapshot {:016x}; last error: {}", options_.snapshot_id,
                       last_error_message_);
  }
  uint64_t CountLaggingEntries() const override { return 0; }
  void ReportActivity(const VolumeActivity& /*activity*/) override {}

 private:
  const SnapshotSettings& GetSnapshots() const { return layout_.settings.snapshots; }

  void CheckSnapshotExists() {
    if (GetSnapshots().HasId(options_.snapshot_id)) return;
    Stop({ErrorCode::kNotFound, fmt::format("snapshot {:016x} of volume {} was deleted",
                                            options_.snapshot_id, layout_.name)});
  }
  void Stop(Error error) {
    if (stop_error_) return;
    stop_error_ = std::move(error);
    state_timer_.Defer();
  }
  void ReportState() {
    if (!stop_error_) return on_attached_();
    tasks_.CancelAll();
    on_stopped_(Error(*stop_error_));
  }

  Task<Status> HandleFailure(SnapshotSource::Failure failure) {
    last_error_message_ = failure.error.message;
    if (failure.error.code == ErrorCode::kPermissionDenied) Stop(std::move(failure.error));
    if (options_.on_layout_refresh_needed && loop_.GetTime() >= next_refresh_time_) {
      next_refresh_time_ = loop_.GetTime() + kLayoutRefreshInterval;
      options_.on_layout_refresh_needed();
    }
    if (failure.base_snapshot_id == 0 || GetSnapshots().HasId(failure.base_snapshot_id))
      co_return Status();
    co_return MakeError(ErrorCode::kNotFound, "snapshot {:016x} was deleted",
                        failure.base_snapshot_id);
  }

  Task<> RefuseWrite(Callback<Status> done) {
    co_await Sleep(loop_, Duration::zero());
    done(MakeError(ErrorCode::kReadOnly, "a snapshot is read-only"));
  }

  // `output` is zeroed.
  Task<> ReadChunk(uint64_t first_block, Buffer output, ReadPriority priority, Status& status) {
    std::vector<BlockRange> ranges(
        1, {first_block, static_cast<uint32_t>(output.size() / kBlockSize)});
    const Result<BlockData> data = co_await source_.ReadBlocks(std::move(ranges), priority);
    if (data) {
      CopyIntactBlocks(*data, output);
    } else {
      status = std::unexpected(data.error());
    }
  }

  Task<> RunRead(uint64_t offset, uint64_t size, Callback<Result<BufferList>> done) {
    constexpr uint64_t kChunkSize = kMaxReadBlocks * kBlockSize;
    const uint64_t start_offset = RoundDown(offset, kBlockSize);
    const Buffer data = Buffer::AllocateZeroed(RoundUp(offset + size, kBlockSize) - start_offset);
    const ReadPriority priority =
        size > kMaxForegroundReadSize ? ReadPriority::kBackground : ReadPriority::kForeground;
    Status status;
    const IndexedTask read_chunk = [&](size_t index) {
      const uint64_t position = index * kChunkSize;
      return ReadChunk((start_offset + position) / kBlockSize,
                       data.Slice(position, std::min(kChunkSize, data.size() - position)), priority,
                       status);
    };
    co_await RunConcurrently(loop_, DivideRoundingUp(data.size(), kChunkSize),
                             kMaxConcurrentChunkReads, read_chunk);
    status ? done(BufferList{data.Slice(offset - start_offset, size)})
           : done(std::unexpected(status.error()));
  }

  Task<> RunList(uint64_t base_snapshot_id, uint64_t offset, uint64_t size,
                 Callback<Result<std::vector<AllocationExtent>>> done) {
    co_await Sleep(loop_, Duration::zero());
    const Result<BlockList> page =
        co_await source_.ListBlocks(base_snapshot_id, offset / kBlockSize);
    page ? done(MakeExtents(*page, offset, size)) : done(std::unexpected(page.error()));
  }

  EventLoop& loop_;
  Callback<> on_attached_;
  Callback<Error> on_stopped_;
  const WriterOptions options_;
  VolumeLayout layout_;
  uint64_t size_bytes_ = 0;
  SnapshotContent source_;
  std::string last_error_message_ = "none";
  TimePoint next_refresh_time_;
  std::optional<Error> stop_error_;
  Timer state_timer_{loop_, [this] { ReportState(); }};
  TaskGroup tasks_;
};

}  // namespace

std::unique_ptr<Writer> CreateSnapshotVolume(StoreClient& client, WriterOptions options) {
  return std::make_unique<SnapshotVolume>(client, std::move(options));
}

}  // namespace walbd
