#pragma once

// Selects and checks the survivor, the replica whose content a forced recovery keeps.

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "controller/assessment.h"

namespace walbd {

// The result of ScanForExclusiveDamage, by replica id.
using ScanResults = std::map<uint64_t, bool>;

// Returns the replicas of the volume that the stores have and its layout does not list.
std::vector<MemberStatus> ListFormerMembers(const VolumeLayout& layout, const Topology& topology,
                                            const Survey& survey);

// Returns the end of the log whose content `replica` has. A resyncing one counts only its committed
// entries, so that it never wins over a complete copy that has every acknowledged write.
LogPosition GetContentPosition(const ReplicaStatus& replica);

// Whether `replica` has overwritten a part of its complete copy in a resync, which it can abandon.
bool HasMixedBlocks(const ReplicaStatus& replica);

// Returns the complete copy with the highest log, or null. A deferred block has no content, whereas
// another damaged block may become readable again.
const MemberStatus* FindBestCopy(const std::vector<MemberStatus>& candidates);

// A former member competes with the members until they have committed under a later layout than its
// own. From then on the logs need not be comparable: a recovery by release 0.1 reuses epochs.
const MemberStatus* FindSurvivor(const VolumeStatus& volume,
                                 const std::vector<MemberStatus>& former_members);

// Returns the replica with the id `source`, or the one on the node of that name. It may have mixed
// blocks.
Result<const MemberStatus*> FindChosenSurvivor(const VolumeStatus& volume,
                                               const std::vector<MemberStatus>& former_members,
                                               const std::string& source);

// Returns the other members that can serve.
std::vector<MemberStatus> ListAlternatives(const VolumeStatus& volume, const Topology& topology,
                                           const MemberStatus& survivor);

// Returns the suspect members, from which `survivor` can repair the blocks that match its hashes.
std::vector<MemberStatus> ListSuspectSources(const VolumeStatus& volume, const Topology& topology,
                                             const MemberStatus& survivor);

// A store counts only the damaged blocks that it has read since its start. Scans each of
// `candidates` that can serve, with the others as its peers, and adds the results to `scans`.
Task<Result<ScanResults>> ScanCandidates(StoreClient& client, const VolumeLayout& layout,
                                         std::vector<MemberStatus> candidates, ScanResults scans);

// The survivor may lack a block that one of `alternatives` has, also if it has fewer deferred or
// damaged ones. Only the operator can know whether its disk will read that block again.
Status CheckSurvivorIsLeastDamaged(const VolumeStatus& volume, const MemberStatus& survivor,
                                   std::vector<MemberStatus> alternatives,
                                   const ScanResults& scans);

// The survivor needs `size_bytes`. It may have missed a resize, and a suspect one reserves only
// what it holds.
Status CheckSurvivorReservation(const MemberStatus& survivor, uint64_t size_bytes,
                                const Topology& topology, const Survey& survey);

}  // namespace walbd
