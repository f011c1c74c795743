#include "gateway/export_router.h"

#include <algorithm>
#include <optional>
#include <utility>

namespace walbd {
namespace {

// Runs `function` on the worker's thread if the volume has an export there.
void PostToExport(ExportWorker& worker, uint64_t volume_id, Callback<Export&> function) {
  worker.Post([volume_id, function = std::move(function)](ExportTable& table) mutable {
    if (Export* volume_export = table.FindExport(volume_id)) function(*volume_export);
  });
}

Task<> NotifyWhenFinished(Task<> task, Condition& finished) {
  co_await std::move(task);
  finished.NotifyAll();
}

bool IsCatalogUnreachable(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout;
}

}  // namespace

class ExportRouter::Handle final : public ExportHandle {
 public:
  Handle(ExportWorker& worker, uint64_t volume_id, uint64_t handle_id)
      : worker_(worker), volume_id_(volume_id), handle_id_(handle_id) {}
  Handle(const Handle&) = delete;
  Handle& operator=(const Handle&) = delete;
  ~Handle() override {
    PostToExport(worker_, volume_id_, [handle_id = handle_id_](Export& volume_export) {
      volume_export.RemoveHandle(handle_id);
    });
  }

  void SetInfo(ExportInfo info) { info_ = info; }
  ExportInfo GetInfo() const override { return info_; }

  void Serve(std::unique_ptr<Stream> stream, ConnectionFactory create_connection) override {
    const bool has_stream = stream != nullptr;
    auto add_connection = [volume_id = volume_id_, handle_id = handle_id_, has_stream,
                           create = std::move(create_connection)](
                              ExportTable& table,
                              std::unique_ptr<Stream> moved_stream = {}) mutable {
      Export* volume_export = table.FindExport(volume_id);
      if (volume_export == nullptr || (has_stream && !moved_stream)) return;
      volume_export->AddConnection(handle_id, std::move(moved_stream), std::move(create));
    };
    has_stream ? worker_.PostWithStream(std::move(stream), std::move(add_connection))
               : worker_.Post(std::move(add_connection));
  }

