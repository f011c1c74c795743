#include "controller/creation_queue.h"

#include <utility>

namespace walbd {
namespace {

// More than one, so that a batch which waits for a silent store or a taken name delays no other.
constexpr size_t kMaxRunningBatchCount = 4;

}  // namespace

Task<Result<VolumeLayout>> CreationQueue::CreateVolume(VolumeSpec spec) {
  Future<Result<VolumeLayout>> layout;
  specs_.push_back(std::move(spec));
  callbacks_.emplace_back(layout.MakeCallback());
  if (runners_.GetTaskCount() < kMaxRunningBatchCount) runners_.Spawn(RunBatches());
  co_return co_await layout;
}

Task<> CreationQueue::RunBatches() {
  while (true) {
    // Lets the other requests of this loop iteration join.
    co_await Sleep(cluster_.stores.GetLoop(), Duration::zero());
    if (specs_.empty()) co_return;
    auto callbacks = std::exchange(callbacks_, {});
    std::vector<VolumeSpec> specs = std::exchange(specs_, {});
    std::vector<Result<VolumeLayout>> layouts = co_await CreateVolumes(cluster_, std::move(specs));
    for (size_t index = 0; index < layouts.size(); ++index)
      callbacks[index](std::move(layouts[index]));
  }
}

}  // namespace walbd
