#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "metadata/batching_store.h"
#include "metadata/catalog_witness.h"
#include "protocol/layout.h"

namespace walbd {

// A missing or damaged file stands for no epoch.
CatalogEpoch LoadCatalogEpoch(const std::filesystem::path& path);
// It only logs a failure, because the stores are witnesses too.
void SaveCatalogEpoch(const std::filesystem::path& path, const CatalogEpoch& epoch);

// Makes a gateway a witness of the catalog epoch, and holds its new attaches while the catalog is
// unconfirmed (metadata/catalog_epoch.h). `store` outlives it.
class CatalogGate {
 public:
  // A controller confirms the catalog within this time if every store answers.
  static constexpr Duration kConfirmationTimeout = 15s;

  using EpochSaver = std::move_only_function<void(const CatalogEpoch&)>;

  // `saved_epoch` is the last one that `save_epoch` was given, in any earlier process.
  CatalogGate(KeyValueStore& store, std::string gateway_name, CatalogEpoch saved_epoch,
              EpochSaver save_epoch);

  // Returns the layout for a new attach, from a catalog that was confirmed before the lookup. Fails
  // like Catalog::LookUpVolume, and with kUnavailable after kConfirmationTimeout.
  Task<Result<VolumeLayout>> LookUpForNewAttach(std::string volume_name);

 private:
  Task<> RunChecks();

  // All volumes of a host attach at once after its restart, and share their requests.
  BatchingStore batching_store_;
  std::vector<Callback<Result<bool>>> check_callbacks_;
  EpochSaver save_epoch_;
  CatalogWitness witness_;
  TaskGroup check_task_;
};

}  // namespace walbd
