#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>

#include "base/result.h"
#include "tests/sim/checker/attachment_history.h"
#include "tests/sim/checker/durability_checker.h"
#include "tests/sim/checker/grant_history.h"
#include "tests/sim/checker/volume_history.h"

namespace walbd::sim {

// A volume as the checker knows it.
struct CheckedVolume {
  std::string name;
  uint64_t block_count = 0;  // The size that clients may rely on.
  VolumeHistory history;
  AttachmentHistory attachments;
  GrantHistory grants;
  // A session on one of these gateways may be in standby: it fences no other until it writes.
  std::set<std::string> handover_destinations;
  // Of a clone: the write id or kZeroContent in each cell of its parent snapshot.
  std::vector<uint64_t> inherited_contents;
};

// The checks that span all volumes of one run, and the run's first violation.
class Checker {
 public:
  uint64_t AllocateWriteId() { return ++last_write_id_; }
  uint64_t GetLastWriteId() const { return last_write_id_; }
  DurabilityChecker& GetDurabilityChecker() { return durability_checker_; }
  // The replicas that the plans of committed forced recoveries have listed.
  std::set<uint64_t>& GetDiscardedReplicaIds() { return discarded_replica_ids_; }

  // Records a violation unless `status` is ok. `subject` names a volume or a host.
  void Expect(const Status& status, std::string_view subject) {
    if (!status) Fail(fmt::format("{}: {}", subject, status.error().message));
  }
  void Fail(std::string message) {
    if (!violation_) violation_ = std::move(message);
  }
  const std::optional<std::string>& GetViolation() const { return violation_; }

 private:
  uint64_t last_write_id_ = kZeroContent;
  DurabilityChecker durability_checker_;
  std::set<uint64_t> discarded_replica_ids_;
  std::optional<std::string> violation_;
};

}  // namespace walbd::sim
