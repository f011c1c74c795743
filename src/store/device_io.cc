#include "store/device_io.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace walbd {
namespace {

constexpr Duration kNoSpaceRetryDelay = 200ms;
constexpr Duration kFaultTimeout = 15s;
constexpr Duration kProbeInterval = 1s;
constexpr size_t kMaxConcurrentRewrites = 32;

}  // namespace

uint64_t GetTotalSize(const BufferList& buffers) {
  uint64_t size = 0;
  for (const Buffer& buffer : buffers) size += buffer.size();
  return size;
}

Task<Result<Buffer>> ReadDevice(Device& device, uint64_t offset, uint64_t size) {
  Buffer buffer = Buffer::Allocate(size);
  Future<Status> read;
  device.Read(offset, buffer, read.MakeCallback());
  Status status = co_await read;
  if (!status) co_return std::unexpected(std::move(status.error()));
  co_return buffer;
}

Task<Status> WriteDevice(Device& device, uint64_t offset, Buffer data,
                         Device::Durability durability) {
  Future<Status> written;
  device.Write(offset, {std::move(data)}, durability, written.MakeCallback());
  co_return co_await written;
}

Task<Status> SyncDevice(Device& device) {
  Future<Status> synced;
  device.Sync(synced.MakeCallback());
  co_return co_await synced;
}

StoreDevice::StoreDevice(EventLoop& loop, std::unique_ptr<Device> device)
    : loop_(loop),
      completed_(loop),
      retry_timer_(loop,
                   [this] {
                     if (on_no_space_) on_no_space_();
                     for (auto& write : std::exchange(delayed_writes_, {}))
                       Submit(std::move(write));
                   }),
      failure_timer_(loop,
                     [this] { std::exchange(on_failure_, nullptr)(error_.value_or(Error())); }),
      device_(std::move(device)) {}

void StoreDevice::Read(uint64_t offset, const Buffer& destination,
                       Callback<UnreadableOffsets> done) {
  const uint64_t bucket_id = request_ages_.StartRequest(loop_.GetTime());
  device_->Read(
      offset, destination,
      [this, offset, destination, bucket_id, done = std::move(done)](const Status& status) mutable {
        request_ages_.FinishRequest(bucket_id);
        if (error_) return;
        if (status) return done({});
        if (destination.size() == kBlockSize)
          return RetryBlockRead(offset, destination, std::move(done));
        // Halving the range keeps the blocks around a bad sector.
        const size_t half = destination.size() / kBlockSize / 2 * kBlockSize;
        Read(offset, destination.Slice(0, half),
             [this, offset, destination, half,
              done = std::move(done)](UnreadableOffsets first) mutable {
               Read(offset + half, destination.Slice(half, destination.size() - half),
                    [first = std::move(first),
                     done = std::move(done)](const UnreadableOffsets& second) mutable {
                      first.insert(first.end(), second.begin(), second.end());
                      done(std::move(first));
                    });
             });
      });
}

void StoreDevice::RetryBlockRead(uint64_t offset, const Buffer& destination,
                                 Callback<UnreadableOffsets> done) {
  const uint64_t bucket_id = request_ages_.StartRequest(loop_.GetTime());
  device_->Read(
      offset, destination,
      [this, offset, destination, bucket_id, done = std::move(done)](const Status& status) mutable {
        request_ages_.FinishRequest(bucket_id);
        if (error_) return;
        if (status) return done({});
        loop_.CountEvent("store.read_error");
        ++read_error_count_;
        unreadable_blocks_.add(offset / kBlockSize);
        std::ranges::fill(destination.span(), 0);
        if (probe_task_.GetTaskCount() == 0) probe_task_.Spawn(ProbeUntilReadable());
        done({offset});
      });
}

Task<bool> StoreDevice::IsSuperblockReadable() {
  for (const uint64_t offset : kSuperblockOffsets) {
    const bool is_readable = co_await ReadAndWait(offset, Buffer::Allocate(kBlockSize));
    if (is_readable) co_return true;
  }
  co_return false;
}

