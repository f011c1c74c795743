#include "node/store_loops.h"

#include <algorithm>
#include <utility>

#include "io/thread.h"
#include "protocol/frame.h"

namespace walbd {
namespace {

constexpr size_t kFirstNetworkLoopIndex = 2;
// Three serve about as many writes as the store's loop can.
constexpr size_t kMaxNetworkLoopCount = 3;

}  // namespace

Result<std::unique_ptr<StoreLoops>> StoreLoops::Create() {
  const size_t network_loop_count =
      std::clamp<size_t>(CountUsableCores() / 2, 1, kMaxNetworkLoopCount);
  std::vector<std::unique_ptr<UringLoop>> loops;
  while (loops.size() < kFirstNetworkLoopIndex + network_loop_count) {
    Result<std::unique_ptr<UringLoop>> loop = UringLoop::Create();
    if (!loop) return std::unexpected(std::move(loop.error()));
    loops.push_back(std::move(*loop));
  }
  return std::unique_ptr<StoreLoops>(new StoreLoops(std::move(loops)));
}

StoreLoops::StoreLoops(std::vector<std::unique_ptr<UringLoop>> loops)
    : loops_(std::move(loops)),
      device_relay_(GetStoreLoop(), GetDeviceLoop()),
      stream_relay_(GetStoreLoop(), ListNetworkLoops(),
                    {GetRequiredFrameSize, VerifyAppendPayload}) {}

std::vector<UringLoop*> StoreLoops::ListLoops() const {
  std::vector<UringLoop*> loops;
  loops.reserve(loops_.size());
  for (const auto& loop : loops_) loops.push_back(loop.get());
  return loops;
}

std::vector<UringLoop*> StoreLoops::ListNetworkLoops() const {
  const std::vector<UringLoop*> loops = ListLoops();
  return {loops.begin() + kFirstNetworkLoopIndex, loops.end()};
}

}  // namespace walbd
