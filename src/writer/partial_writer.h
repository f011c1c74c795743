#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <deque>
#include <vector>

#include "writer/replicator.h"

namespace walbd {

// Returns the entry that writes `payload`, whole blocks, at `first_block`.
LogEntry MakeWriteEntry(uint64_t first_block, Buffer payload);

// Turns writes of part of a block into writes of the whole block.
//
// A patch is applied to the content that all earlier appends give the block, and appended at once,
// so it needs no lock and delays no other write. That content comes from an entry that the writer
// still holds, from the last few patched blocks, or from a read. An append of the whole block
// while the read is in flight supersedes the patches that wait for it.
class PartialWriter {
 public:
  using BlockReader = std::move_only_function<void(BlockRange, Callback<Result<BufferList>>)>;

  PartialWriter(Replicator& replicator, BlockReader read_blocks)
      : replicator_(replicator), read_blocks_(std::move(read_blocks)) {}

  // Writes `data` at byte `offset` of the volume, within one block.
  void Write(uint64_t offset, Buffer data, Callback<Status> done);

  // Whether patches of `block` wait for a read of it.
  bool HasWaitingPatches(uint64_t block) const {
    const auto position = blocks_.find(block);
    return position != blocks_.end() && !position->second.patches.empty();
  }
  // Requires HasWaitingPatches. `done` runs when they stop waiting, and must not write.
  void WaitForPatches(uint64_t block, Callback<Status> done) {
    blocks_.at(block).waiters.push_back(std::move(done));
  }

  // Appends an entry of whole blocks. All appends go through here.
  void Append(LogEntry&& entry, Callback<Status>&& done) {
    if (!blocks_.empty()) ForgetBlocks(entry);
    replicator_.Append(std::move(entry), std::move(done));
  }

 private:
  struct Patch {
    size_t offset = 0;
    Buffer data;
    Callback<Status> done;
  };

  struct Block {
    Buffer content;  // Empty while a read is in flight.
    uint64_t read_id = 0;
    std::vector<Patch> patches;  // Waiting for that read.
    std::vector<Callback<Status>> waiters;

    // Also runs `waiters`.
    std::vector<Patch> TakePatches();
  };

  static Callback<Status> JoinCallbacks(std::vector<Patch> patches);
  LogEntry MakeBlockEntry(uint64_t block, Buffer content) const;
  void ForgetBlocks(const LogEntry& entry);
  void OnRead(uint64_t block, uint64_t read_id, Result<BufferList> content);
  void ApplyPatches(uint64_t block, const Buffer& content, std::vector<Patch> patches);

  Replicator& replicator_;
  BlockReader read_blocks_;
  absl::btree_map<uint64_t, Block> blocks_;
  std::deque<uint64_t> cached_blocks_;  // Oldest first.
  uint64_t next_read_id_ = 1;
};

}  // namespace walbd
