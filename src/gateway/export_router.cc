#include "gateway/export_router.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <utility>

#include "metadata/access_policy.h"
#include "protocol/volume_affinity.h"

namespace walbd {
namespace {

struct OpenResult {
  Result<ExportInfo> info;
  bool is_serving = false;  // An export may refuse a handle and still serve its other clients.
};

// Runs `function` on the worker's thread if the export exists.
void PostToExport(ExportWorker& worker, const SessionKey& key, Callback<Export&> function) {
  worker.Post([key, function = std::move(function)](ExportTable& table) mutable {
    if (Export* volume_export = table.FindExport(key)) function(*volume_export);
  });
}

// Returns a callback for the worker's thread that completes `future` on the router's.
template <typename T>
Callback<T> MakeWorkerCallback(ExportWorker& worker, Future<T>& future) {
  return [&worker, done = future.MakeCallback()](T value) {
    worker.PostToRouter([done, value = std::move(value)] { done(value); });
  };
}

Task<> NotifyWhenFinished(Task<> task, Condition& finished) {
  co_await std::move(task);
  finished.NotifyAll();
}

LookupTarget SelectTarget(bool is_snapshot) {
  return is_snapshot ? LookupTarget::kSnapshot : LookupTarget::kLiveBlocks;
}

Task<Result<VolumeLayout>> LookUpWithRetries(EventLoop& loop, Catalog& catalog, ExportName name) {
  const TimePoint deadline = loop.GetTime() + ExportRouter::kLookupRetryTimeout;
  for (Backoff backoff(10ms, 1s);; co_await Sleep(loop, backoff.TakeDelay())) {
    Result<VolumeLayout> layout =
        co_await catalog.LookUpVolume(name.volume_name, SelectTarget(!name.snapshot_name.empty()));
    if (layout || layout.error().code != ErrorCode::kTimeout || loop.GetTime() >= deadline) {
      co_return layout;
    }
    loop.CountEvent("gateway.lookup_repeated");
  }
}

auto FindRoutes(const auto& routes, const std::string& name) {
  // No valid name sorts between these two.
  return std::ranges::subrange(routes.lower_bound(std::pair(name, SessionKey())),
                               routes.lower_bound(std::pair(name + '\0', SessionKey())));
}

Result<SnapshotRecord> FindExportedSnapshot(const VolumeLayout& layout, const ExportName& name) {
  Result<SnapshotRecord> snapshot = FindSnapshot(layout, name.snapshot_name);
  if (!snapshot || name.snapshot_id == 0 || snapshot->id == name.snapshot_id) return snapshot;
  return MakeError(
      ErrorCode::kNotFound,
      "snapshot {0} of volume {1} with id {2:016x} no longer exists, and the name "
      "belongs to another snapshot; `walbd volume uri {1} --snapshot {0}` exports that",
      name.snapshot_name, layout.name, name.snapshot_id);
}

std::unexpected<Error> MakeRenamedError(const std::string& name) {
  return MakeError(ErrorCode::kNotFound, "volume {} has been renamed; connect again", name);
}

bool IsCatalogUnreachable(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout;
}

// etcd denies a gateway's reads if it lacks the gateway's user.
Error ExplainCatalogError(Error error) {
  if (!IsDeniedByEtcd(error)) return error;
  return {error.code,
          fmt::format("the gateway's certificate is revoked; `walbd cluster reissue "
                      "GATEWAY` makes a new one. After a loss or a restore of etcd, wait "
                      "for a controller instead ({})",
                      error.message)};
}

}  // namespace

Status CheckVolumeId(const VolumeLayout& layout, uint64_t expected_id) {
  if (expected_id == 0 || layout.volume_id == expected_id) return {};
  return MakeError(ErrorCode::kNotFound,
                   "volume {0} with id {1:016x} no longer exists, and the name belongs to another "
                   "volume; to use that, restart the VM with the output of `walbd volume "
                   "attach-args {0}`",
                   layout.name, expected_id);
}

class ExportRouter::Handle final : public ExportHandle {
 public:
  Handle(ExportRouter& router, ExportWorker& worker, const SessionKey& key, uint64_t handle_id)
      : router_token_(router.lifetime_token_), worker_(worker), key_(key), handle_id_(handle_id) {}
  Handle(const Handle&) = delete;
  Handle& operator=(const Handle&) = delete;
  ~Handle() override {
    PostToExport(worker_, key_, [handle_id = handle_id_](Export& volume_export) {
      volume_export.RemoveHandle(handle_id);
    });
  }

