#include "replica/layout_keeper.h"

#include <spdlog/spdlog.h>

#include <tuple>
#include <utility>

namespace walbd {

LayoutKeeper::LayoutKeeper(ReplicaCore& core, SnapshotKeeper& snapshot_keeper)
    : core_(core),
      snapshot_keeper_(snapshot_keeper),
      durable_generation_(core.metadata.layout.generation),
      layout_hash_(core.metadata.layout.ComputeHash()) {}

// A layout moves a replica only to an address at which its store has answered. If this disk has not
// seen that move and is not there, it may be the one that a move by copying has left behind.
bool LayoutKeeper::ShowsOtherHolder(const VolumeLayout& layout) const {
  const Member* known = core_.metadata.layout.FindMember(core_.GetReplicaId());
  const Member* member = layout.FindMember(core_.GetReplicaId());
  const std::string& address = core_.context.GetAddress();
  return known != nullptr && member != nullptr && !address.empty() &&
         member->store.address != known->store.address && member->store.address != address;
}

Status LayoutKeeper::AdoptLayout(const VolumeLayout& layout) {
  if (layout.generation <= core_.metadata.layout.generation) return {};
  if (layout.size_bytes < core_.metadata.layout.size_bytes) {
    return MakeError(ErrorCode::kConflict, "replica {:016x} has {} bytes and cannot shrink to {}",
                     core_.GetReplicaId(), core_.metadata.layout.size_bytes, layout.size_bytes);
  }
  Status reserved = core_.log.Grow(layout.GetBlockCount());
  if (reserved) reserved = core_.log.ReserveBlocks(0);
  if (!reserved) return reserved;
  if (ShowsOtherHolder(layout)) {
    spdlog::warn(
        "volume {}: layout generation {} has replica {:016x} at another address, so this disk may "
        "be an old copy. It counts toward a quorum only after both of its peers have answered",
        layout.name, layout.generation, core_.GetReplicaId());
    core_.metadata.is_unverified = true;
  }
  core_.metadata.layout = layout;
  if (layout.generation > core_.metadata.deletion_generation)
    core_.metadata.deletion_generation = 0;
  layout_hash_ = layout.ComputeHash();
  snapshot_keeper_.Start();
  core_.SaveMetadata();
  core_.log.WhenDurable(lifetime_.Guard(
      [this, generation = layout.generation] { durable_generation_ = generation; }));
  return {};
}

void LayoutKeeper::OnWriterLayout(const VolumeLayout& layout) {
  if (!layout.ContinuesEpochOf(core_.metadata.layout) || !layout.ValidateForReplica()) return;
  if (!HasValidSignature(layout, core_.context.GetLayoutKey()))
    return ReportInvalidSignature(layout);
  std::ignore = AdoptLayout(layout);  // It has the same size, so it needs no space.
}

void LayoutKeeper::ReportInvalidSignature(const VolumeLayout& layout) {
  core_.loop.CountEvent("replica.invalid_layout_signature");
  if (std::exchange(has_logged_invalid_signature_, true)) return;
  spdlog::error(
      "volume {}: refused layout generation {} from a writer, because its signature is invalid: "
      "it is forged, or this node and its author have different layout keys",
      core_.metadata.layout.name, layout.generation);
}

Status LayoutKeeper::ReserveNextSize(uint64_t generation, uint64_t size_bytes) {
  const uint64_t block_count = DivideRoundingUp(size_bytes, kBlockSize);
  // The request may be late, or compete with a larger one.
  if (generation != core_.metadata.layout.generation ||
      (block_count != 0 && block_count <= core_.log.GetReservedBlockCount())) {
    return {};
  }
  return core_.log.ReserveBlocks(block_count);
}

}  // namespace walbd
