#include "store/device_io.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace walbd {
namespace {

constexpr Duration kNoSpaceRetryDelay = 200ms;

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
      retry_timer_(loop,
                   [this] {
                     if (on_no_space_) on_no_space_();
                     for (auto& write : std::exchange(delayed_writes_, {}))
                       Submit(std::move(write));
                   }),
      failure_timer_(loop,
                     [this] { std::exchange(on_failure_, nullptr)(error_.value_or(Error())); }),
      device_(std::move(device)) {}

void StoreDevice::Read(uint64_t offset, const Buffer& destination, Callback<> done) {
  device_->Read(offset, destination,
                [this, offset, destination, done = std::move(done)](const Status& status) mutable {
                  if (error_) return;
                  if (status) return done();
                  if (destination.size() == kBlockSize)
                    return RetryBlockRead(offset, destination, std::move(done));
                  // Halving the range keeps the blocks around a bad sector.
                  const size_t half = destination.size() / kBlockSize / 2 * kBlockSize;
                  Read(offset, destination.Slice(0, half),
                       [this, offset, destination, half, done = std::move(done)]() mutable {
                         Read(offset + half, destination.Slice(half, destination.size() - half),
                              std::move(done));
                       });
                });
}

// Zeros in place of a checksum page are cached and written back, so a transient error would last.
void StoreDevice::RetryBlockRead(uint64_t offset, const Buffer& destination, Callback<> done) {
  device_->Read(offset, destination,
                [this, offset, destination, done = std::move(done)](const Status& status) mutable {
                  if (error_) return;
                  if (status) return done();
                  loop_.CountEvent("store.read_error");
                  unreadable_blocks_.add(offset / kBlockSize);
                  std::ranges::fill(destination.span(), 0);
                  done();
                });
}

bool StoreDevice::HasUnreadableBlock(RingRegion region, uint64_t position, uint64_t size) const {
  for (uint64_t start = position; start < position + size; start += kBlockSize) {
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
  device_->Write(request.offset, request.data, request.durability,
                 [this, write = std::move(write)](Status status) mutable {
                   if (error_) return;
                   if (status) return write->done();
                   if (status.error().code != ErrorCode::kNoSpace)
                     return Fail(std::move(status.error()));
                   if (delayed_writes_.empty()) {
                     loop_.CountEvent("store.no_space_retry");
                     spdlog::warn("{}; retrying", status.error().message);
                     retry_timer_.Start(kNoSpaceRetryDelay);
                   }
                   delayed_writes_.push_back(std::move(write));
                 });
}

Task<> StoreDevice::Discard(uint64_t offset, uint64_t size) {
  Future<Status> discarded;
  device_->Discard(offset, size, discarded.MakeCallback());
  std::ignore = co_await discarded;  // A device that cannot discard only keeps the space.
  if (error_) co_await std::suspend_always();
}

Task<> StoreDevice::Sync() {
  Status status = co_await SyncDevice(*device_);
  if (!status) Fail(std::move(status.error()));
  if (error_) co_await std::suspend_always();
}

Task<Buffer> StoreDevice::ReadOrZero(uint64_t offset, uint64_t size) {
  Buffer buffer = Buffer::Allocate(size);
  Future<> read;
  Read(offset, buffer, read.MakeCallback());
  co_await read;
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
  Read(region.offset + start, destination.Slice(0, first_size), reads.Start());
  if (first_size == destination.size()) return;
  Read(region.offset, destination.Slice(first_size, destination.size() - first_size),
       reads.Start());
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
  error_ = std::move(error);
  if (on_failure_) failure_timer_.Defer();
}

void StoreDevice::SetFailureHandler(Callback<Error> on_failure) {
  on_failure_ = std::move(on_failure);
  error_&& on_failure_ ? failure_timer_.Defer() : failure_timer_.Stop();
}

}  // namespace walbd