  void SetInfo(ExportInfo info) { info_ = std::move(info); }
  ExportInfo GetInfo() const override { return info_; }

  void SetCloseHandler(std::function<void(Disconnection)> on_closed) override {
    close_notifier_ = std::make_unique<CloseNotifier>();
    close_notifier_->on_closed = [&worker = worker_, token = router_token_,
                                  on_closed = std::move(on_closed)](Disconnection disconnection) {
      if (token.expired()) return;  // The worker may be gone too.
      worker.PostToRouter([=] {
        if (!token.expired()) on_closed(disconnection);
      });
    };
  }

  void Serve(std::unique_ptr<Stream> stream, ConnectionFactory create_connection) override {
    const bool has_stream = stream != nullptr;
    auto add_connection =
        [key = key_, handle_id = handle_id_, has_stream, create = std::move(create_connection),
         notifier = std::move(close_notifier_)](ExportTable& table,
                                                std::unique_ptr<Stream> moved_stream = {}) mutable {
          Export* volume_export = table.FindExport(key);
          if (volume_export == nullptr || (has_stream && !moved_stream)) return;
          volume_export->AddConnection(handle_id, std::move(moved_stream), std::move(create),
                                       std::move(notifier));
        };
    has_stream ? worker_.PostWithStream(std::move(stream), std::move(add_connection))
               : worker_.Post(std::move(add_connection));
  }