Task<> StoreDevice::ProbeUntilReadable() {
  const TimePoint start_time = loop_.GetTime();
  for (bool is_readable = false; !is_readable;) {
    co_await Sleep(loop_, kProbeInterval);
    is_readable = co_await IsSuperblockReadable();
    unreadable_duration_ = is_readable ? Duration::zero() : loop_.GetTime() - start_time;
  }
}

std::string StoreDevice::DescribeFault() const {
  if (const Duration age = request_ages_.GetMaxAge(loop_.GetTime()); age >= kFaultTimeout)
    return fmt::format("its device has not completed a request for {} s", age / 1s);
  return unreadable_duration_ >= kFaultTimeout ? "its device fails every read" : "";
}

bool StoreDevice::IsWriteOnly() const {
  return unreadable_duration_ >= kFaultTimeout &&
         request_ages_.GetMaxAge(loop_.GetTime()) < kFaultTimeout;
}

bool StoreDevice::HasUnreadableBlock(RingRegion region, uint64_t position, uint64_t size) const {
  for (uint64_t start = RoundDown(position, kBlockSize); start < position + size;
       start += kBlockSize) {
    if (unreadable_blocks_.contains((region.offset + start % region.size) / kBlockSize))
      return true;
  }
  return false;
}

void StoreDevice::Write(uint64_t offset, BufferList data, Device::Durability durability,
                        Callback<> done) {
  Submit(std::make_unique<PendingWrite>(offset, std::move(data), durability, std::move(done)));
}

void StoreDevice::Submit(std::unique_ptr<PendingWrite> write) {
  if (error_) return;
  const PendingWrite& request = *write;
  if (request.durability == Device::Durability::kOnCompletion) {
    write->flush_id = StartFlush();
  } else if (is_rewriting_ && !request.is_rewrite) {
    return held_writes_.push_back(std::move(write));
  } else {
    ++unsynced_in_flight_count_;
  }
  write->age_bucket_id = request_ages_.StartRequest(loop_.GetTime());
  device_->Write(request.offset, request.data, request.durability,
                 [this, write = std::move(write)](const Status& status) mutable {
                   OnWritten(std::move(write), status);
                 });
}

void StoreDevice::OnWritten(std::unique_ptr<PendingWrite> write, const Status& status) {
  request_ages_.FinishRequest(write->age_bucket_id);
  if (error_) return;
  const bool is_flush = write->durability == Device::Durability::kOnCompletion;
  if (is_flush) {
    FinishFlush(write->flush_id, status);
  } else if (--unsynced_in_flight_count_ == 0 && is_rewriting_) {
    completed_.NotifyAll();
  }
  if (!status && status.error().code == ErrorCode::kNoSpace)
    return OnNoSpace(std::move(write), status.error());
  if (!status) return Fail(status.error());
  if (write->is_waiting_for_space) no_space_offsets_.erase(no_space_offsets_.find(write->offset));
  if (!is_flush && !write->is_rewrite)
    unsynced_writes_.AddWrite(write->offset, std::move(write->data));
  write->done();
}

void StoreDevice::OnNoSpace(std::unique_ptr<PendingWrite> write, const Error& error) {
  if (delayed_writes_.empty()) {
    loop_.CountEvent("store.no_space_retry");
    spdlog::warn("{}; retrying", error.message);
    retry_timer_.Start(kNoSpaceRetryDelay);
  }
  if (!std::exchange(write->is_waiting_for_space, true)) no_space_offsets_.insert(write->offset);
  const bool is_flush = write->durability == Device::Durability::kOnCompletion;
  delayed_writes_.push_back(std::move(write));
  if (!is_flush || (unsynced_writes_.IsEmpty() && unsynced_in_flight_count_ == 0)) return;
  ++failed_flush_count_;
  // The next sync may wait behind this write, while reads already depend on the lost blocks.
  if (tasks_.GetTaskCount() == 0) tasks_.Spawn(Sync());
}

