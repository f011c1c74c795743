#pragma once

#include "base/result.h"
#include "base/task.h"
#include "protocol/catalog_messages.h"

namespace walbd {

// Answers a store's requests of protocol/catalog_messages.h.
class WitnessService {
 public:
  virtual ~WitnessService() = default;

  virtual const GetWitnessReply& GetRecord() const = 0;
  // `done` runs when the tombstone is durable, or with the reason why the store cannot keep it.
  virtual void SaveTombstone(const StoredTombstone& tombstone, Callback<Status> done) = 0;
  // The store has created the replica `replica_id` of the new volume of `layout`, or deletes it.
  virtual void AddCreation(uint64_t replica_id, const VolumeLayout& layout) = 0;
  virtual void RemoveCreation(uint64_t replica_id) = 0;
};

}  // namespace walbd
