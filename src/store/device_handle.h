#pragma once

#include <memory>
#include <utility>

#include "io/device.h"
#include "io/lifetime.h"
#include "store/operation_counter.h"

namespace walbd {

// One of several users of a device on one event loop. Like any Device, it runs no callback after
// its destruction, but its operations continue.
class DeviceHandle final : public Device {
 public:
  // `operations` counts those that are in flight.
  explicit DeviceHandle(std::shared_ptr<Device> device, OperationCounter operations = {})
      : device_(std::move(device)), operations_(std::move(operations)) {}

  uint64_t GetSize() const override { return device_->GetSize(); }
  uint64_t GetPhysicalSectorSize() const override { return device_->GetPhysicalSectorSize(); }
  void Read(uint64_t offset, Buffer destination, Callback<Status> done) override {
    device_->Read(offset, std::move(destination), WrapCallback(std::move(done)));
  }
  void Write(uint64_t offset, BufferList data, Durability durability,
             Callback<Status> done) override {
    device_->Write(offset, std::move(data), durability, WrapCallback(std::move(done)));
  }
  void Sync(Callback<Status> done) override { device_->Sync(WrapCallback(std::move(done))); }
  void Discard(uint64_t offset, uint64_t size, Callback<Status> done) override {
    device_->Discard(offset, size, WrapCallback(std::move(done)));
  }
  void Preallocate(uint64_t offset, uint64_t size) override { device_->Preallocate(offset, size); }
  std::optional<uint64_t> FindAllocatedOffset(uint64_t offset) override {
    return device_->FindAllocatedOffset(offset);
  }
  Status ErasePartialBlock() override { return device_->ErasePartialBlock(); }

 private:
  Callback<Status> WrapCallback(Callback<Status> done) {
    return [observer = lifetime_.Observe(), on_finished = operations_.Start(),
            done = std::move(done)](Status status) mutable {
      if (!observer.expired()) done(std::move(status));
      on_finished();
    };
  }

  std::shared_ptr<Device> device_;
  OperationCounter operations_;
  Lifetime lifetime_;
};

}  // namespace walbd
