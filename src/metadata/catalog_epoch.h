#pragma once

// How the cluster notices that etcd has gone back to an earlier state.
//
// A forced recovery, a rename, a deletion that a quorum misses, a change of the set of nodes and a
// confirmation each open a *catalog epoch*, whose key stays in etcd. Stores, gateways and
// controllers save the latest epoch, and a store also saves its latest tombstone
// (metadata/catalog_witness.h). A process that no longer finds one of them in etcd writes a report.
// While a report exists, the catalog is *unconfirmed*: it permits no new attach, creation,
// deletion, collection or forced recovery. controller/catalog_confirmation.h removes the reports.
// While it runs, a controller is also a witness of the latest tombstone, and a store of its latest
// creations.
//
// Invariant: a process saves only what etcd has committed, so no crash or power cut causes a
// report.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "metadata/key_value_store.h"
#include "protocol/catalog_messages.h"

namespace walbd {

std::string EncodeCatalogEpoch(const CatalogEpoch& epoch);
// Returns an epoch with id 0 for an empty or malformed `text`.
CatalogEpoch DecodeCatalogEpoch(std::string_view text);

// Returns `epoch` with the count and the digest of `node_names`.
CatalogEpoch ReplaceEpochNodes(CatalogEpoch epoch, const std::vector<std::string>& node_names);

// Adds the mutations that make `epoch` the current one, with a new id.
void AddEpochMutations(EventLoop& loop, CatalogEpoch epoch, Transaction& transaction);

// Adds the successor of `epoch`, on the condition that keys::kCurrentEpoch is at `epoch_revision`.
void AddNextEpoch(EventLoop& loop, CatalogEpoch epoch, Revision epoch_revision,
                  Transaction& transaction);

// Opens the next epoch, with `node_names` or else the nodes of the current epoch. It does nothing
// below kFeatureFormatVersion, or if the current epoch has `node_names` already. With
// `is_hidden_recovery`, the epoch gets a new CatalogEpoch::hidden_recovery_id.
Task<Status> AdvanceCatalogEpoch(KeyValueStore& store,
                                 std::optional<std::vector<std::string>> node_names = std::nullopt,
                                 bool is_hidden_recovery = false);

struct CatalogState {
  bool IsConfirmed() const { return reports.empty(); }

  CatalogEpoch epoch;
  Revision epoch_revision = 0;
  std::vector<KeyValue> reports;  // The keys under keys::kUnconfirmed.
  Revision revision = 0;          // Of etcd, when `reports` were read.
};

Task<Result<CatalogState>> ReadCatalogState(KeyValueStore& store);

// Returns kUnavailable, with the operator's next step. `action` is such as "delete volume vm1".
std::unexpected<Error> MakeUnconfirmedError(std::string_view action);
// Fails with that error while the catalog is unconfirmed.
Task<Status> RequireConfirmedCatalog(KeyValueStore& store, std::string action);

inline constexpr std::string_view kConfirmationAdvice =
    "Start every node and a controller, or run `walbd catalog rebuild`, with "
    "--ignore-absent-stores for nodes that are gone";

}  // namespace walbd
