#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "protocol/volume_settings.h"

namespace walbd {

// Identifies a store and says where it listens.
struct StoreAddress {
  uint64_t store_id = 0;
  std::string address;

  auto operator<=>(const StoreAddress&) const = default;
  static void VisitFields(auto& self, auto& visit) { visit(self.store_id, self.address); }
};

// A configuration is joint if any member is kLeaving or kJoining.
enum class MemberRole : uint8_t {
  kVoter,    // Votes in the old set and in the new set.
  kLearner,  // Receives the log and does not vote.
  kLeaving,  // Votes in the old set only.
  kJoining,  // Votes in the new set only.
  kLast = kJoining,
};

struct Member {
  uint64_t replica_id = 0;  // Never zero and never reused.
  StoreAddress store;
  MemberRole role = MemberRole::kVoter;

  bool operator==(const Member&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.replica_id, self.store, self.role);
  }
};

inline constexpr size_t kReplicaCount = 3;
inline constexpr size_t kMaxMemberCount = 6;

// See protocol/layout_signature.h.
struct LayoutSignature {
  uint64_t first_half = 0;
  uint64_t second_half = 0;

  bool operator==(const LayoutSignature&) const = default;
  static void VisitFields(auto& self, auto& visit) { visit(self.first_half, self.second_half); }
};

// A volume's identity, size, membership and settings. Every change increments `generation`.
struct VolumeLayout {
  uint64_t volume_id = 0;
  uint64_t generation = 0;
  std::string name;
  uint64_t size_bytes = 0;  // A multiple of kBlockSize. It never decreases.
  std::vector<Member> members;
  VolumeSettings settings;
  LayoutSignature signature;  // Of all other fields.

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

  bool operator==(const VolumeLayout&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.volume_id, self.generation, self.name, self.size_bytes, self.members, self.settings,
          self.signature);
  }
};

}  // namespace walbd