 private:
  ExportWorker& worker_;
  uint64_t volume_id_;
  uint64_t handle_id_;
  ExportInfo info_;
};

ExportRouter::ExportRouter(EventLoop& loop, KeyValueStore& store,
                           std::vector<ExportWorker*> workers)
    : loop_(loop),
      store_(store),
      catalog_(store_),
      workers_(std::move(workers)),
      route_counts_(workers_.size()),
      route_removed_(loop) {
  WALBD_CHECK(!workers_.empty());
}

Task<Result<std::vector<std::string>>> ExportRouter::ListNames() {
  Result<std::vector<VolumeRecord>> records = co_await catalog_.ListVolumes();
  if (!records) co_return std::unexpected(std::move(records.error()));
  std::vector<std::string> names;
  for (VolumeRecord& record : *records) {
    if (record.state != VolumeState::kActive || record.layout.settings.is_importing) continue;
    names.push_back(std::move(record.layout.name));
  }
  co_return names;
}

Task<Result<ExportInfo>> ExportRouter::GetInfo(std::string name) {
  const bool is_read_only = RemoveReadOnlySuffix(name);
  Result<VolumeLayout> layout = co_await LookUpLayout(std::move(name));
  if (!layout) co_return std::unexpected(std::move(layout.error()));
  co_return DescribeExport(*layout, is_read_only);
}

Task<Result<std::unique_ptr<ExportHandle>>> ExportRouter::Open(std::string name) {
  const bool is_read_only = RemoveReadOnlySuffix(name);
  Result<VolumeLayout> layout = co_await LookUpLayout(name);
  if (!layout) co_return std::unexpected(std::move(layout.error()));
  std::optional<AttachLimiter::Permit> permit;
  if (!routes_.contains(name)) co_await permit.emplace(attach_limiter_).WaitUntilAdmitted();
  Route& route = AddRoute(*layout);
  ExportWorker& worker = *workers_[route.worker_index];
  const uint64_t volume_id = layout->volume_id;
  const uint64_t handle_id = route.last_handle_id;

  Future<Result<ExportInfo>> attached;
  ExportTable::OpenRequest request{
      .layout = std::move(*layout), .handle_id = handle_id, .is_read_only = is_read_only};
  request.on_attached = [&worker, done = attached.MakeCallback()](Result<ExportInfo> info) {
    worker.PostToRouter([done, info = std::move(info)] { done(info); });
  };
  request.on_removed =
      BindToRouter(worker, [this, name, handle_id] { OnExportRemoved(name, handle_id); });
  request.on_layout_doubtful = BindToRouter(worker, [this, &worker, name, volume_id] {
    tasks_.Spawn(RefreshLayout(worker, name, volume_id));
  });
  worker.Post([request = std::move(request)](ExportTable& table) mutable {
    table.Open(std::move(request));
  });

  // Created before the wait, so that cancelling this task removes the handle from the export.
  auto handle = std::make_unique<Handle>(worker, volume_id, handle_id);
  Result<ExportInfo> info = co_await attached;
  if (!info) co_return std::unexpected(std::move(info.error()));
  handle->SetInfo(*info);
  co_return std::move(handle);
}

Task<> ExportRouter::CloseExports() {
  for (ExportWorker* worker : workers_) {
    worker->Post([](ExportTable& table) { table.CloseConnections(); });
  }
  while (!routes_.empty()) co_await route_removed_.Wait();
}

Task<Result<VolumeLayout>> ExportRouter::LookUpLayout(std::string name) {
  std::optional<Result<VolumeLayout>> result;
  Condition finished(loop_);
  TaskGroup lookup;
  lookup.Spawn(NotifyWhenFinished(StoreResult(catalog_.LookUpVolume(name), result), finished));
  if (!result) co_await finished.Wait(kCachedLookupTimeout);
  while (!result && !routes_.contains(name)) co_await finished.Wait();

  const auto route = routes_.find(name);
  if (route == routes_.end() || (result && (*result || !IsCatalogUnreachable(result->error())))) {
    co_return std::move(*result);
  }
  loop_.CountEvent("gateway.cached_layout");
  co_return route->second.layout;
}

ExportRouter::Route& ExportRouter::AddRoute(const VolumeLayout& layout) {
  const auto [position, is_new] = routes_.try_emplace(layout.name);
  Route& route = position->second;
  if (is_new) {
    route.worker_index = std::ranges::min_element(route_counts_) - route_counts_.begin();
    ++route_counts_[route.worker_index];
  }
  route.layout = layout;
  route.last_handle_id = ++last_handle_id_;
  return route;
}

void ExportRouter::OnExportRemoved(const std::string& name, uint64_t handle_id) {
  const auto route = routes_.find(name);
  if (route == routes_.end() || route->second.last_handle_id != handle_id) return;
  --route_counts_[route->second.worker_index];
  routes_.erase(route);
  route_removed_.NotifyAll();
}

Task<> ExportRouter::RefreshLayout(ExportWorker& worker, std::string name, uint64_t volume_id) {
  if (!refreshing_volume_ids_.insert(volume_id).second) co_return;
  Result<VolumeLayout> layout = co_await catalog_.LookUpVolume(name);
  if (layout && layout->volume_id == volume_id) {
    PostToExport(worker, volume_id, [layout = std::move(*layout)](Export& volume_export) {
      volume_export.UpdateLayout(layout);
    });
  } else if (const Result<bool> is_deleted = co_await catalog_.HasTombstone(volume_id);
             is_deleted.value_or(false)) {
    loop_.CountEvent("gateway.volume_deleted");
    PostToExport(worker, volume_id, [name](Export& volume_export) {
      volume_export.Abort({ErrorCode::kNotFound, fmt::format("volume '{}' was deleted", name)});
    });
  }
  refreshing_volume_ids_.erase(volume_id);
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
