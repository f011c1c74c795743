#include "gateway/catalog_gate.h"

#include <spdlog/spdlog.h>

#include <fstream>
#include <utility>

#include "io/durable_file.h"
#include "metadata/catalog.h"

namespace walbd {
namespace {

constexpr Duration kConfirmationPollInterval = 250ms;

}  // namespace

CatalogEpoch LoadCatalogEpoch(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string line;
  std::getline(file, line);
  return DecodeCatalogEpoch(line);
}

void SaveCatalogEpoch(const std::filesystem::path& path, const CatalogEpoch& epoch) {
  const Status saved = WriteDurableFile(path, EncodeCatalogEpoch(epoch) + "\n");
  if (!saved) spdlog::error("the catalog epoch is not saved: {}", saved.error().message);
}

CatalogGate::CatalogGate(KeyValueStore& store, std::string gateway_name, CatalogEpoch saved_epoch,
                         EpochSaver save_epoch)
    : batching_store_(store),
      save_epoch_(std::move(save_epoch)),
      witness_(store,
               {.history = {.epoch = saved_epoch},
                .gateway_name = std::move(gateway_name),
                .on_history_changed = [this] { save_epoch_(witness_.GetHistory().epoch); }}) {}

Task<Result<VolumeLayout>> CatalogGate::LookUpForNewAttach(std::string volume_name) {
  EventLoop& loop = batching_store_.GetLoop();
  const TimePoint deadline = loop.GetTime() + kConfirmationTimeout;
  for (;; co_await Sleep(loop, kConfirmationPollInterval)) {
    Future<Result<bool>> check;
    check_callbacks_.push_back(check.MakeCallback());
    if (check_task_.GetTaskCount() == 0) check_task_.Spawn(RunChecks());
    const Result<bool> is_confirmed = co_await check;
    if (!is_confirmed) co_return std::unexpected(is_confirmed.error());
    if (*is_confirmed) break;
    if (loop.GetTime() >= deadline) {
      loop.CountEvent("gateway.attach_refused_unconfirmed");
      co_return MakeUnconfirmedError("attach volume " + volume_name);
    }
  }
  Catalog catalog(batching_store_);
  co_return co_await catalog.LookUpVolume(std::move(volume_name));
}

// Each callback gets the result of a check that began after it was queued.
Task<> CatalogGate::RunChecks() {
  while (!check_callbacks_.empty()) {
    std::vector<Callback<Result<bool>>> callbacks = std::exchange(check_callbacks_, {});
    const Result<bool> is_confirmed = co_await witness_.CheckCatalog();
    for (Callback<Result<bool>>& callback : callbacks) callback(is_confirmed);
  }
}

}  // namespace walbd
