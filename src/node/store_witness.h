#pragma once

#include <cstddef>

#include "metadata/catalog_witness.h"
#include "replica/witness_service.h"
#include "store/store.h"

namespace walbd {

// Keeps a store's catalog epoch and its latest tombstones in StoreProperty::kCatalogWitness, and
// checks etcd against them. `store` and `metadata` outlive it.
class StoreWitness final : public WitnessService {
 public:
  StoreWitness(Store& store, KeyValueStore& metadata);

  Task<> WaitUntilChecked() { return witness_.WaitUntilChecked(); }
  const GetWitnessReply& GetRecord() const override { return record_; }
  void SaveTombstone(const StoredTombstone& tombstone, Callback<Status> done) override;
  void AddCreation(uint64_t replica_id, const VolumeLayout& layout) override;
  void RemoveCreation(uint64_t replica_id) override { witness_.RemoveCreation(replica_id); }
  // Drops the oldest tombstones until StoreProperty::kRevocations can have `revocations_size`
  // bytes.
  void ReserveForRevocations(size_t revocations_size);

 private:
  Task<> SaveAfterFormatSwitch();
  void SaveRecord(Callback<> done);

  Store& store_;
  GetWitnessReply record_;
  size_t revocations_size_;
  CatalogWitness witness_;
  TaskGroup save_task_;
};

}  // namespace walbd
