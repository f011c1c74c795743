#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/task.h"
#include "protocol/layout.h"
#include "protocol/store_client.h"
#include "writer/ancestor_access.h"
#include "writer/snapshot_source.h"

namespace walbd {

class AncestorSource;

// Returns where the content of `block` goes.
using BlockLocator = std::function<uint8_t*(uint64_t block)>;

// Reads the blocks that a clone inherits: each from the first ancestor that has data there. It
// needs no epoch, and one replica of each ancestor. It outlives its tasks, which may run
// concurrently.
//
// A request waits while an ancestor is unavailable, until the layout has no parent or the optional
// `on_failure` returns an error.
class AncestorReader {
 public:
  // `client` and `layout`, the clone's current one, outlive the reader.
  AncestorReader(StoreClient& client, const VolumeLayout& layout, AncestorAccess access,
                 const SnapshotSource::FailureHandler& on_failure = nullptr);
  ~AncestorReader();

  bool HasParent() const { return layout_.settings.clone.HasParent(); }
  // No block from this one on is inherited.
  uint64_t GetBlockCount() const;

  // Copies the inherited content of `holes` to their locations, which have zeros. Returns false if
  // the layout has lost its parent first: the caller must then read the clone again. Fails with
  // kCorruption if a block is damaged on all replicas. Each location then has its content or zeros.
  Task<Result<bool>> FillHoles(std::vector<BlockRange> holes, BlockLocator locate_block,
                               ReadPriority priority);
  // The same for an `output` that starts at `first_block`.
  Task<Result<bool>> FillHoles(uint64_t first_block, Buffer output, std::vector<BlockRange> holes);
  // Returns a page of a superset of the blocks that are inherited with data. It has no ranges if
  // the layout has no parent, and fails only by `on_failure`.
  Task<Result<BlockList>> ListBlocks(uint64_t first_block, uint64_t end_block);

 private:
  // `holes` has at most kMaxReadBlocks blocks.
  Task<Status> ReadSources(std::vector<BlockRange> holes, const BlockLocator& locate_block,
                           ReadPriority priority);

  const VolumeLayout& layout_;
  AncestorCache* const cache_;
  std::vector<std::unique_ptr<AncestorSource>> sources_;  // The parent first.
};

}  // namespace walbd
