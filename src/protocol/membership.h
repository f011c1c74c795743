#pragma once

// Which replicas a volume has, and which of them vote.

#include <cstdint>
#include <string>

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

}  // namespace walbd
