#pragma once

#include <optional>

#include "base/task.h"
#include "writer/ancestor_reader.h"
#include "writer/replicator.h"

namespace walbd {

// Copies a clone's inherited blocks into its holes while the layout has `is_flattening`. It keeps
// no state: a block that is no hole is done. The command that requested the flatten checks the
// result at the replicas, so the flattener repeats its pass until that command changes the layout.
class Flattener {
 public:
  // The arguments outlive the flattener.
  Flattener(EventLoop& loop, Replicator& replicator, AncestorReader& ancestors)
      : loop_(loop), replicator_(replicator), ancestors_(ancestors) {}

  void StartIfRequested();

 private:
  bool IsRequested() const { return replicator_.GetLayout().settings.clone.is_flattening; }
  Task<> RunPasses();
  Task<> WaitForLastCommit();
  // `blocks` has at most kMaxReadBlocks blocks.
  Task<> CopyIntoHoles(BlockRange blocks);

  EventLoop& loop_;
  Replicator& replicator_;
  AncestorReader& ancestors_;
  std::optional<Future<Status>> last_commit_;
  TaskGroup task_;
};

}  // namespace walbd
