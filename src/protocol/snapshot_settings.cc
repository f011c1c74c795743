#include "protocol/snapshot_settings.h"

#include <fmt/format.h>

#include <utility>

#include "base/codec.h"

namespace walbd {

bool SnapshotSettings::FitsInLayout() const {
  return GetEncodedSize(records) <= kMaxSnapshotRecordsSize;
}

void SnapshotSettings::Adopt(SnapshotRecord snapshot) {
  const auto known = std::ranges::find(records, snapshot.id, &SnapshotRecord::id);
  if (known != records.end()) {
    if (known->IsCreating()) known->size_bytes = snapshot.size_bytes;
    return;
  }
  const bool has_usable_name = !snapshot.name.empty() && FindByName(snapshot.name) == nullptr;
  SnapshotRecord& added = records.emplace_back(std::move(snapshot));
  if (!has_usable_name || !FitsInLayout()) added.name = fmt::format("{:016x}", added.id);
}

void SnapshotSettings::EndRequest(uint64_t snapshot_id) {
  if (requested_id != snapshot_id) return;
  requested_id = 0;
  hold_duration_ms = 0;
}

void SnapshotSettings::Remove(uint64_t snapshot_id) {
  std::erase_if(records, [=](const SnapshotRecord& record) { return record.id == snapshot_id; });
  EndRequest(snapshot_id);
}

}  // namespace walbd
