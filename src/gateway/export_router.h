#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "gateway/attach_limiter.h"
#include "gateway/catalog_gate.h"
#include "gateway/export_provider.h"
#include "gateway/export_worker.h"
#include "metadata/batching_store.h"
#include "metadata/catalog.h"
#include "metadata/volume_tracker.h"

namespace walbd {

// Fails with kNotFound unless `expected_id` is 0 or the layout's.
Status CheckVolumeId(const VolumeLayout& layout, uint64_t expected_id);

// Resolves volume names in the catalog and assigns each session to the worker that its volume
// prefers (protocol/volume_affinity.h), or else to the one that has the fewest. A session stays
// with its worker while it has an export there. Only that worker's thread touches the export, and
// only the router's thread touches the router.
//
// Its ExportProvider functions serve clients that are not VMs. VmRegistry serves VMs.
class ExportRouter final : public ExportProvider {
 public:
  // How long a lookup of an attached volume waits for the catalog before it uses the known layout.
  static constexpr Duration kCachedLookupTimeout = 250ms;
  // How long a lookup is repeated while it times out, as it can when many clients attach at once.
  static constexpr Duration kLookupRetryTimeout = 30s;

  struct OpenRequest {
    VolumeLayout layout;
    SessionClients session;
    ClientAccess access;  // An observer's open fails unless `session` is serving its holder.
    std::shared_ptr<GuestRecord> guest;  // Of a VM's own client.
    bool is_resumed = false;             // The guest has a version of the volume.
    bool has_snapshot_id = false;        // The client has named the id of its snapshot.
  };

  // `store` and `workers` outlive the router. If `confined_name` is not empty, the router offers
  // only the volumes that are granted to that gateway. The stores enforce the grants, and this
  // check only provides a clear error message.
  ExportRouter(EventLoop& loop, KeyValueStore& store, std::vector<ExportWorker*> workers,
               std::string confined_name = "");

  Task<Result<std::vector<std::string>>> ListNames() override;
  Task<Result<ExportInfo>> GetInfo(ExportClient client) override;
  Task<Result<std::unique_ptr<ExportHandle>>> Open(ExportClient client) override;

  // Fails if the volume's id differs from a nonzero `name.volume_id`, or if it is not granted.
  // `known_layout` is used while the catalog is unreachable.
  Task<Result<VolumeLayout>> LookUpLayout(ExportName name,
                                          std::optional<VolumeLayout> known_layout = std::nullopt);
  // Returns the layout that the CatalogGate admits, or `layout` if a route of its volume has passed
  // the gate. See OpenRequest for `is_resumed`. A snapshot's reader does not prevent a rename, so
  // its route does not count.
  Task<Result<VolumeLayout>> PassCatalogGate(VolumeLayout layout, bool is_resumed = false,
                                             LookupTarget target = LookupTarget::kLiveBlocks);
  Task<Result<std::unique_ptr<ExportHandle>>> OpenSession(OpenRequest request);
  bool HasAttachedSession(const VolumeLayout& layout) const;
  // Makes one attempt to remove the holder of `session`, a VM that has no handle and opens none
  // meanwhile. Returns success if the volume has been deleted, or if its replicas do not grant it
  // to this gateway. `known_layout` is used while the catalog is unreachable.
  Task<Status> EndAttachment(std::string volume_name, SessionKey session,
                             std::shared_ptr<GuestRecord> guest,
                             std::optional<VolumeLayout> known_layout);
  // These three call the function of the session's Export, and do nothing if there is none.
  Task<Status> LoadGuest(std::string volume_name, SessionKey session,
                         std::shared_ptr<GuestRecord> guest);
  Task<std::string> ReadVolume(std::string volume_name, SessionKey session, uint64_t offset,
                               uint64_t size);
  Task<std::optional<GuestState>> SaveGuest(std::string volume_name, SessionKey session);
  // Makes each attach pass `gate`, which outlives the router.
  void SetCatalogGate(CatalogGate& gate) { gate_ = &gate; }

