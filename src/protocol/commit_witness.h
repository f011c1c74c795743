#pragma once

// A disk that is rolled back in place looks like one after a power cut. Only what others remember
// of its acknowledgements exposes it (journal/bugs/known3_old_disk_votes.md).

#include <cstdint>
#include <memory>
#include <vector>

#include "protocol/log_entry.h"

namespace walbd {

struct MemberCommit {
  uint64_t member_key = 0;  // The replica id XOR the CRC32C of its store's address.
  LogPosition position;     // See AttachRequest::committed.

  bool operator==(const MemberCommit&) const = default;
  static void VisitFields(auto& self, auto& visit) { visit(self.member_key, self.position); }
};

inline constexpr size_t kMaxWitnessedMembers = 8;
inline constexpr size_t kMaxWitnessedCommits = 16;

// Entries that the members of a volume have acknowledged and a writer has committed. Each position
// is a lower bound, so an old or lost witness accuses no intact replica and needs no sync.
struct CommitWitness {
  uint64_t generation = 0;            // Of the writer's layout.
  std::vector<MemberCommit> commits;  // At most kMaxWitnessedMembers.

  bool operator==(const CommitWitness&) const = default;
  static void VisitFields(auto& self, auto& visit) { visit(self.generation, self.commits); }
};

// Keeps the CommitWitness of each volume beyond the life of a process.
class WitnessStorage {
 public:
  // It is used by one thread, and does not outlive the storage.
  class Slot {
   public:
    virtual ~Slot() = default;
    virtual CommitWitness Read() = 0;
    // It runs before each acknowledgement of a write, so it makes no system call.
    virtual void Write(const CommitWitness& witness) = 0;
    // The next Write also records `session_id` as the volume's last client session.
    virtual void SetSessionId(uint64_t session_id) = 0;
    // Returns the last session that an earlier process has recorded, or 0.
    virtual uint64_t GetEndedSessionId() const = 0;
  };

  virtual ~WitnessStorage() = default;
  // Returns null if the storage is full. It is thread-safe.
  virtual std::unique_ptr<Slot> OpenSlot(uint64_t volume_id) = 0;
};

}  // namespace walbd
