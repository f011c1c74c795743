#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <optional>
#include <string>

#include "base/task.h"
#include "controller/survey.h"
#include "controller/topology.h"
#include "metadata/key_value_store.h"

namespace walbd {

// Deletes a tombstone once it is older than the retention time and every registered store has
// reported that it holds no replica of that volume. A replica that appears later, on an old copy of
// a disk, is kept like any other replica of an unknown volume: trimming can leak space, but cannot
// lose data.
class TombstoneTrimmer {
 public:
  // `metadata` outlives it.
  TombstoneTrimmer(KeyValueStore& metadata, Duration retention)
      : metadata_(metadata), retention_(retention) {}

  // Starts a pass in the background if one is due. `survey` asked every store for all its replicas.
  void Trim(const Topology& topology, const Survey& survey);

 private:
  Task<> RunPass(absl::flat_hash_set<uint64_t> stored_volume_ids);

  KeyValueStore& metadata_;
  const Duration retention_;
  // The keys at the last pass. Passes are at least the retention time apart. A revision would not
  // tell a key's age, because it goes back when etcd is restored.
  std::optional<absl::flat_hash_set<std::string>> listed_keys_;
  TimePoint next_pass_time_;
  TaskGroup pass_;
};

}  // namespace walbd
