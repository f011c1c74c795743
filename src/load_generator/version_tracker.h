#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <limits>
#include <optional>
#include <vector>

namespace walbd::bench {

// The version of a unit that this run has not written.
inline constexpr uint64_t kInitialVersion = 0;

// Decides which versions a read of a unit may return, given that requests in flight at the same
// time may take effect in any order.
//
// All times are values of one logical clock, which is above 0 and advances with every submission
// and completion. A write's version is its submission time. A completed write is superseded when
// - a write that was submitted after its completion completes or is read, or
// - a read that was submitted after its completion returns another version.
// A read may return any version that was not superseded when the read was submitted. A write in
// flight is never superseded, because a client may resend it after a reconnect.
class VersionTracker {
 public:
  // Units from `unit_count` on take memory only when they are written, and more time.
  explicit VersionTracker(uint64_t unit_count) : settled_versions_(unit_count) {}

  void BeginWrite(uint64_t unit_index, uint64_t version);
  void CompleteWrite(uint64_t unit_index, uint64_t version, uint64_t now);

  void BeginRead(uint64_t unit_index, uint64_t submit_time);
  // Returns whether the read was allowed to return `version`.
  bool CompleteRead(uint64_t unit_index, uint64_t submit_time, uint64_t version, uint64_t now);

  // Returns the first written unit from `unit_index` on, which is at least `unit_count`.
  std::optional<uint64_t> FindWrittenUnit(uint64_t unit_index) const;

  // The number of units with a request in flight or with more than one possible version.
  size_t GetActiveUnitCount() const { return active_units_.size(); }

 private:
  static constexpr uint64_t kNever = std::numeric_limits<uint64_t>::max();

  struct Candidate {
    uint64_t version = kInitialVersion;
    uint64_t completion_time = kNever;
    uint64_t superseded_time = kNever;
  };

  struct ActiveUnit {
    absl::InlinedVector<Candidate, 2> candidates;
    absl::InlinedVector<uint64_t, 2> read_submit_times;  // Ascending.
  };

  using ActiveUnitMap = absl::flat_hash_map<uint64_t, ActiveUnit>;

  uint64_t GetSettledVersion(uint64_t unit_index) const;
  void SetSettledVersion(uint64_t unit_index, uint64_t version);
  ActiveUnit& ActivateUnit(uint64_t unit_index);
  // Supersedes the writes, other than `version`, that completed before `cutoff_time`.
  static void SupersedeCandidates(ActiveUnit& unit, uint64_t version, uint64_t cutoff_time,
                                  uint64_t now);
  // Drops the versions that no read can return, and deactivates the unit if one is left.
  void PruneCandidates(ActiveUnitMap::iterator entry);

  std::vector<uint64_t> settled_versions_;  // Valid for units that are not active.
  absl::btree_map<uint64_t, uint64_t> sparse_settled_versions_;
  ActiveUnitMap active_units_;
};

}  // namespace walbd::bench
