#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace walbd::sim {

struct EventCount {
  std::string name;
  uint64_t count = 0;

  static void VisitFields(auto& self, auto& visit) { visit(self.name, self.count); }
};

struct RunResult {
  std::string violation;  // Empty if every check passed.
  uint64_t trace_hash = 0;
  uint64_t simulated_ms = 0;
  std::vector<EventCount> events;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.violation, self.trace_hash, self.simulated_ms, self.events);
  }
};

// Additions to what a seed chooses.
struct RunModes {
  bool has_crc_collisions = false;  // See SetCrcCollisions.
  bool has_read_errors = false;     // Any disk fails reads for a while, and keeps its content.
  bool has_shards = false;          // Each store has several shards.
  bool has_snapshots = false;  // An operator takes, reads and deletes them. Volumes are larger.
  bool has_clones = false;     // An operator clones, flattens and rolls back. No quorum is lost.
};

// Builds a random cluster, and alternates between load with faults and a check of convergence.
RunResult RunSeed(uint64_t seed, RunModes modes);

}  // namespace walbd::sim
