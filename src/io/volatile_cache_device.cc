#include "io/volatile_cache_device.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cstring>
#include <random>
#include <utility>
#include <vector>

#include "base/task.h"
#include "base/units.h"
#include "io/completion_queue.h"

namespace walbd {
namespace {

// Beyond this, writes go to the backing device at once, as when a drive's cache is full.
constexpr size_t kMaxCachedBlockCount = 128 * kMiB / kBlockSize;
constexpr uint64_t kMaxWriteBackSize = 1 * kMiB;
constexpr size_t kWriteBackConcurrency = 32;
constexpr Duration kNoSpaceRetryDelay = 100ms;
// One write in this many reaches the backing device in part before it does in full.
constexpr uint64_t kTearInterval = 4;

struct Range {
  uint64_t offset = 0;
  uint64_t size = 0;

  uint64_t GetEnd() const { return offset + size; }
};

// Every operation holds an exclusive lock on its range while it uses the cache or the backing
// device. A block's content is its cache entry if it has one, and otherwise the backing device's.
class VolatileCacheDevice final : public Device {
 public:
  VolatileCacheDevice(EventLoop& loop, std::unique_ptr<Device> backing)
      : loop_(loop),
        backing_(std::move(backing)),
        random_(loop.GenerateRandom()),
        range_unlocked_(loop),
        completions_(loop) {}

  uint64_t GetSize() const override { return backing_->GetSize(); }
  std::optional<uint64_t> FindAllocatedOffset(uint64_t offset) override {
    return backing_->FindAllocatedOffset(offset);
  }
  Status ErasePartialBlock() override { return backing_->ErasePartialBlock(); }
  DeviceFactory Share() const override {
    return
        [create_backing = backing_->Share()](EventLoop& loop) -> Result<std::unique_ptr<Device>> {
          Result<std::unique_ptr<Device>> backing = create_backing(loop);
          if (!backing) return backing;
          return MakeVolatileCacheDevice(loop, std::move(*backing));
        };
  }

  void Read(uint64_t offset, Buffer destination, Callback<Status> done) override {
    const Range range{offset, destination.size()};
    Start(RunLocked(range, ReadThroughCache(range, std::move(destination))), std::move(done));
  }

  void Write(uint64_t offset, BufferList data, Durability durability,
             Callback<Status> done) override {
    Buffer bytes = Concatenate(data);
    const Range range{offset, bytes.size()};
    Start(RunLocked(range, WriteToCache(range, std::move(bytes), durability)), std::move(done));
  }

  void Sync(Callback<Status> done) override { Start(WriteBackAndSync(), std::move(done)); }

  void Discard(uint64_t offset, uint64_t size, Callback<Status> done) override {
    const Range range{offset, size};
    Start(RunLocked(range, DiscardRange(range)), std::move(done));
  }

  void Preallocate(uint64_t offset, uint64_t size) override { backing_->Preallocate(offset, size); }

 private:
  static Buffer Concatenate(const BufferList& data) {
    size_t size = 0;
    for (const Buffer& buffer : data) {
      WALBD_CHECK(reinterpret_cast<uintptr_t>(buffer.data()) % kBlockSize == 0);
      WALBD_CHECK(buffer.size() % kBlockSize == 0);
      size += buffer.size();
    }
    Buffer bytes = Buffer::Allocate(size);
    uint8_t* output = bytes.data();
    for (const Buffer& buffer : data) output = std::copy_n(buffer.data(), buffer.size(), output);
    return bytes;
  }

  void Start(Task<Status> operation, Callback<Status> done) {
    tasks_.Spawn(RunAndComplete(std::move(operation), std::move(done)));
  }

  Task<> RunAndComplete(Task<Status> operation, Callback<Status> done) {
    Status status = co_await operation;
    completions_.Push(std::move(done), std::move(status));
  }

  bool IsLocked(Range range) const {
    const auto next = locked_ranges_.upper_bound(range.offset);
    return next != locked_ranges_.end() && next->second < range.GetEnd();
  }

  Task<Status> RunLocked(Range range, Task<Status> operation) {
    WALBD_CHECK(range.offset % kBlockSize == 0);
    if (range.size == 0) co_return Status();
    while (IsLocked(range)) co_await range_unlocked_.Wait();
    locked_ranges_.emplace(range.GetEnd(), range.offset);
    Status status = co_await operation;
    locked_ranges_.erase(range.GetEnd());
    range_unlocked_.NotifyAll();
    co_return status;
  }

  auto GetCachedBlocks(Range range) {
    return std::ranges::subrange(cache_.lower_bound(range.offset),
                                 cache_.lower_bound(range.GetEnd()));
  }

  void EvictBlocks(Range range) {
    const auto blocks = GetCachedBlocks(range);
    cache_.erase(blocks.begin(), blocks.end());
  }

  Task<Status> ReadBacking(Range range, Buffer destination) {
    Future<Status> read;
    backing_->Read(range.offset, std::move(destination), read.MakeCallback());
    co_return co_await read;
  }

