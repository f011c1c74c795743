#pragma once

#include <cstdint>

#include "base/task.h"
#include "io/device.h"

namespace walbd {

inline Task<Status> ReadDevice(Device& device, uint64_t offset, Buffer destination) {
  Future<Status> done;
  device.Read(offset, std::move(destination), done.MakeCallback());
  co_return co_await done;
}

inline Task<Status> WriteDevice(Device& device, uint64_t offset, BufferList data,
                                Device::Durability durability = Device::Durability::kAfterSync) {
  Future<Status> done;
  device.Write(offset, std::move(data), durability, done.MakeCallback());
  co_return co_await done;
}

inline Task<Status> SyncDevice(Device& device) {
  Future<Status> done;
  device.Sync(done.MakeCallback());
  co_return co_await done;
}

inline Task<Status> DiscardDevice(Device& device, uint64_t offset, uint64_t size) {
  Future<Status> done;
  device.Discard(offset, size, done.MakeCallback());
  co_return co_await done;
}

}  // namespace walbd
