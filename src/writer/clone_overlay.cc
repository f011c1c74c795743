#include "writer/clone_overlay.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "protocol/block_ranges.h"

namespace walbd {
namespace {

// The guest's other writes wait behind at most this many blocks of a discard.
constexpr uint64_t kDiscardBatchBlocks = 256;

Buffer Concatenate(const BufferList& buffers, size_t size) {
  Buffer output = Buffer::Allocate(size);
  uint8_t* position = output.data();
  for (const Buffer& buffer : buffers)
    position = std::copy_n(buffer.data(), buffer.size(), position);
  return output;
}

}  // namespace

CloneOverlay::CloneOverlay(StoreClient& client, Replicator& replicator, PartialWriter& appender,
                           AncestorAccess access)
    : replicator_(replicator),
      appender_(appender),
      ancestors_(client, replicator.GetLayout(), std::move(access)),
      flattener_(client.GetLoop(), replicator, ancestors_) {}

void CloneOverlay::ReadData(BlockRange blocks, Callback<Result<BufferList>> done) {
  tasks_.Spawn(RunRead(blocks, std::move(done)));
}

void CloneOverlay::ReadAllocation(BlockRange blocks, Callback<BlockList> done) {
  tasks_.Spawn(RunAllocationQuery(blocks, std::move(done)));
}

void CloneOverlay::Discard(BlockRange blocks, Callback<Status> done) {
  tasks_.Spawn(RunDiscard(blocks, std::move(done)));
}

Task<> CloneOverlay::RunRead(BlockRange blocks, Callback<Result<BufferList>> done) {
  while (true) {
    std::vector<BlockRange> holes;
    Future<Result<BufferList>> read;
    replicator_.GetReads().ReadData(blocks, read.MakeCallback(), &holes);
    Result<BufferList> data = co_await read;
    if (!data || holes.empty() || !ancestors_.HasParent()) co_return done(std::move(data));
    const Buffer output = Concatenate(*data, size_t{blocks.count} * kBlockSize);
    data->clear();
    const Result<bool> is_filled = co_await ancestors_.FillHoles(blocks.first, output, holes);
    if (!is_filled) co_return done(std::unexpected(is_filled.error()));
    if (*is_filled) co_return done(BufferList{output});
  }
}

Task<> CloneOverlay::RunAllocationQuery(BlockRange blocks, Callback<BlockList> done) {
  // If a flatten ends in between, the clone's own list has every block.
  const Result<BlockList> inherited = co_await ancestors_.ListBlocks(blocks.first, blocks.GetEnd());
  Future<BlockList> listed;
  replicator_.GetReads().ReadAllocation(blocks, listed.MakeCallback());
  const BlockList own = co_await listed;
  done(UniteBlockLists(own, inherited.value()));
}

Task<> CloneOverlay::RunDiscard(BlockRange blocks, Callback<Status> done) {
  const Buffer zeros = Buffer::AllocateZeroed(kMaxEntryBlocks * kBlockSize);
  const uint32_t zeros_checksum = ComputeBlockChecksum(zeros.data());
  uint64_t block = blocks.first;
  while (block < blocks.GetEnd()) {
    const Result<BlockList> page =
        co_await ancestors_.ListBlocks(block, std::min(blocks.GetEnd(), block + kMaxRangeBlocks));
    const BlockList& inherited = page.value();
    for (auto range = inherited.ranges.begin(); block < inherited.end_block;) {
      Future<Status> committed;
      for (uint64_t cost = 0; cost < kDiscardBatchBlocks && block < inherited.end_block;) {
        const uint64_t data_block =
            range != inherited.ranges.end() ? range->first : inherited.end_block;
        LogEntry entry{.kind = EntryKind::kZero, .blocks = {.first = block}};
        if (block < data_block) {
          entry.blocks.count = static_cast<uint32_t>(data_block - block);
        } else {
          entry.kind = EntryKind::kWrite;
          entry.blocks.count = static_cast<uint32_t>(
              std::min<uint64_t>(range->GetEnd() - block, replicator_.GetPieceBlocks()));
          entry.checksums.assign(entry.blocks.count, zeros_checksum);
          entry.payload = zeros.Slice(0, size_t{entry.blocks.count} * kBlockSize);
          if (entry.blocks.GetEnd() == range->GetEnd()) ++range;
        }
        block = entry.blocks.GetEnd();
        cost += entry.GetCost();
        // Entries commit in order, so the last one completes the batch.
        Callback<Status> on_committed;
        if (cost >= kDiscardBatchBlocks || block == inherited.end_block)
          on_committed = committed.MakeCallback();
        appender_.Append(std::move(entry), std::move(on_committed));
      }
      const Status status = co_await committed;
      if (!status) co_return done(status);
    }
  }
  done(Status());
}

}  // namespace walbd
