#pragma once

// Copies of a disk have one store id, so a store id has one holder: the node that its publisher key
// names, with the StoreClaim in that node's progress record. Every claim rewrites the publisher key
// by compare-and-swap, and a node publishes progress only while that key is unchanged.

#include <cstdint>
#include <optional>
#include <string>

#include "base/result.h"
#include "base/task.h"
#include "metadata/key_value_store.h"
#include "metadata/records.h"
#include "protocol/store_client.h"

namespace walbd {

struct StoreHolder {
  std::string node_name;  // Empty if etcd has no record of the store.
  // For a holder that runs release 0.1, it is derived from the node's other records.
  StoreClaim claim;
  bool has_recorded_claim = false;
  StoreProgress progress;  // As last published.
  Revision revision = 0;   // Of the publisher key.
};

// Returns an empty record if the key is absent.
Result<ProgressRecord> DecodeProgressEntry(const KeyValue& entry);

Task<Result<StoreHolder>> ReadStoreHolder(KeyValueStore& metadata, uint64_t store_id);

// Makes `node_name` the holder, and carries the published progress over to it. Fails with kConflict
// if `previous` is no longer the holder, or if the node has published meanwhile.
Task<Status> CommitStoreClaim(KeyValueStore& metadata, uint64_t store_id, StoreHolder previous,
                              std::string node_name, StoreClaim claim);

// Whether a running store with `claim` and `progress` must yield to `holder`. After an adoption it
// must. Otherwise etcd was lost or restored, or both have one name and address, and the disk that
// is behind is the old copy.
bool IsSuperseded(const StoreClaim& claim, const StoreProgress& progress,
                  const StoreHolder& holder);

// Whether the store answers at its address, which may be empty.
Task<bool> IsStoreAnswering(StoreClient& client, StoreAddress store);

// Returns "node NAME at ADDRESS".
std::string DescribeHolder(const std::string& node_name, const std::string& address);

}  // namespace walbd
