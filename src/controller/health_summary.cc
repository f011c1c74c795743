#include "controller/health_summary.h"

namespace walbd {

void HealthSummary::AddVolume(const VolumeStatus& volume) {
  ++volume_counts.at(std::to_underlying(volume.health));
  if (volume.current_replica_count <= 1) ++single_copy_count;
  if (volume.record.move) ++move_count;
  resync_total_bytes += volume.resync_total_blocks * kBlockSize;
  resync_remaining_bytes += volume.resync_remaining_blocks * kBlockSize;
  for (const MemberStatus& member : volume.members) {
    ++member_counts.at(std::to_underlying(member.condition));
    if (member.condition == MemberCondition::kResyncing && member.replica) {
      resync_bytes_per_second += member.replica->resync_blocks_per_second * kBlockSize;
    }
  }
}

}  // namespace walbd