  Task<Status> WriteBacking(Range range, Buffer bytes, Durability durability) {
    Future<Status> written;
    backing_->Write(range.offset, BufferList{std::move(bytes)}, durability, written.MakeCallback());
    co_return co_await written;
  }

  Task<Status> ReadThroughCache(Range range, Buffer destination) {
    Status status = co_await ReadBacking(range, destination);
    for (const auto& [offset, block] : GetCachedBlocks(range)) {
      std::copy_n(block.data(), block.size(), destination.data() + (offset - range.offset));
    }
    co_return status;
  }

  Task<Status> WriteRandomSectors(Range range, Buffer bytes) {
    loop_.CountEvent("io.volatile_cache_torn_write");
    const Buffer mixed = Buffer::Allocate(range.size);
    if (Status status = co_await ReadBacking(range, mixed); !status) co_return status;
    // The share of new sectors varies, so that whole blocks stay old or become new too.
    std::bernoulli_distribution is_new(std::uniform_real_distribution<>()(random_));
    for (uint64_t offset = 0; offset < range.size; offset += kMinSectorSize) {
      if (is_new(random_))
        std::memcpy(mixed.data() + offset, bytes.data() + offset, kMinSectorSize);
    }
    co_return co_await WriteBacking(range, mixed, Durability::kAfterSync);
  }

  Task<Status> WriteToCache(Range range, Buffer bytes, Durability durability) {
    if (random_() % kTearInterval == 0) {
      if (Status status = co_await WriteRandomSectors(range, bytes); !status) co_return status;
    }
    if (durability == Durability::kOnCompletion || cache_.size() >= kMaxCachedBlockCount ||
        range.GetEnd() > GetSize()) {
      EvictBlocks(range);
      co_return co_await WriteBacking(range, bytes, durability);
    }
    for (uint64_t offset = 0; offset < range.size; offset += kBlockSize) {
      cache_[range.offset + offset] = bytes.Slice(offset, kBlockSize);
    }
    co_await Sleep(loop_, Duration::zero());  // A chain of cached writes must not starve sockets.
    co_return Status();
  }

  Task<Status> DiscardRange(Range range) {
    EvictBlocks(range);
    Future<Status> discarded;
    backing_->Discard(range.offset, range.size, discarded.MakeCallback());
    co_return co_await discarded;
  }

  // Returns the runs of adjacent cached blocks in `range`.
  std::vector<Range> ListCachedRuns(Range range) {
    std::vector<Range> runs;
    for (const auto& [offset, block] : GetCachedBlocks(range)) {
      if (runs.empty() || runs.back().GetEnd() != offset || runs.back().size == kMaxWriteBackSize) {
        runs.push_back({offset, 0});
      }
      runs.back().size += kBlockSize;
    }
    return runs;
  }

  // Another operation may have evicted part of `range` since it was listed.
  Task<Status> WriteBackRange(Range range) {
    for (const Range run : ListCachedRuns(range)) {
      BufferList blocks;
      for (const auto& [offset, block] : GetCachedBlocks(run)) blocks.push_back(block);
      Future<Status> written;
      backing_->Write(run.offset, std::move(blocks), Durability::kAfterSync,
                      written.MakeCallback());
      if (Status status = co_await written; !status) co_return status;
      EvictBlocks(run);
    }
    co_return Status();
  }

  Task<> RunWriteBackWorker(std::vector<Range>& runs, Status& status, Condition& finished) {
    while (!runs.empty() && status) {
      const Range run = runs.back();
      runs.pop_back();
      Status run_status = co_await RunLocked(run, WriteBackRange(run));
      if (run_status) continue;
      if (run_status.error().code == ErrorCode::kNoSpace) {
        // Only a write may report kNoSpace: a failed sync means that data was lost.
        runs.push_back(run);
        co_await Sleep(loop_, kNoSpaceRetryDelay);
      } else {
        status = std::move(run_status);
      }
    }
    finished.NotifyAll();
  }

  Task<Status> WriteBackAndSync() {
    std::vector<Range> runs = ListCachedRuns({0, GetSize()});
    std::ranges::shuffle(runs, random_);
    Status status;
    Condition finished(loop_);
    TaskGroup workers;
    for (size_t index = 0; index < kWriteBackConcurrency; ++index) {
      workers.Spawn(RunWriteBackWorker(runs, status, finished));
    }
    while (workers.GetTaskCount() != 0) co_await finished.Wait();
    if (!status) co_return status;
    Future<Status> synced;
    backing_->Sync(synced.MakeCallback());
    co_return co_await synced;
  }

  EventLoop& loop_;
  std::unique_ptr<Device> backing_;
  std::mt19937_64 random_;
  absl::btree_map<uint64_t, Buffer> cache_;            // Blocks by offset.
  absl::btree_map<uint64_t, uint64_t> locked_ranges_;  // Start offsets by end offset.
  Condition range_unlocked_;
  CompletionQueue completions_;
  TaskGroup tasks_;
};

}  // namespace

std::unique_ptr<Device> MakeVolatileCacheDevice(EventLoop& loop, std::unique_ptr<Device> backing) {
  return std::make_unique<VolatileCacheDevice>(loop, std::move(backing));
}

}  // namespace walbd
