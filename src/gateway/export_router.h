#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "gateway/attach_limiter.h"
#include "gateway/export_provider.h"
#include "gateway/export_worker.h"
#include "metadata/batching_store.h"
#include "metadata/catalog.h"

namespace walbd {

// Resolves volume names in the catalog and assigns each volume to the worker that has the fewest.
// A volume stays with its worker while it has an export there. Only that worker's thread touches
// the export, and only the router's thread touches the router.
class ExportRouter final : public ExportProvider {
 public:
  // How long a lookup of an attached volume waits for the catalog before it uses the known layout.
  static constexpr Duration kCachedLookupTimeout = 250ms;

  // `store` and `workers` outlive the router.
  ExportRouter(EventLoop& loop, KeyValueStore& store, std::vector<ExportWorker*> workers);

  Task<Result<std::vector<std::string>>> ListNames() override;
  Task<Result<ExportInfo>> GetInfo(std::string name) override;
  Task<Result<std::unique_ptr<ExportHandle>>> Open(std::string name) override;

  // Closes every connection, and resumes when every session has ended. No handle may exist.
  Task<> CloseExports();

 private:
  class Handle;

  struct Route {
    VolumeLayout layout;  // As of the last Open.
    size_t worker_index = 0;
    // An export that ended before it received this handle is about to be created again.
    uint64_t last_handle_id = 0;
  };

  Task<Result<VolumeLayout>> LookUpLayout(std::string name);
  Route& AddRoute(const VolumeLayout& layout);
  void OnExportRemoved(const std::string& name, uint64_t handle_id);
  Task<> RefreshLayout(ExportWorker& worker, std::string name, uint64_t volume_id);
  // Returns a function for `worker`'s thread that runs `function` on the router's, unless the
  // router has been destroyed.
  std::move_only_function<void()> BindToRouter(ExportWorker& worker,
                                               std::function<void()> function);

  EventLoop& loop_;
  BatchingStore store_;  // All volumes of a host attach at once after its restart.
  Catalog catalog_;
  AttachLimiter attach_limiter_{loop_};
  std::vector<ExportWorker*> workers_;
  std::vector<size_t> route_counts_;  // By worker index.
  absl::btree_map<std::string, Route> routes_;
  absl::btree_set<uint64_t> refreshing_volume_ids_;
  uint64_t last_handle_id_ = 0;
  Condition route_removed_;
  std::shared_ptr<const bool> lifetime_token_ = std::make_shared<bool>();
  TaskGroup tasks_;
};

}  // namespace walbd