Task<> StoreDevice::Discard(uint64_t offset, uint64_t size) {
  unsynced_writes_.AddDiscard(offset, size);
  Future<Status> discarded;
  device_->Discard(offset, size, discarded.MakeCallback());
  std::ignore = co_await discarded;  // A device that cannot discard only keeps the space.
  if (error_) co_await std::suspend_always();
}

uint64_t StoreDevice::StartFlush() {
  if (monitor_ != nullptr) monitor_->SetStartedFlushes(shard_index_, next_flush_id_ + 1);
  return flush_ids_.emplace_back(next_flush_id_++);
}

void StoreDevice::FinishFlush(uint64_t flush_id, const Status& status) {
  flush_ids_.erase(std::ranges::find(flush_ids_, flush_id));
  completed_.NotifyAll();
  if (monitor_ == nullptr) return;
  if (!status && status.error().code == ErrorCode::kNoSpace) {
    monitor_->ReportNoSpace(shard_index_);
  } else if (!status) {
    monitor_->Fail(status.error());
  }
  monitor_->SetFinishedFlushes(shard_index_, flush_ids_.empty() ? next_flush_id_ : flush_ids_[0]);
}

Task<> StoreDevice::WaitForOtherShards() {
  Status status = co_await monitor_->WaitForOtherShards(loop_, shard_index_);
  if (!status) Fail(std::move(status.error()));
  const uint64_t count = monitor_->CountOtherNoSpaceReports(shard_index_);
  if (std::exchange(other_no_space_count_, count) == count ||
      (unsynced_writes_.IsEmpty() && unsynced_in_flight_count_ == 0)) {
    co_return;
  }
  ++failed_flush_count_;
  // The syncs may repeat for as long as the file system is full, and hold up a deletion.
  if (on_no_space_) on_no_space_();
}

Task<> StoreDevice::Sync() {
  while (true) {
    while (is_rewriting_) co_await completed_.Wait();
    if (repaired_flush_count_ != failed_flush_count_) co_await RepeatUnsyncedWrites();
    const uint64_t repaired_count = repaired_flush_count_;
    const uint64_t end_index = unsynced_writes_.GetEndIndex();
    co_await SyncAndWaitForFlushes();
    if (failed_flush_count_ != repaired_count) continue;
    unsynced_writes_.RemoveBefore(end_index);
    co_return;
  }
}

Task<> StoreDevice::SyncAndWaitForFlushes() {
  const uint64_t flush_id = StartFlush();
  const uint64_t bucket_id = request_ages_.StartRequest(loop_.GetTime());
  Status status = co_await SyncDevice(*device_);
  request_ages_.FinishRequest(bucket_id);
  if (!status) Fail(status.error());
  FinishFlush(flush_id, status);
  if (monitor_ != nullptr) co_await WaitForOtherShards();
  for (const uint64_t end_id = next_flush_id_; !flush_ids_.empty() && flush_ids_.front() < end_id;)
    co_await completed_.Wait();
  if (error_) co_await std::suspend_always();
}

Task<> StoreDevice::RepeatUnsyncedWrites() {
  loop_.CountEvent("store.unsynced_writes_repeated");
  is_rewriting_ = true;
  while (unsynced_in_flight_count_ > 0) co_await completed_.Wait();
  repaired_flush_count_ = failed_flush_count_;
  OperationCounter writes;
  for (const auto& [offset, data] : unsynced_writes_.ListNewestVersions()) {
    Submit(std::make_unique<PendingWrite>(offset, BufferList{data}, Device::Durability::kAfterSync,
                                          writes.Start(), /*is_rewrite=*/true));
    co_await writes.WaitUntilAtMost(kMaxConcurrentRewrites - 1);
  }
  co_await writes.WaitUntilAtMost(0);
  is_rewriting_ = false;
  completed_.NotifyAll();
  for (auto& write : std::exchange(held_writes_, {})) Submit(std::move(write));
}

