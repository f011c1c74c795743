#pragma once

#include <cstdint>

#include "io/lifetime.h"
#include "replica/replica_core.h"
#include "replica/snapshot_keeper.h"

namespace walbd {

// Journals the newer layouts of one replica, and reserves the space that they need.
class LayoutKeeper {
 public:
  // The arguments outlive the keeper.
  LayoutKeeper(ReplicaCore& core, SnapshotKeeper& snapshot_keeper);

  uint64_t GetLayoutHash() const { return layout_hash_; }
  bool IsLayoutDurable() const { return durable_generation_ == core_.metadata.layout.generation; }

  // Ignores `layout` unless it is newer. The caller has authenticated it.
  Status AdoptLayout(const VolumeLayout& layout);
  // Adopts `layout` if it is signed and continues the writer's epoch.
  void OnWriterLayout(const VolumeLayout& layout);
  void ReportInvalidSignature(const VolumeLayout& layout);
  // See SetLayoutRequest::next_size_bytes. `generation` is that of the request's layout.
  Status ReserveNextSize(uint64_t generation, uint64_t size_bytes);

 private:
  bool ShowsOtherHolder(const VolumeLayout& layout) const;

  ReplicaCore& core_;
  SnapshotKeeper& snapshot_keeper_;
  uint64_t durable_generation_;
  uint64_t layout_hash_;
  bool has_logged_invalid_signature_ = false;
  Lifetime lifetime_;
};

}  // namespace walbd
