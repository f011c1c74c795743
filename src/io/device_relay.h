#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <variant>

#include "io/file_device_base.h"
#include "io/loop_queue.h"

namespace walbd {

// Submits a device's operations from another loop, which may run on another thread
// (journal/device-threads.md). Reads and small durable writes stay on the owner's loop.
//
// It is created and destroyed while no thread runs the loops, and outlives its device.
class DeviceRelay {
 public:
  DeviceRelay(UringLoop& owner, UringLoop& executor);

  // Like CreateFileDevice on the owner's loop, for one device at a time. After the device has been
  // destroyed, the file stays locked until the executor has ended the operations that it was given.
  Result<std::unique_ptr<Device>> CreateDevice(DeviceFile file);

 private:
  class RelayedDevice;

  struct PendingOperation {
    Callback<Status> done;  // Null once the device has been destroyed.
    BufferList buffers;     // The executor borrows them.
  };
  struct Completion {
    uint64_t operation_id = 0;
    Status status;
  };
  // An operation, whose callback runs on the executor's loop, or a change of the device.
  using Request = std::variant<FileOperation, Callback<>>;

  void CloseDevice();
  void Submit(FileOperation operation);
  void ExecuteRequests(std::span<Request> requests);
  void HandleCompletions(std::span<Completion> completions);

  UringLoop& owner_;
  UringLoop& executor_;
  absl::flat_hash_map<uint64_t, PendingOperation> pending_;  // By operation id.
  uint64_t next_operation_id_ = 0;
  LoopQueue<Request> requests_;
  LoopQueue<Completion> completions_;
  Result<std::unique_ptr<FileDeviceBase>> executor_device_;
};

}  // namespace walbd
