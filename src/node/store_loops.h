#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "io/device_relay.h"
#include "io/stream_relay.h"
#include "io/uring_loop.h"

namespace walbd {

// The event loops of one store (journal/device-threads.md). One has the store's state, one submits
// its disk writes, and the others serve its connections.
class StoreLoops {
 public:
  static Result<std::unique_ptr<StoreLoops>> Create();

  UringLoop& GetStoreLoop() const { return *loops_.front(); }
  UringLoop& GetDeviceLoop() const { return *loops_[1]; }
  std::vector<UringLoop*> ListNetworkLoops() const;
  // The store's loop is first.
  std::vector<UringLoop*> ListLoops() const;
  StreamRelay& GetStreamRelay() { return stream_relay_; }
  DeviceRelay& GetDeviceRelay() { return device_relay_; }

 private:
  explicit StoreLoops(std::vector<std::unique_ptr<UringLoop>> loops);

  std::vector<std::unique_ptr<UringLoop>> loops_;
  DeviceRelay device_relay_;
  StreamRelay stream_relay_;
};

}  // namespace walbd
