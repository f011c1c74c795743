#pragma once

#include <functional>
#include <vector>

#include "gateway/export_worker.h"
#include "metadata/records.h"

namespace walbd {

// Collects the stalled volumes of a gateway's workers, for its record. Only the gateway can see
// that it has no path to a volume's stores. It runs on the router's thread.
class StallMonitor {
 public:
  using ChangeHandler = std::function<void(std::vector<StalledVolume>)>;

  // `workers` outlive it. `on_changed` runs when the set of names changes, and not for a new cause,
  // so that an outage causes few writes to etcd.
  StallMonitor(EventLoop& loop, std::vector<ExportWorker*> workers, ChangeHandler on_changed);

 private:
  Task<> Run();

  EventLoop& loop_;
  const std::vector<ExportWorker*> workers_;
  const ChangeHandler on_changed_;
  TaskGroup tasks_;
};

}  // namespace walbd
