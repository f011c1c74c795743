#pragma once

#include <optional>

#include "base/task.h"
#include "io/event_loop.h"
#include "metadata/format_status.h"
#include "metadata/key_value_store.h"

namespace walbd {

// Raises the cluster's format version once every process supports the next one, and at once if etcd
// has lost an earlier switch. Every controller runs one, because the leader may be of an earlier
// release. `store` outlives it.
//
// A node of an earlier release checks the version only when it starts, so it may register after the
// switch: it was starting, or was cut off and removed. Its stores are then recorded as failed, in a
// record that it does not overwrite.
class FormatUpgrader {
 public:
  explicit FormatUpgrader(KeyValueStore& store) : loop_(store.GetLoop()), store_(store) {
    tasks_.Spawn(Run());
    tasks_.Spawn(RunNodeFencing());
  }

 private:
  // The first of consecutive readings in which nothing held the switch back.
  struct Readiness {
    TimePoint time;
    Revision revision = 0;
  };

  Task<> Run();
  Task<Status> TryUpgrade();
  Task<> RunNodeFencing();
  // Returns when etcd cannot be watched.
  Task<> FenceOutdatedNodes();
  Task<> FenceIfOutdated(KeyValue entry);
  Task<Status> TryFenceIfOutdated(KeyValue entry);

  EventLoop& loop_;
  KeyValueStore& store_;
  std::optional<Readiness> readiness_;
  TaskGroup tasks_;
};

}  // namespace walbd
