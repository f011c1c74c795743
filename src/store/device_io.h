#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <roaring/roaring64map.hh>

#include "base/task.h"
#include "io/device.h"
#include "io/event_loop.h"
#include "store/operation_counter.h"
#include "store/superblock.h"

namespace walbd {

uint64_t GetTotalSize(const BufferList& buffers);

Task<Result<Buffer>> ReadDevice(Device& device, uint64_t offset, uint64_t size);
Task<Status> WriteDevice(Device& device, uint64_t offset, Buffer data,
                         Device::Durability durability);
Task<Status> SyncDevice(Device& device);

// The device of an open store. A failed write or sync fails the store: no operation completes
// afterwards, so nothing can rest on data that may be lost. A write that found the file system full
// has lost nothing, and is repeated until it succeeds.
class StoreDevice {
 public:
  StoreDevice(EventLoop& loop, std::unique_ptr<Device> device);

  // Blocks that are still unreadable after a retry are returned as zeros, which fail checksums.
  void Read(uint64_t offset, const Buffer& destination, Callback<> done);
  void Write(uint64_t offset, BufferList data, Device::Durability durability, Callback<> done);
  void Preallocate(uint64_t offset, uint64_t size) { device_->Preallocate(offset, size); }
  Task<> Discard(uint64_t offset, uint64_t size);
  Task<> Sync();

  Task<Buffer> ReadOrZero(uint64_t offset, uint64_t size);
  Task<> WriteAndWait(uint64_t offset, Buffer data, Device::Durability durability);
  // Writes `record` durably, in turn, at each of `offsets` that holds anything else.
  Task<> UpdateCopies(std::array<uint64_t, 2> offsets, Buffer record);
  void ReadRing(RingRegion region, uint64_t position, const Buffer& destination,
                OperationCounter& reads);
  // Whether any Read so far has returned zeros for an unreadable block in this range of `region`.
  bool HasUnreadableBlock(RingRegion region, uint64_t position, uint64_t size) const;
  // The write is durable when it completes.
  void WriteRing(RingRegion region, uint64_t position, BufferList data, Callback<> done);

  // For recovery, which returns an error itself.
  Device& GetRawDevice() { return *device_; }

  void Fail(Error error);
  bool HasFailed() const { return error_.has_value(); }
  // Replaces the handler. It runs from the event loop.
  void SetFailureHandler(Callback<Error> on_failure);
  // The handler runs before each retry of the writes that found the file system full.
  void SetNoSpaceHandler(Callback<> on_no_space) { on_no_space_ = std::move(on_no_space); }

 private:
  struct PendingWrite {
    uint64_t offset = 0;
    BufferList data;
    Device::Durability durability = Device::Durability::kAfterSync;
    Callback<> done;
  };

  void RetryBlockRead(uint64_t offset, const Buffer& destination, Callback<> done);
  void Submit(std::unique_ptr<PendingWrite> write);

  EventLoop& loop_;
  std::optional<Error> error_;
  Callback<Error> on_failure_;
  Callback<> on_no_space_;
  std::deque<std::unique_ptr<PendingWrite>> delayed_writes_;
  Roaring64Map unreadable_blocks_;
  Timer retry_timer_;
  Timer failure_timer_;
  std::unique_ptr<Device> device_;
};

}  // namespace walbd
