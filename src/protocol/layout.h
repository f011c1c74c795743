#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "protocol/membership.h"
#include "protocol/volume_settings.h"

namespace walbd {

// See protocol/layout_signature.h.
struct LayoutSignature {
  uint64_t first_half = 0;
  uint64_t second_half = 0;

  bool operator==(const LayoutSignature&) const = default;
  static void VisitFields(auto& self, auto& visit) { visit(self.first_half, self.second_half); }
};

// What etcd and the replicas store about a volume, signed as one unit. Every change increments
// `generation`, through one of the two Advance functions.
//
//   membership  `members` and `size_bytes`. A change fences the writer, and an epoch must commit
//               under it before the next change of a quorum.
//   settings    Replicas pass a change to their writer. No epoch has to commit under it.
struct VolumeLayout {
  uint64_t volume_id = 0;
  uint64_t generation = 0;
  std::string name;
  uint64_t size_bytes = 0;  // A multiple of kBlockSize. It never decreases.
  std::vector<Member> members;
  VolumeSettings settings;
  LayoutSignature signature;  // Of all other fields.
  // The generation of the last membership change, or 0 if that is `generation`.
  uint64_t inherited_generation = 0;
  // The generation of the last forced recovery, or 0 if none has run since format version 4.
  uint64_t recovery_generation = 0;
  uint64_t rename_generation = 0;  // Of the last `volume rename`, or 0. Format version 4.

  // The generation in which the membership last changed.
  uint64_t GetMembershipGeneration() const {
    return inherited_generation != 0 ? inherited_generation : generation;
  }
  // Increases `generation` for a change of any fields.
  void AdvanceMembership(uint64_t generation_step = 1) {
    generation += generation_step;
    inherited_generation = 0;
  }
  // Increases `generation` for a change of `settings` only. Requires
  // kExtensibleFormatVersion, and that a quorum has accepted this layout.
  void AdvanceSettings() {
    inherited_generation = GetMembershipGeneration();
    ++generation;
  }
  // Whether this layout is newer than `previous`, and a writer keeps its epoch across the change.
  bool ContinuesEpochOf(const VolumeLayout& previous) const;

  uint64_t GetBlockCount() const { return size_bytes / kBlockSize; }
  const Member* FindMember(uint64_t replica_id) const;

  // Of all fields but the signature, which depends on the key.
  uint64_t ComputeHash() const;
  // True for the same generation with other content, which a restore of etcd can cause.
  bool ConflictsWith(const VolumeLayout& other) const {
    return generation == other.generation && ComputeHash() != other.ComputeHash();
  }
  // Whether a writer that has `other` should use this layout instead, having read it from etcd.
  bool Supersedes(const VolumeLayout& other) const {
    return volume_id == other.volume_id && size_bytes >= other.size_bytes &&
           (generation > other.generation || ConflictsWith(other));
  }
  // True for a later generation of the same volume.
  bool IsNewerThan(const VolumeLayout& other) const {
    return generation > other.generation && Supersedes(other);
  }

  // Requires three voters in each set, distinct replica ids and a legal size.
  Status Validate() const;
  // Also requires that it fits in a replica's metadata.
  Status ValidateForReplica() const;

  // Returns the highest value that a quorum of each set has reached. `get_value` takes an index
  // into `members`.
  uint64_t GetQuorumValue(auto get_value) const {
    const auto get_set_value = [&](MemberRole exclusive_role) {
      uint64_t highest = 0;
      uint64_t second_highest = 0;
      for (size_t index = 0; index < members.size(); ++index) {
        const MemberRole role = members[index].role;
        if (role != MemberRole::kVoter && role != exclusive_role) continue;
        const uint64_t value = get_value(index);
        second_highest = std::max(second_highest, std::min(highest, value));
        highest = std::max(highest, value);
      }
      return second_highest;
    };
    return std::min(get_set_value(MemberRole::kLeaving), get_set_value(MemberRole::kJoining));
  }

  bool HasQuorum(auto includes_member) const {
    return GetQuorumValue([&](size_t index) -> uint64_t { return includes_member(index); }) != 0;
  }

  // Whether the included members are a quorum that has every committed entry which any disk has. An
  // unverified member may have forgotten one, so it counts only if each other voter is included or
  // has answered that it has lost its copy.
  bool HasVerifiedQuorum(auto includes_member, auto is_unverified, auto has_lost_copy) const {
    bool has_all_answers = true;
    for (size_t index = 0; index < members.size(); ++index) {
      has_all_answers &= members[index].role == MemberRole::kLearner || includes_member(index) ||
                         has_lost_copy(index);
    }
    return HasQuorum([&](size_t index) {
      return includes_member(index) && (has_all_answers || !is_unverified(index));
    });
  }

  bool operator==(const VolumeLayout&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.volume_id, self.generation, self.name, self.size_bytes, self.members, self.settings,
          self.signature);
  }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(1, self.inherited_generation);
    visit(140, self.recovery_generation);
    visit(252, self.rename_generation);
  }
};

// Returns a snapshot that can be read. Fails with kNotFound, or kConflict during its creation.
Result<SnapshotRecord> FindSnapshot(const VolumeLayout& layout, std::string_view name);

}  // namespace walbd