  // The volumes that have a session.
  std::vector<std::vector<uint64_t>> ListVolumeIdsByWorker() const;
  // Assigns the next session of each volume to that worker, which has connections to its stores.
  void ReserveWorker(size_t worker_index, std::span<const uint64_t> volume_ids);

  // Closes every connection, and resumes when every session has ended or has had the time to drain.
  // No handle may exist.
  Task<> CloseExports();
  // Resumes when every session has ended, or after `timeout`.
  Task<> WaitUntilSessionsEnd(Duration timeout);

 private:
  class Handle;

  struct Route {
    VolumeLayout layout;  // As of the last request.
    size_t worker_index = 0;
    // The route outlasts an export that ends with a lower request id: this request recreates it.
    uint64_t last_request_id = 0;
    bool has_attached = false;
    bool has_passed_gate = false;  // EndAttachment adds a route without it.
  };

  // The name comes first, so that the routes of a volume are adjacent.
  using RouteKey = std::pair<std::string, SessionKey>;

  bool IsGranted(const VolumeLayout& layout) const;
  // Without the catalog, returns the layout of a session of that name, or else `known_layout`.
  Task<Result<VolumeLayout>> LookUpName(ExportName name, std::optional<VolumeLayout> known_layout);
  // Returns the last layout that a session of that name was given, or null. The volume of a
  // snapshot's reader may have been renamed, so that session counts only for its snapshot's id.
  const VolumeLayout* FindCachedLayout(const ExportName& name) const;
  // Returns `layout`, or a newer one that a session of the volume has learned from the replicas.
  Task<VolumeLayout> FindNewestSessionLayout(VolumeLayout layout);
  // Selects the session that a client which is no VM joins.
  SessionClients SelectSession(const VolumeLayout& layout, ExportAccess access) const;
  // Returns what `function` passes to its callback on the worker's thread, or T() without an
  // export.
  template <typename T>
  Task<T> CallExport(RouteKey key, Callback<Export&, Callback<T>> function);
  size_t SelectWorker(uint64_t volume_id);
  Route& AddRoute(const RouteKey& key, const VolumeLayout& layout);
  // Runs `function` on the worker's thread, with an export that is created if there is none.
  void PostToRoute(const RouteKey& key, OpenRequest request, Callback<Export&> function);
  void OnExportRemoved(const RouteKey& key, uint64_t request_id);
  // Returns a lookup for `worker`'s thread.
  LayoutLookup MakeAncestorLookup(ExportWorker& worker);
  Task<> RefreshLayout(ExportWorker& worker, RouteKey key);
  // Returns a function for `worker`'s thread that runs `function` on the router's, unless the
  // router has been destroyed.
  std::move_only_function<void()> BindToRouter(ExportWorker& worker,
                                               std::function<void()> function);

  EventLoop& loop_;
  BatchingStore store_;  // All volumes of a host attach at once after its restart.
  Catalog catalog_;
  VolumeTracker tracker_{store_};
  CatalogGate* gate_ = nullptr;
  AttachLimiter attach_limiter_{loop_};
  std::vector<ExportWorker*> workers_;
  const std::string confined_name_;
  std::vector<size_t> route_counts_;                           // By worker index.
  absl::btree_map<uint64_t, size_t> reserved_worker_indexes_;  // By volume id.
  absl::btree_map<RouteKey, Route> routes_;
  absl::btree_set<SessionKey> refreshing_keys_;
  // Shared with the exports, which may outlive the router.
  std::shared_ptr<RateLimitCache> rate_limits_ = std::make_shared<RateLimitCache>();
  uint64_t last_request_id_ = 0;
  Condition route_removed_;
  std::shared_ptr<const bool> lifetime_token_ = std::make_shared<bool>();
  TaskGroup tasks_;
};

}  // namespace walbd
