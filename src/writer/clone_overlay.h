#pragma once

#include <vector>

#include "base/task.h"
#include "writer/ancestor_reader.h"
#include "writer/flattener.h"
#include "writer/partial_writer.h"
#include "writer/replicator.h"

namespace walbd {

// The requests of a clone's session whose result depends on its ancestors
// (protocol/clone_settings.h). A flatten may end while one is outstanding. The request then starts
// again without the ancestors, which may be deleted by then.
class CloneOverlay {
 public:
  // The first three outlive the overlay.
  CloneOverlay(StoreClient& client, Replicator& replicator, PartialWriter& appender,
               AncestorAccess access);

  // These two have the contracts of ReadDispatcher.
  void ReadData(BlockRange blocks, Callback<Result<BufferList>> done);
  void ReadAllocation(BlockRange blocks, Callback<BlockList> done);
  // Makes `blocks` read as zeros.
  void Discard(BlockRange blocks, Callback<Status> done);
  // Starts to flatten if the layout requests it.
  void OnLayoutChanged() { flattener_.StartIfRequested(); }

 private:
  Task<> RunRead(BlockRange blocks, Callback<Result<BufferList>> done);
  Task<> RunAllocationQuery(BlockRange blocks, Callback<BlockList> done);
  Task<> RunDiscard(BlockRange blocks, Callback<Status> done);

  Replicator& replicator_;
  PartialWriter& appender_;
  AncestorReader ancestors_;
  Flattener flattener_;
  TaskGroup tasks_;
};

}  // namespace walbd
