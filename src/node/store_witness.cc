#include "node/store_witness.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"

namespace walbd {
namespace {

GetWitnessReply LoadWitnessRecord(const Store& store) {
  GetWitnessReply record;
  return Decode(store.GetProperty(StoreProperty::kCatalogWitness), record) ? record
                                                                           : GetWitnessReply();
}

}  // namespace

StoreWitness::StoreWitness(Store& store, KeyValueStore& metadata)
    : store_(store),
      record_(LoadWitnessRecord(store)),
      revocations_size_(store.GetProperty(StoreProperty::kRevocations).size()),
      witness_(metadata, {.history = record_.history, .on_history_changed = [this] {
                            if (save_task_.GetTaskCount() == 0) {
                              save_task_.Spawn(SaveAfterFormatSwitch());
                            }
                          }}) {}

void StoreWitness::SaveTombstone(const StoredTombstone& tombstone, Callback<Status> done) {
  if (store_.GetFormatVersion() < kFeatureFormatVersion) {
    return done(MakeError(ErrorCode::kUnavailable,
                          "the store has format version {}, and not {} yet",
                          store_.GetFormatVersion(), kFeatureFormatVersion));
  }
  std::erase_if(record_.tombstones, [&](const StoredTombstone& stored) {
    return stored.volume_id == tombstone.volume_id;
  });
  record_.tombstones.push_back(tombstone);
  witness_.AddTombstone(tombstone.volume_id);
  SaveRecord([done = std::move(done)]() mutable { done(Status()); });
}

void StoreWitness::AddCreation(uint64_t replica_id, const VolumeLayout& layout) {
  // A rename by release 0.4 opens no epoch, and would be reported as a lost creation.
  if (store_.GetFormatVersion() < kIdentityFormatVersion) return;
  witness_.AddCreation(replica_id, layout.volume_id, layout.name);
}

void StoreWitness::ReserveForRevocations(size_t revocations_size) {
  revocations_size_ = revocations_size;
  if (store_.GetProperty(StoreProperty::kCatalogWitness).size() + revocations_size >
      kMaxRevocationsAndWitnessSize) {
    SaveRecord([] {});
  }
}

Task<> StoreWitness::SaveAfterFormatSwitch() {
  co_await store_.WaitForFormatVersion(kFeatureFormatVersion);
  SaveRecord([] {});
}

void StoreWitness::SaveRecord(Callback<> done) {
  record_.history = witness_.GetHistory();
  const size_t max_size = std::min(GetMaxPropertySize(StoreProperty::kCatalogWitness),
                                   kMaxRevocationsAndWitnessSize - revocations_size_);
  while (GetEncodedSize(record_) > max_size) record_.tombstones.erase(record_.tombstones.begin());
  store_.SetProperty(StoreProperty::kCatalogWitness, Encode(record_), std::move(done));
}

}  // namespace walbd
