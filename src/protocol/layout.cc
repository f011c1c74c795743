#include "protocol/layout.h"

#include "base/checksum.h"
#include "base/codec.h"
#include "protocol/log_entry.h"

namespace walbd {
namespace {

constexpr size_t kMaxEncodedSize = 8 * kKiB;  // Without the records of the snapshots.
// Two layouts that are merged, or a snapshot that is adopted, may exceed kMaxSnapshotRecordsSize.
constexpr size_t kMaxMergedRecordsSize = 15 * kKiB;

}  // namespace

const Member* VolumeLayout::FindMember(uint64_t replica_id) const {
  const auto member = std::ranges::find(members, replica_id, &Member::replica_id);
  return member == members.end() ? nullptr : &*member;
}

// A restore of etcd can give two memberships one generation, so their content is compared too.
bool VolumeLayout::ContinuesEpochOf(const VolumeLayout& previous) const {
  return IsNewerThan(previous) && GetMembershipGeneration() == previous.GetMembershipGeneration() &&
         members == previous.members && size_bytes == previous.size_bytes &&
         settings.KeepsAccessOf(previous.settings);
}

uint64_t VolumeLayout::ComputeHash() const {
  VolumeLayout content = *this;
  content.signature = {};
  return ComputeHash128(Encode(content)).low;
}

Status VolumeLayout::Validate() const {
  if (size_bytes == 0 || size_bytes % kBlockSize != 0 || size_bytes > kMaxVolumeSize) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "volume size {} is not a multiple of 4 KiB between 4 KiB and 16 TiB",
                     size_bytes);
  }
  const auto count_role = [this](MemberRole role) {
    return static_cast<size_t>(std::ranges::count(members, role, &Member::role));
  };
  const size_t voter_count = count_role(MemberRole::kVoter);
  if (members.size() > kMaxMemberCount ||
      voter_count + count_role(MemberRole::kLeaving) != kReplicaCount ||
      voter_count + count_role(MemberRole::kJoining) != kReplicaCount) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "a layout needs {} voters in each set and at most {} members", kReplicaCount,
                     kMaxMemberCount);
  }
  for (const Member& member : members) {
    if (member.replica_id == 0 || FindMember(member.replica_id) != &member) {
      return MakeError(ErrorCode::kInvalidArgument, "replica id {:x} is zero or repeated",
                       member.replica_id);
    }
  }
  return {};
}

Status VolumeLayout::ValidateForReplica() const {
  const size_t records_size = GetEncodedSize(settings.snapshots.records) - sizeof(uint32_t);
  if (records_size > kMaxMergedRecordsSize) {
    return MakeError(ErrorCode::kInvalidArgument, "the layout's snapshots exceed {} bytes",
                     kMaxMergedRecordsSize);
  }
  if (GetEncodedSize(*this) - records_size <= kMaxEncodedSize) return Validate();
  return MakeError(ErrorCode::kInvalidArgument, "the layout exceeds {} bytes", kMaxEncodedSize);
}

Result<SnapshotRecord> FindSnapshot(const VolumeLayout& layout, std::string_view name) {
  const SnapshotRecord* snapshot = layout.settings.snapshots.FindByName(name);
  if (snapshot == nullptr)
    return MakeError(ErrorCode::kNotFound, "volume {} has no snapshot {}", layout.name, name);
  if (!snapshot->IsCreating()) return *snapshot;
  return MakeError(ErrorCode::kConflict,
                   "the creation of snapshot {} of volume {} has not finished", name, layout.name);
}

}  // namespace walbd
