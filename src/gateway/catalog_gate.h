#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "metadata/batching_store.h"
#include "metadata/catalog.h"
#include "metadata/catalog_witness.h"
#include "protocol/layout.h"
#include "protocol/store_client.h"

namespace walbd {

// A missing or damaged file stands for no epoch.
CatalogEpoch LoadCatalogEpoch(const std::filesystem::path& path);
// It only logs a failure, because the stores are witnesses too.
void SaveCatalogEpoch(const std::filesystem::path& path, const CatalogEpoch& epoch);

// Makes a gateway a witness of the catalog epoch, and keeps it from attaching replicas that a
// forced recovery has discarded, when etcd has lost that recovery (metadata/catalog_epoch.h).
//
// A recovery from a voter leaves its layout on that voter. So the answers of all voters prove a
// layout current, even while the catalog is unconfirmed, unless a report shows that etcd has lost a
// recovery from another replica (CatalogEpoch::hidden_recovery_id).
class CatalogGate {
 public:
  // A controller confirms the catalog within this time if every store answers.
  static constexpr Duration kConfirmationTimeout = 15s;

  using EpochSaver = std::move_only_function<void(const CatalogEpoch&)>;

  // `store` and `store_client` outlive the gate. `saved_epoch` is the last one that `save_epoch`
  // was given, in any earlier process.
  CatalogGate(KeyValueStore& store, StoreClient& store_client, std::string gateway_name,
              CatalogEpoch saved_epoch, EpochSaver save_epoch);

  // Returns the layout for a new attach, from a catalog that was confirmed before the lookup. If
  // only other gateways have reported a loss, the answers of all voters suffice. Fails like
  // Catalog::LookUpVolume, and with kUnavailable after kConfirmationTimeout.
  Task<Result<VolumeLayout>> LookUpForNewAttach(std::string volume_name,
                                                LookupTarget target = LookupTarget::kLiveBlocks);
  // Returns `layout` or a later one, for a guest that has used the volume, once the catalog is
  // confirmed or all voters have answered. While etcd fails, its last answer counts. Fails with
  // kUnavailable after kConfirmationTimeout.
  Task<Result<VolumeLayout>> LookUpForResumedAttach(VolumeLayout layout);

 private:
  struct Reporters {
    // Whether one of the reports applies to the volume of `layout`.
    bool Covers(const VolumeLayout& layout) const;

    bool has_trusted_process = false;
    // The report of a confined gateway applies only to the volumes that are granted to it.
    std::vector<std::string> confined_gateway_names;
  };

  struct LossReports {
    bool is_unconfirmed = false;  // By the report of a store or of this gateway.
    Reporters of_loss;
    Reporters of_hidden_recovery;
  };

  // Returns the result of a check that began after this call.
  Task<Result<LossReports>> WaitForCheck();
  Task<> RunChecks();
  Task<Result<LossReports>> ReadLossReports();
  Task<> WaitForConfirmedLayout(VolumeLayout layout, std::optional<VolumeLayout>& result,
                                Condition& finished);
  // Returns the newest layout that the voters lead to, if each of its voters has answered.
  Task<std::optional<VolumeLayout>> FetchLayoutFromVoters(VolumeLayout layout);

  // All volumes of a host attach at once after its restart, and share their requests.
  BatchingStore batching_store_;
  StoreClient& store_client_;
  std::vector<Callback<Result<LossReports>>> check_callbacks_;
  LossReports last_reports_{.is_unconfirmed = true};
  EpochSaver save_epoch_;
  CatalogWitness witness_;
  TaskGroup check_task_;
};

}  // namespace walbd
