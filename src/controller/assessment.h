#pragma once

// Derives a volume's status from its record and from what its members' stores reported.

#include <algorithm>
#include <string>
#include <vector>

#include "controller/admin.h"
#include "controller/cluster_status.h"
#include "controller/survey.h"
#include "controller/topology.h"

namespace walbd {

// `survey` asked every member's store. A member is kMissing for certain only if the survey began
// after `record` was read.
VolumeStatus AssessVolume(const VolumeRecord& record, const Topology& topology,
                          const Survey& survey);

// Like a member of AssessVolume's result, before its log is compared with its peers'.
MemberStatus ObserveMember(const Member& member, const Topology& topology, const Survey& survey);

// Its blocks are those of one point of the log, although it may be suspect.
bool HasCompleteCopy(const ReplicaStatus& replica);
// It has a complete copy, or a resync of it lacks only snapshots.
bool HasCompleteBlocks(const ReplicaStatus& replica);
// Holds a complete copy and counts toward commit once it has replayed what it lacks.
bool CanServe(const MemberStatus& member);
// Promises epochs: it can serve, or is resyncing.
bool CanVote(const MemberStatus& member);
// It can vote, and its peers can fetch its log if a writer adopts that.
bool CanStartEpoch(const MemberStatus& member);
// It can vote, and has no layout that conflicts with the record's.
bool CanVoteUnderRecord(const MemberStatus& member);
// It is current and undamaged, and has no conflicting layout. Only such a replica is redundancy.
bool IsIntact(const MemberStatus& member);
// The most that one replica has allocated for the volume's snapshots.
uint64_t CountSnapshotBytes(const VolumeStatus& volume);
bool IsUnreachable(const MemberStatus& member);
// It does not answer, but its disk may be intact, and may even serve a client.
bool MayReturn(const MemberStatus& member);
// It will never vote again, or not without an operator.
bool IsLost(const MemberStatus& member);
// It repeatedly fails to catch up with its writer, although it may be current at the moment.
bool IsTooSlow(const MemberStatus& member);
// It is too slow and not current.
bool IsFallingBehind(const MemberStatus& member);

// Returns the first member that satisfies `predicate`, or null.
const MemberStatus* FindMember(const VolumeStatus& volume, auto predicate) {
  const auto member = std::ranges::find_if(volume.members, predicate);
  return member == volume.members.end() ? nullptr : &*member;
}
// Returns a member whose layout is newer than the record's or conflicts with it, or null.
const MemberStatus* FindMemberWithUnrecordedLayout(const VolumeStatus& volume);
// Returns a voter whose node has another replica of the same quorum, or null.
const MemberStatus* FindVoterOnSharedNode(const VolumeStatus& volume);
// Returns the members that can vote and have an older layout, at the addresses in `topology`.
std::vector<Member> ListMembersWithOlderLayout(const VolumeStatus& volume,
                                               const Topology& topology);

// Whether a member refuses writers with the record's layout, after a PrepareDeletionRequest.
bool IsDeletionPrepared(const VolumeStatus& volume);
// Whether every member but a learner can serve.
bool AreVotersServing(const VolumeStatus& volume);
bool HasQuorum(const VolumeStatus& volume, bool (*includes_member)(const MemberStatus&));
// Whether a connected plain client may lack its claims because the nodes have just restarted or
// resumed. This ends by itself within seconds.
bool MayHaveReturningClient(const VolumeStatus& volume);
// See VolumeLayout::HasVerifiedQuorum.
bool HasVerifiedQuorum(const VolumeStatus& volume, bool (*includes_member)(const MemberStatus&));
// Whether the members that are not lost form a quorum, and one may have a complete copy.
bool CanRegainQuorum(const VolumeStatus& volume);
// Such a store keeps what it has synced, and may serve again once its node has restarted.
bool HasMemberOnFailedStore(const VolumeStatus& volume);
// Whether `layout` is durable on a quorum of its members, which excludes any other of its
// generation.
bool IsLayoutAccepted(const VolumeStatus& volume, const VolumeLayout& layout);
bool IsRecordAccepted(const VolumeStatus& volume);
// Whether an epoch has committed under the record's membership. The first needs none.
bool IsLayoutCommitted(const VolumeStatus& volume);

// For example "the replica on node1 is resyncing (3 of 12 blocks remain)".
std::string DescribeMember(const MemberStatus& member);

struct VolumeInspection {
  Topology topology;  // After InspectVolume, it may have only the nodes of the members.
  Survey survey;
  VolumeStatus status;
};

// Asks the members of `record`. The result has the whole topology.
Task<Result<VolumeInspection>> InspectRecord(ClusterAccess cluster, VolumeRecord record);
// Reads a volume's record, in any state, and asks its members.
Task<Result<VolumeInspection>> InspectVolume(ClusterAccess cluster, std::string name);

}  // namespace walbd
