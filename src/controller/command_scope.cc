#include "controller/command_scope.h"

#include "metadata/catalog.h"

namespace walbd {

Task<Result<VolumeRecord>> ReadVolumeRecord(ClusterAccess cluster, std::string name) {
  Catalog catalog(cluster.metadata);
  Result<VolumeRecord> record = co_await catalog.GetVolume(name);
  if (cluster.scope == nullptr || (!record && record.error().code != ErrorCode::kNotFound))
    co_return record;
  std::map<std::string, uint64_t>& volume_ids = cluster.scope->volume_ids;
  if (record) volume_ids.try_emplace(name, record->layout.volume_id);
  const auto entry = volume_ids.find(name);
  if (entry == volume_ids.end() || (record && record->layout.volume_id == entry->second))
    co_return record;
  const Error error = co_await ExplainMissingVolume(cluster, name, entry->second);
  co_return std::unexpected(error);
}

// Tombstones expire, so the absence of one proves nothing.
Task<Error> ExplainMissingVolume(ClusterAccess cluster, std::string name, uint64_t volume_id) {
  Catalog catalog(cluster.metadata);
  const Result<bool> has_tombstone = co_await catalog.HasTombstone(volume_id);
  if (!has_tombstone) co_return has_tombstone.error();
  Result<std::vector<VolumeRecord>> records;
  if (!*has_tombstone) records = co_await catalog.ListVolumes();
  if (!records) co_return records.error();
  for (const VolumeRecord& record : *records) {
    if (record.layout.volume_id != volume_id && record.layout.name != name) continue;
    co_return MakeError(
        ErrorCode::kConflict,
        "the name {} does not belong to the id {:016x}: volume {} has the id {:016x}", name,
        volume_id, record.layout.name, record.layout.volume_id)
        .error();
  }
  co_return MakeError(ErrorCode::kNotFound, "volume {} with the id {:016x} does not exist", name,
                      volume_id)
      .error();
}

bool HasRequesterCheck(ClusterAccess cluster) {
  return cluster.scope != nullptr && cluster.scope->check_requester && cluster.checks_requester;
}

Task<Status> ConfirmRequester(ClusterAccess cluster) {
  if (!HasRequesterCheck(cluster)) co_return Status();
  co_return co_await cluster.scope->check_requester();
}

ClusterAccess SkipRequesterCheck(ClusterAccess cluster) {
  cluster.checks_requester = false;
  return cluster;
}

}  // namespace walbd
