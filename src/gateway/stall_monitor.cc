#include "gateway/stall_monitor.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace walbd {
namespace {

constexpr Duration kPollInterval = 2s;
constexpr size_t kMaxVolumeCount = 16;  // It bounds the size of the gateway's record.

Task<std::vector<StalledVolume>> ListStalledVolumes(ExportWorker& worker) {
  Future<std::vector<StalledVolume>> result;
  worker.Post([&worker, done = result.MakeCallback()](ExportTable& table) {
    std::vector<StalledVolume> volumes;
    for (ExportSample& sample : table.SampleExports()) {
      if (sample.stall_cause.empty()) continue;
      volumes.push_back({std::move(sample.volume_name), std::move(sample.stall_cause)});
    }
    worker.PostToRouter([done, volumes = std::move(volumes)] { done(volumes); });
  });
  co_return co_await result;
}

}  // namespace

StallMonitor::StallMonitor(EventLoop& loop, std::vector<ExportWorker*> workers,
                           ChangeHandler on_changed)
    : loop_(loop), workers_(std::move(workers)), on_changed_(std::move(on_changed)) {
  tasks_.Spawn(Run());
}

Task<> StallMonitor::Run() {
  constexpr auto kName = &StalledVolume::volume_name;
  std::vector<StalledVolume> reported_volumes;
  while (true) {
    co_await Sleep(loop_, kPollInterval);
    std::vector<StalledVolume> volumes;
    for (ExportWorker* worker : workers_) {
      std::vector<StalledVolume> worker_volumes = co_await ListStalledVolumes(*worker);
      std::ranges::move(worker_volumes, std::back_inserter(volumes));
    }
    std::ranges::sort(volumes, {}, kName);
    volumes.resize(std::min(volumes.size(), kMaxVolumeCount));
    if (std::ranges::equal(volumes, reported_volumes, {}, kName, kName)) continue;
    reported_volumes = std::move(volumes);
    on_changed_(reported_volumes);
  }
}

}  // namespace walbd
