#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "gateway/vhost_user/protocol.h"
#include "io/file_descriptor.h"

namespace walbd::vhost_user {

// The driver's side of a split virtqueue.
class DriverQueue {
 public:
  static constexpr size_t kRingBytes = 32 * 1024;

  // `rings` has kRingBytes zero bytes, and is aligned to a page.
  DriverQueue(uint8_t* rings, uint16_t size, bool has_event_index);

  void AddRequest(uint16_t head);
  // Makes the added requests available, and kicks if the device asks for that.
  void PublishRequests();
  // If it returns nothing, the next completion signals `call`.
  std::optional<vring_used_elem> TakeCompletion();

  const std::span<vring_desc> descriptors;
  vring_avail& available;
  vring_used& used;
  FileDescriptor kick;
  FileDescriptor call;

 private:
  const bool has_event_index_;
  uint16_t next_available_index_ = 0;
  uint16_t next_used_index_ = 0;
};

}  // namespace walbd::vhost_user