Task<bool> StoreDevice::ReadAndWait(uint64_t offset, Buffer destination) {
  Future<UnreadableOffsets> read;
  Read(offset, destination, read.MakeCallback());
  const UnreadableOffsets unreadable_offsets = co_await read;
  co_return unreadable_offsets.empty();
}

Task<Buffer> StoreDevice::ReadOrZero(uint64_t offset, uint64_t size) {
  Buffer buffer = Buffer::Allocate(size);
  co_await ReadAndWait(offset, buffer);
  co_return buffer;
}

Task<> StoreDevice::WriteAndWait(uint64_t offset, Buffer data, Device::Durability durability) {
  Future<> written;
  Write(offset, {std::move(data)}, durability, written.MakeCallback());
  co_await written;
}

Task<> StoreDevice::UpdateCopies(std::array<uint64_t, 2> offsets, Buffer record) {
  for (const uint64_t offset : offsets) {
    const Buffer copy = co_await ReadOrZero(offset, record.size());
    if (std::ranges::equal(copy.span(), record.span())) continue;
    co_await WriteAndWait(offset, record, Device::Durability::kOnCompletion);
  }
}

void StoreDevice::ReadRing(RingRegion region, uint64_t position, const Buffer& destination,
                           OperationCounter& reads) {
  const uint64_t start = position % region.size;
  const uint64_t first_size = std::min<uint64_t>(destination.size(), region.size - start);
  const auto start_read = [&](uint64_t offset, const Buffer& part) {
    Read(offset, part, [done = reads.Start()](const UnreadableOffsets&) mutable { done(); });
  };
  start_read(region.offset + start, destination.Slice(0, first_size));
  if (first_size == destination.size()) return;
  start_read(region.offset, destination.Slice(first_size, destination.size() - first_size));
}

Task<Buffer> StoreDevice::ReadRingOrZero(RingRegion region, uint64_t position, uint64_t size) {
  const Buffer blocks = Buffer::Allocate(RoundUp(position % kBlockSize + size, kBlockSize));
  OperationCounter reads;
  ReadRing(region, RoundDown(position, kBlockSize), blocks, reads);
  co_await reads.WaitUntilAtMost(0);
  co_return blocks.Slice(position % kBlockSize, size);
}

void StoreDevice::WriteRing(RingRegion region, uint64_t position, BufferList data,
                            Callback<> done) {
  constexpr auto kDurability = Device::Durability::kOnCompletion;
  const uint64_t start = position % region.size;
  uint64_t space = region.size - start;
  if (GetTotalSize(data) <= space)
    return Write(region.offset + start, std::move(data), kDurability, std::move(done));
  BufferList before_wrap;
  BufferList after_wrap;
  for (const Buffer& buffer : data) {
    const uint64_t first_size = std::min<uint64_t>(space, buffer.size());
    space -= first_size;
    if (first_size > 0) before_wrap.push_back(buffer.Slice(0, first_size));
    if (first_size < buffer.size())
      after_wrap.push_back(buffer.Slice(first_size, buffer.size() - first_size));
  }
  Write(region.offset + start, std::move(before_wrap), kDurability,
        [this, region, after_wrap = std::move(after_wrap), done = std::move(done)]() mutable {
          Write(region.offset, std::move(after_wrap), kDurability, std::move(done));
        });
}

void StoreDevice::Fail(Error error) {
  if (error_) return;
  loop_.CountEvent("store.failed");
  if (monitor_ != nullptr) monitor_->Fail(error);
  error_ = std::move(error);
  if (on_failure_) failure_timer_.Defer();
}

void StoreDevice::SetFailureHandler(Callback<Error> on_failure) {
  on_failure_ = std::move(on_failure);
  error_&& on_failure_ ? failure_timer_.Defer() : failure_timer_.Stop();
}

}  // namespace walbd
