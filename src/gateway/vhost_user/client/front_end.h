#pragma once

// The other side of the protocol, for the load generator and for tests: what QEMU and a guest's
// driver do together.

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "gateway/vhost_user/client/driver_queue.h"
#include "gateway/vhost_user/message_socket.h"
#include "gateway/vhost_user/shared_mapping.h"

namespace walbd::vhost_user {

// Its memory, queues and in-flight region outlast its connections, so that requests continue when
// it connects to a restarted back end. A guest address is an offset in its memory.
class FrontEnd {
 public:
  struct Options {
    uint16_t queue_count = 1;
    uint16_t queue_size = 256;
    uint64_t buffer_bytes = 0;  // Guest memory from GetBufferAddress on, for the caller.
    uint64_t features = kFeatureVersion1 | kFeatureProtocolFeatures | kFeatureIndirect |
                        kFeatureEventIndex | GetBitMask(VIRTIO_BLK_F_MQ);
    // Returns when the descriptor may have become readable, or with an error.
    std::function<Status(int descriptor)> wait_for_input;
  };

  static Result<std::unique_ptr<FrontEnd>> Create(Options options);

  // Replaces the connection and negotiates features.
  Status Connect(FileDescriptor socket);
  void Disconnect() { socket_.reset(); }
  // As a migration does. The next StartQueues asks for a new region.
  void DropInflightRegion() { inflight_region_.reset(); }
  Status StartQueues();

  // The following require a connection.
  MessageSocket& GetSocket() { return *socket_; }
  Result<Message> ReceiveReply(RequestType type);
  // Sends a message and returns its reply or acknowledgement.
  Result<Message> Call(RequestType type, ByteSpan payload, std::span<const int> descriptors = {});
  Result<virtio_blk_config> GetConfig();

  vhost_vring_addr GetQueueAddresses(uint32_t index) const;
  DriverQueue& GetQueue(size_t index) { return queues_[index]; }
  std::span<uint8_t> GetMemory() const { return memory_->GetBytes(); }
  const FileDescriptor& GetMemoryFile() const { return memory_file_; }
  uint64_t GetBufferAddress() const { return options_.queue_count * DriverQueue::kRingBytes; }

 private:
  explicit FrontEnd(Options options) : options_(std::move(options)) {}

  Status ShareInflightRegion();
  // Like Call. Does nothing if `status` already holds an error, and otherwise stores the result.
  void CallUnlessFailed(Status& status, RequestType type, ByteSpan payload,
                        std::span<const int> descriptors = {});

  const Options options_;
  std::atomic<bool> has_faulted_ = false;
  FileDescriptor memory_file_;
  std::unique_ptr<SharedMapping> memory_;
  std::vector<DriverQueue> queues_;
  std::optional<Message> inflight_region_;
  std::optional<MessageSocket> socket_;
};

}  // namespace walbd::vhost_user
