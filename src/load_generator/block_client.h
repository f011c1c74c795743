#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>

#include "base/buffer.h"
#include "base/result.h"
#include "io/poller.h"
#include "load_generator/offset_generator.h"

namespace walbd::bench {

// One connection to a volume, over some protocol. One thread uses it at a time.
//
// A request is identified by its slot, an index that the caller reuses after the completion.
// The observer is called only from Connect and from the Poller's callbacks.
class BlockClient {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    // Requests may be queued from now until OnDisconnected.
    virtual void OnConnected(uint64_t size_bytes) = 0;
    // `data` holds a read's result until the call returns. The client calls SendQueued after a
    // batch of completions.
    virtual void OnCompleted(uint32_t slot, ByteSpan data) = 0;
    // The connection failed or was lost, and the client has dropped all its requests.
    virtual void OnDisconnected(Error error) = 0;
    // The server failed a request or violated the protocol. The client is unusable.
    virtual void OnFailed(Error error) = 0;
  };

  virtual ~BlockClient() = default;

  // Starts to connect. Requires that the client is neither connected nor connecting.
  virtual void Connect() = 0;

  virtual void QueueRead(uint32_t slot, ByteRange range) = 0;
  // Returns the payload, which the caller fills before its next call.
  virtual std::span<uint8_t> QueueWrite(uint32_t slot, ByteRange range) = 0;
  virtual void SendQueued() = 0;
};

// A volume under test.
struct Target {
  std::string name;
  bool is_zeroed = false;  // Every byte is known to be zero at the start.
  // The poller and the observer outlive the client.
  std::function<std::unique_ptr<BlockClient>(Poller&, BlockClient::Observer&)> create_client;
};

}  // namespace walbd::bench