 private:
  std::weak_ptr<const bool> router_token_;
  ExportWorker& worker_;
  SessionKey key_;
  uint64_t handle_id_;
  ExportInfo info_;
  std::unique_ptr<CloseNotifier> close_notifier_;
};

ExportRouter::ExportRouter(EventLoop& loop, KeyValueStore& store,
                           std::vector<ExportWorker*> workers, std::string confined_name)
    : loop_(loop),
      store_(store),
      catalog_(store_),
      workers_(std::move(workers)),
      confined_name_(std::move(confined_name)),
      route_counts_(workers_.size()),
      route_removed_(loop) {
  WALBD_CHECK(!workers_.empty());
}

Task<Result<std::vector<std::string>>> ExportRouter::ListNames() {
  Result<std::vector<VolumeRecord>> records = co_await catalog_.ListVolumes();
  if (!records) co_return std::unexpected(ExplainCatalogError(std::move(records.error())));
  std::vector<std::string> names;
  for (VolumeRecord& record : *records) {
    if (record.state != VolumeState::kActive || record.layout.settings.is_importing) continue;
    if (IsGranted(record.layout)) names.push_back(std::move(record.layout.name));
  }
  co_return names;
}

Task<Result<ExportInfo>> ExportRouter::GetInfo(ExportClient client) {
  const Result<ExportName> name = ExportName::Parse(client.export_name);
  if (!name) co_return std::unexpected(name.error());
  Result<VolumeLayout> layout = co_await LookUpLayout(*name);
  if (!layout) co_return std::unexpected(std::move(layout.error()));
  ExportInfo info = DescribeExport(*layout, *name);
  if (name->snapshot_name.empty()) co_return info;
  const Result<SnapshotRecord> snapshot = FindExportedSnapshot(*layout, *name);
  if (!snapshot) co_return std::unexpected(snapshot.error());
  info.size_bytes = snapshot->size_bytes;
  co_return info;
}

Task<Result<std::unique_ptr<ExportHandle>>> ExportRouter::Open(ExportClient client) {
  const Result<ExportName> name = ExportName::Parse(client.export_name);
  if (!name) co_return std::unexpected(name.error());
  Result<VolumeLayout> layout = co_await LookUpLayout(*name);
  if (!layout) co_return std::unexpected(std::move(layout.error()));
  if (!name->snapshot_name.empty()) {
    const Result<SnapshotRecord> snapshot = FindExportedSnapshot(*layout, *name);
    if (!snapshot) co_return std::unexpected(snapshot.error());
    OpenRequest request{.layout = std::move(*layout),
                        .session = {.snapshot_id = snapshot->id},
                        .access = {.is_read_only = true},
                        .has_snapshot_id = name->snapshot_id != 0};
    co_return co_await OpenSession(std::move(request));
  }
  if (!name->attachment_name.empty()) {
    OpenRequest request{.layout = std::move(*layout),
                        .session = {.attachment_name = name->attachment_name},
                        .access = {.is_read_only = name->IsReadOnly(), .is_exclusive = true}};
    co_return co_await OpenSession(std::move(request));
  }
  const SessionClients session = SelectSession(*layout, name->access);
  const bool is_beside_vm = SelectSession(*layout, ExportAccess::kLive).HasHolder();
  // QEMU reconnects by itself, and would own the volume when the observed VM starts again.
  const bool is_live_disk =
      name->access == ExportAccess::kLive && (client.is_vhost_user || name->volume_id != 0);
  if (is_live_disk && !is_beside_vm) {
    co_return MakeError(
        ErrorCode::kConflict,
        "a --live disk needs a VM that has volume {} on this gateway; use --read-only without one",
        name->volume_name);
  }
  OpenRequest request{.layout = std::move(*layout),
                      .session = session,
                      .access = {.is_read_only = name->IsReadOnly() || session.HasHolder(),
                                 .is_observer = session.HasHolder(),
                                 .is_exclusive = name->is_single}};
  Result<std::unique_ptr<ExportHandle>> handle = co_await OpenSession(std::move(request));
  if (!handle && name->access == ExportAccess::kReadOnly && is_beside_vm) {
    handle.error().message += fmt::format(
        "; `walbd volume uri {} --live` reads beside the VM, but gives no consistent image",
        name->volume_name);
  }
  co_return handle;
}

Task<Result<VolumeLayout>> ExportRouter::LookUpLayout(ExportName name,
                                                      std::optional<VolumeLayout> known_layout) {
  Result<VolumeLayout> layout = co_await LookUpName(name, std::move(known_layout));
  if (!layout) co_return std::unexpected(ExplainCatalogError(std::move(layout.error())));
  if (Status same = CheckVolumeId(*layout, name.volume_id); !same) {
    co_return std::unexpected(std::move(same.error()));
  }
  if (layout->name != name.volume_name && name.volume_id == 0 && name.snapshot_id == 0) {
    co_return MakeRenamedError(name.volume_name);  // A session has learned that, without etcd.
  }
  if (IsGranted(*layout)) co_return layout;
  co_return MakeError(
      ErrorCode::kPermissionDenied,
      "volume {0} is not granted to gateway {1}; run `walbd volume grant {0} --to {1}`",
      name.volume_name, confined_name_);
}

Task<Result<VolumeLayout>> ExportRouter::PassCatalogGate(VolumeLayout layout, bool is_resumed,
                                                         LookupTarget target) {
  const auto has_passed = [&layout](const auto& entry) {
    const SessionKey& session = entry.first.second;
    return session.volume_id == layout.volume_id && entry.second.has_passed_gate &&
           session.clients.snapshot_id == 0;
  };
  if (gate_ == nullptr || std::ranges::any_of(FindRoutes(routes_, layout.name), has_passed)) {
    co_return layout;
  }
  if (is_resumed) co_return co_await gate_->LookUpForResumedAttach(std::move(layout));
  Result<VolumeLayout> confirmed = co_await gate_->LookUpForNewAttach(layout.name, target);
  if (!confirmed) co_return std::unexpected(ExplainCatalogError(std::move(confirmed.error())));
  if (Status same = CheckVolumeId(*confirmed, layout.volume_id); !same) {
    co_return std::unexpected(std::move(same.error()));
  }
  co_return confirmed;
}

Task<Result<std::unique_ptr<ExportHandle>>> ExportRouter::OpenSession(OpenRequest request) {
  const RouteKey key{request.layout.name, {request.layout.volume_id, request.session}};
  const bool is_snapshot = request.session.snapshot_id != 0;
  if (!request.has_snapshot_id || !routes_.contains(key)) {
    Result<VolumeLayout> layout = co_await PassCatalogGate(
        std::move(request.layout), request.is_resumed, SelectTarget(is_snapshot));
    if (!layout) co_return std::unexpected(std::move(layout.error()));
    request.layout = std::move(*layout);
  }
  // The record or the cached layout that the name led to may be from before a rename.
  const bool is_found_by_name = !request.is_resumed && !request.has_snapshot_id;
  if (is_found_by_name && request.layout.name != key.first) co_return MakeRenamedError(key.first);
  std::optional<AttachLimiter::Permit> permit;
  if (!routes_.contains(key)) co_await permit.emplace(attach_limiter_).WaitUntilAdmitted();
  Route& route = AddRoute(key, request.layout);
  route.has_passed_gate = true;
  ExportWorker& worker = *workers_[route.worker_index];
  const uint64_t handle_id = route.last_request_id;

  Future<OpenResult> attached;
  auto add_handle = [name = key.first, handle_id, access = request.access,
                     done = MakeWorkerCallback(worker, attached)](Export& volume_export) mutable {
    if (access.is_observer && !volume_export.IsServing()) {
      done({MakeError(ErrorCode::kConflict, "the VM of volume {} is not connected", name)});
      volume_export.RemoveHandle(handle_id);  // An export that was just created ends.
    } else {
      volume_export.AddHandle(
          handle_id, access,
          [&volume_export, done = std::move(done)](Result<ExportInfo> info) mutable {
            done({std::move(info), volume_export.IsServing()});
          });
    }
  };
  PostToRoute(key, std::move(request), std::move(add_handle));

  // Created before the wait, so that cancelling this task removes the handle from the export.
  auto handle = std::make_unique<Handle>(*this, worker, key.second, handle_id);
  OpenResult result = co_await attached;
  Result<ExportInfo>& info = result.info;
  if (const auto entry = routes_.find(key); entry != routes_.end()) {
    entry->second.has_attached = result.is_serving;
  }
  if (!info) co_return std::unexpected(std::move(info.error()));
  if (is_found_by_name && info->layout.name != key.first) co_return MakeRenamedError(key.first);
  handle->SetInfo(*info);
  co_return std::move(handle);
}

Task<Status> ExportRouter::EndAttachment(std::string volume_name, SessionKey session,
                                         std::shared_ptr<GuestRecord> guest,
                                         std::optional<VolumeLayout> known_layout) {
  // The replicas decide on the grant, because a restored record may lack it.
  const ExportName name{.volume_name = volume_name};
  Result<VolumeLayout> layout = co_await LookUpName(name, std::move(known_layout));
  if (Status same = layout ? CheckVolumeId(*layout, session.volume_id) : Status(); !same) {
    layout = std::unexpected(std::move(same.error()));
  }
  if (!layout) {
    const Result<VolumeRecord> record =
        co_await tracker_.FindVolume(session.volume_id, volume_name);
    if (!record && record.error().code == ErrorCode::kNotFound) co_return Status();
    layout = GetAttachableLayout(record);
    if (!layout) co_return std::unexpected(std::move(layout.error()));
  }
  AttachLimiter::Permit permit(attach_limiter_);
  co_await permit.WaitUntilAdmitted();
  OpenRequest request{
      .layout = std::move(*layout), .session = session.clients, .guest = std::move(guest)};
  const RouteKey key{request.layout.name, session};
  Route& route = AddRoute(key, request.layout);
  route.has_attached = false;
  Future<Status> ended;
  PostToRoute(key, std::move(request),
              [done = MakeWorkerCallback(*workers_[route.worker_index], ended)](
                  Export& volume_export) mutable { volume_export.EndAttachment(std::move(done)); });
  co_return co_await ended;
}

template <typename T>
Task<T> ExportRouter::CallExport(RouteKey key, Callback<Export&, Callback<T>> function) {
  const auto route = routes_.find(key);
  if (route == routes_.end()) co_return T();
  ExportWorker& worker = *workers_[route->second.worker_index];
  Future<T> result;
  worker.Post([session = key.second, function = std::move(function),
               done = MakeWorkerCallback(worker, result)](ExportTable& table) mutable {
    Export* volume_export = table.FindExport(session);
    volume_export != nullptr ? function(*volume_export, std::move(done)) : done(T());
  });
  co_return co_await result;
}

Task<Status> ExportRouter::LoadGuest(std::string volume_name, SessionKey session,
                                     std::shared_ptr<GuestRecord> guest) {
  return CallExport<Status>({std::move(volume_name), std::move(session)},
                            [guest = std::move(guest)](Export& volume_export, auto done) {
                              volume_export.LoadGuest(guest, std::move(done));
                            });
}

Task<std::string> ExportRouter::ReadVolume(std::string volume_name, SessionKey session,
                                           uint64_t offset, uint64_t size) {
  return CallExport<std::string>({std::move(volume_name), std::move(session)},
                                 [offset, size](Export& volume_export, auto done) {
                                   volume_export.ReadVolume(offset, size, std::move(done));
                                 });
}

Task<std::optional<GuestState>> ExportRouter::SaveGuest(std::string volume_name,
                                                        SessionKey session) {
  return CallExport<std::optional<GuestState>>(
      {std::move(volume_name), std::move(session)},
      [](Export& volume_export, auto done) { done(volume_export.SaveGuest()); });
}

std::vector<std::vector<uint64_t>> ExportRouter::ListVolumeIdsByWorker() const {
  std::vector<std::vector<uint64_t>> volume_ids(workers_.size());
  for (const auto& [key, route] : routes_) {
    volume_ids[route.worker_index].push_back(key.second.volume_id);
  }
  return volume_ids;
}

void ExportRouter::ReserveWorker(size_t worker_index, std::span<const uint64_t> volume_ids) {
  WALBD_CHECK(worker_index < workers_.size());
  for (const uint64_t volume_id : volume_ids) reserved_worker_indexes_[volume_id] = worker_index;
}

Task<> ExportRouter::CloseExports() {
  for (ExportWorker* worker : workers_) {
    worker->Post([](ExportTable& table) { table.CloseConnections(); });
  }
  // Without a quorum, the retries of EndAttachment keep adding routes.
  co_await WaitUntilSessionsEnd(Export::kDrainTimeout + 1s);
}

Task<> ExportRouter::WaitUntilSessionsEnd(Duration timeout) {
  const TimePoint deadline = loop_.GetTime() + timeout;
  while (!routes_.empty() && loop_.GetTime() < deadline) {
    co_await route_removed_.Wait(deadline - loop_.GetTime());
  }
}

bool ExportRouter::IsGranted(const VolumeLayout& layout) const {
  return confined_name_.empty() ||
         std::ranges::binary_search(layout.settings.granted_gateways, confined_name_);
}

Task<Result<VolumeLayout>> ExportRouter::LookUpName(ExportName name,
                                                    std::optional<VolumeLayout> known_layout) {
  std::optional<Result<VolumeLayout>> result;
  Condition finished(loop_);
  TaskGroup lookup;
  lookup.Spawn(
      NotifyWhenFinished(StoreResult(LookUpWithRetries(loop_, catalog_, name), result), finished));
  if (!result) co_await finished.Wait(kCachedLookupTimeout);
  while (!result && !known_layout && FindCachedLayout(name) == nullptr) co_await finished.Wait();

  const VolumeLayout* cached_layout = FindCachedLayout(name);
  if (cached_layout == nullptr && known_layout) cached_layout = &*known_layout;
  if (cached_layout == nullptr || (result && (*result || !IsCatalogUnreachable(result->error())))) {
    co_return std::move(*result);
  }
  loop_.CountEvent("gateway.cached_layout");
  co_return co_await FindNewestSessionLayout(*cached_layout);
}

Task<VolumeLayout> ExportRouter::FindNewestSessionLayout(VolumeLayout layout) {
  std::vector<std::pair<ExportWorker*, SessionKey>> sessions;
  for (const auto& [key, route] : FindRoutes(routes_, layout.name)) {
    if (key.second.volume_id != layout.volume_id) continue;
    sessions.emplace_back(workers_[route.worker_index], key.second);
  }
  for (const auto& [worker, session] : sessions) {
    Future<VolumeLayout> newest;
    worker->Post([key = session, layout,
                  done = MakeWorkerCallback(*worker, newest)](ExportTable& table) mutable {
      const Export* volume_export = table.FindExport(key);
      const bool is_newer =
          volume_export != nullptr && volume_export->GetLayout().Supersedes(layout);
      done(is_newer ? volume_export->GetLayout() : layout);
    });
    layout = co_await newest;
  }
  co_return layout;
}

const VolumeLayout* ExportRouter::FindCachedLayout(const ExportName& name) const {
  const Route* newest_route = nullptr;
  for (const auto& [key, route] : FindRoutes(routes_, name.volume_name)) {
    if (key.second.clients.snapshot_id != 0 && key.second.clients.snapshot_id != name.snapshot_id)
      continue;
    if (newest_route == nullptr || route.last_request_id > newest_route->last_request_id) {
      newest_route = &route;
    }
  }
  return newest_route != nullptr ? &newest_route->layout : nullptr;
}

bool ExportRouter::HasAttachedSession(const VolumeLayout& layout) const {
  return std::ranges::any_of(FindRoutes(routes_, layout.name), [&](const auto& entry) {
    const auto& [key, route] = entry;
    return key.second.volume_id == layout.volume_id && route.has_attached &&
           key.second.clients.snapshot_id == 0;
  });
}

SessionClients ExportRouter::SelectSession(const VolumeLayout& layout, ExportAccess access) const {
  for (const auto& [key, route] : FindRoutes(routes_, layout.name)) {
    const auto& [volume_id, clients] = key.second;
    if (volume_id != layout.volume_id || !route.has_attached || clients.snapshot_id != 0) continue;
    const bool is_reader = access == ExportAccess::kReadOnly || layout.settings.is_read_only;
    if (access == ExportAccess::kLive ||
        (is_reader && (!clients.HasHolder() || clients.is_read_only)))
      return clients;
  }
  return {};
}

size_t ExportRouter::SelectWorker(uint64_t volume_id) {
  if (const auto reserved = reserved_worker_indexes_.extract(volume_id)) return reserved.mapped();
  const auto min_count = std::ranges::min_element(route_counts_);
  const size_t preferred_index = GetPreferredIndex(volume_id, workers_.size());
  return HasRoomForPreference(route_counts_[preferred_index], *min_count)
             ? preferred_index
             : min_count - route_counts_.begin();
}

ExportRouter::Route& ExportRouter::AddRoute(const RouteKey& key, const VolumeLayout& layout) {
  if (layout.rename_generation != 0 && !routes_.contains(key)) {
    // A session that has outlasted a rename has one export, so its route moves to the new name.
    const auto former = std::ranges::find(routes_, key.second,
                                          [](const auto& entry) { return entry.first.second; });
    if (former != routes_.end()) {
      Route moved = std::move(former->second);
      routes_.erase(former);
      routes_.emplace(key, std::move(moved));
    }
  }
  const auto [position, is_new] = routes_.try_emplace(key);
  Route& route = position->second;
  if (is_new) {
    route.worker_index = SelectWorker(layout.volume_id);
    ++route_counts_[route.worker_index];
  }
  route.layout = layout;
  route.last_request_id = ++last_request_id_;
  return route;
}

void ExportRouter::PostToRoute(const RouteKey& key, OpenRequest request,
                               Callback<Export&> function) {
  const Route& route = routes_.at(key);
  ExportWorker& worker = *workers_[route.worker_index];
  ExportTable::OpenRequest table_request{.layout = std::move(request.layout),
                                         .clients = request.session,
                                         .rate_limits = rate_limits_,
                                         .guest = std::move(request.guest)};
  table_request.on_removed = BindToRouter(worker, [this, key, request_id = route.last_request_id] {
    OnExportRemoved(key, request_id);
  });
  table_request.on_layout_refresh_needed =
      BindToRouter(worker, [this, &worker, key] { tasks_.Spawn(RefreshLayout(worker, key)); });
  table_request.find_layout = MakeAncestorLookup(worker);
  worker.Post([table_request = std::move(table_request), function = std::move(function)](
                  ExportTable& table) mutable { function(table.Open(std::move(table_request))); });
}

void ExportRouter::OnExportRemoved(const RouteKey& key, uint64_t request_id) {
  const auto route = routes_.find(key);
  if (route == routes_.end() || route->second.last_request_id != request_id) return;
  --route_counts_[route->second.worker_index];
  routes_.erase(route);
  route_removed_.NotifyAll();
}

Task<> ExportRouter::RefreshLayout(ExportWorker& worker, RouteKey key) {
  const SessionKey& session = key.second;
  if (!refreshing_keys_.insert(session).second) co_return;
  const Result<VolumeRecord> record = co_await tracker_.FindVolume(session.volume_id, key.first);
  if (Result<VolumeLayout> layout =
          GetAttachableLayout(record, SelectTarget(session.clients.snapshot_id != 0))) {
    PostToExport(worker, session, [layout = std::move(*layout)](Export& volume_export) {
      volume_export.UpdateLayout(layout);
    });
  } else if (!record && record.error().code == ErrorCode::kNotFound) {
    loop_.CountEvent("gateway.volume_deleted");
    PostToExport(worker, session,
                 [error = record.error()](Export& volume_export) { volume_export.Abort(error); });
  }
  refreshing_keys_.erase(session);
}

LayoutLookup ExportRouter::MakeAncestorLookup(ExportWorker& worker) {
  return [this, &worker, token = std::weak_ptr(lifetime_token_)](
             const Ancestor& ancestor, const std::weak_ptr<const void>& subscriber,
             const VolumeTracker::MemberHandler& on_members) {
    const auto post_members = [&worker, on_members](const std::vector<Member>& members) {
      worker.Post([on_members, members](ExportTable&) { on_members(members); });
    };
    worker.PostToRouter([this, token, ancestor, subscriber, post_members] {
      if (token.expired()) return;
      tracker_.WatchMembers(ancestor.volume_id, ancestor.volume_name, subscriber, post_members);
    });
  };
}

std::move_only_function<void()> ExportRouter::BindToRouter(ExportWorker& worker,
                                                           std::function<void()> function) {
  return [&worker, token = std::weak_ptr(lifetime_token_), function = std::move(function)] {
    worker.PostToRouter([token, function] {
      if (!token.expired()) function();
    });
  };
}

}  // namespace walbd
