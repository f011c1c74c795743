#include "tests/sim/random_run/metadata_backup.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/keys.h"

namespace walbd::sim {

MetadataBackup::MetadataBackup(Cluster& cluster, const DiskDamager& damager)
    : cluster_(cluster),
      snapshot_(cluster.GetMetadataServer().TakeSnapshot()),
      protected_facts_(ListProtectedFacts()),
      has_unpublished_damage_(damager.IsWaitingForPublication()) {}

bool MetadataBackup::TryRestore() const {
  if (has_unpublished_damage_ || ListProtectedFacts() != protected_facts_) return false;
  const auto is_ended_drain = [this](const auto& entry) {
    return entry.first.starts_with(keys::kNodeModePrefix) &&
           !snapshot_.key_leases.contains(entry.first) &&
           !cluster_.GetMetadataServer().GetEntries().contains(entry.first);
  };
  if (std::ranges::any_of(snapshot_.entries, is_ended_drain)) return false;
  spdlog::info("restoring etcd to revision {}", snapshot_.revision);
  cluster_.GetSimulation().CountEvent("fault.etcd_restored");
  cluster_.GetMetadataServer().Restore(snapshot_);
  return true;
}

std::vector<std::string> MetadataBackup::ListProtectedFacts() const {
  std::vector<std::string> facts;
  for (const char* event_name : {"fault.disk_rolled_back", "fault.blocks_damaged"}) {
    facts.push_back(std::to_string(cluster_.GetSimulation().GetEventCount(event_name)));
  }
  for (const auto& [key, entry] : cluster_.GetMetadataServer().GetEntries()) {
    if (key.starts_with(keys::kTombstonePrefix)) facts.push_back(key);
    if (!key.starts_with(keys::kVolumePrefix)) continue;
    const VolumeRecord record = DecodeRecord<VolumeRecord>(entry).value();
    facts.push_back(fmt::format("{} {} {} {}", key, record.layout.size_bytes,
                                record.state == VolumeState::kCreating,
                                record.state == VolumeState::kDeleting));
  }
  return facts;
}

}  // namespace walbd::sim
