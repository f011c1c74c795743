#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "io/file_device_base.h"
#include "io/ring.h"

namespace walbd {

// A file or block device, opened with O_DIRECT, whose operations go through io_uring.
class RingDevice final : public FileDeviceBase {
 public:
  RingDevice(EventLoop& loop, Ring& ring, DeviceFile file);
  // Blocks until the kernel has released the buffers of the submitted operations.
  ~RingDevice() override;

  void Execute(FileOperation operation) override;

 private:
  // Operations beyond this wait in submission order.
  static constexpr size_t kMaxRequestCount = 512;

  struct Request final : Ring::Request {
    explicit Request(RingDevice& owner) : device(owner) {}
    void OnCompletion(int result) override { device.OnCompletion(*this, result); }

    RingDevice& device;
    FileOperation operation;
    FileOperation::Vectors vectors;
  };

  void Submit(Request& request);
  void OnCompletion(Request& request, int result);

  Ring& ring_;
  std::vector<std::unique_ptr<Request>> requests_;
  std::vector<Request*> free_requests_;
  std::deque<FileOperation> waiting_operations_;
  std::vector<Request*> delayed_requests_;  // They wait for `retry_timer_`, outside the kernel.
  Timer retry_timer_;
};

}  // namespace walbd
