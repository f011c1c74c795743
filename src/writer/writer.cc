#include "writer/writer.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "writer/clone_overlay.h"
#include "writer/direct_writer.h"
#include "writer/handover_writer.h"
#include "writer/holder_writer.h"
#include "writer/partial_writer.h"
#include "writer/replicator.h"
#include "writer/snapshot_volume.h"
#include "writer/write_sequencer.h"

namespace walbd {
namespace {

// An entry that is kept for a lagging member pins the buffer of its whole write. The entries of a
// larger write get their own.
constexpr uint64_t kMaxSharedPayloadSize = 4 * kMiB;

// Runs `done` with the first error, or with success, after every callback that it made has run.
class StatusJoiner {
 public:
  explicit StatusJoiner(Callback<Status> done) : state_(std::make_shared<State>()) {
    state_->done = std::move(done);
  }

  Callback<Status> MakeCallback() {
    ++state_->pending_count;
    return [state = state_](Status status) {
      if (state->status) state->status = std::move(status);
      if (--state->pending_count == 0) state->done(std::move(state->status));
    };
  }

 private:
  struct State {
    size_t pending_count = 0;
    Status status;
    Callback<Status> done;
  };

  std::shared_ptr<State> state_;
};

// Returns `size` bytes of `pieces`, starting at `offset`.
BufferList SliceBuffers(const std::vector<BufferList>& pieces, uint64_t offset, uint64_t size) {
  BufferList result;
  for (const BufferList& piece : pieces) {
    for (const Buffer& buffer : piece) {
      const uint64_t skipped_size = std::min<uint64_t>(offset, buffer.size());
      const uint64_t taken_size = std::min(size, buffer.size() - skipped_size);
      if (taken_size > 0) result.push_back(buffer.Slice(skipped_size, taken_size));
      offset -= skipped_size;
      size -= taken_size;
    }
  }
  return result;
}

std::vector<AllocationExtent> ConvertToExtents(const BlockList& blocks, uint64_t offset,
                                               uint64_t end_offset) {
  std::vector<AllocationExtent> extents;
  const auto extend_to = [&](uint64_t block, bool is_hole) {
    const uint64_t next_offset = std::min(block * kBlockSize, end_offset);
    if (next_offset <= offset) return;
    if (extents.empty() || extents.back().is_hole != is_hole) extents.push_back({0, is_hole});
    extents.back().size += next_offset - std::exchange(offset, next_offset);
  };
  for (const BlockRange& range : blocks.ranges) {
    extend_to(range.first, true);
    extend_to(range.GetEnd(), false);
  }
  extend_to(blocks.end_block, true);
  return extents;
}

// Splits byte requests into the whole-block operations of a Replicator.
class ByteWriter final : public DirectWriter {
 public:
  ByteWriter(StoreClient& client, DirectWriterOptions options)
      : client_(client),
        ancestor_access_(options.ancestor_access),
        ignores_ancestors_(options.ignores_ancestors),
        replicator_(client, ObserveLayout(std::move(options))),
        partial_writer_(replicator_, [this](BlockRange blocks, Callback<Result<BufferList>> done) {
          ReadBlocks(blocks, std::move(done));
        }) {
    UpdateOverlay();
  }

  const VolumeLayout& GetLayout() const override { return replicator_.GetLayout(); }
  void UpdateLayout(const VolumeLayout& layout) override { replicator_.UpdateLayout(layout); }
  RefusalReason GetRefusalReason() const override {
    return replicator_.GetOwnership().GetRefusalReason();
  }
  std::optional<uint64_t> GetSessionId() const override {
    return replicator_.GetOwnership().GetSessionId();
  }
  std::optional<uint64_t> GetPreviousSessionId() const override {
    return replicator_.GetOwnership().GetPreviousSessionId();
  }
  const OwnershipDecision& GetDecision() const override {
    return replicator_.GetOwnership().GetDecision();
  }
  bool HasYieldedToClient() const override { return replicator_.HasYieldedToClient(); }
  void AllowWrites(VolumeVersion version) override { replicator_.AllowWrites(version); }
  void GiveUpVersion() override { replicator_.GiveUpVersion(); }
  std::string DescribeState() const override { return replicator_.DescribeState(); }
  uint64_t CountLaggingEntries() const override { return replicator_.CountLaggingEntries(); }
  void ReportActivity(const VolumeActivity& activity) override {
    replicator_.ReportActivity(activity);
  }
  uint64_t GetSize() const override { return GetLayout().size_bytes; }

  // It waits while an overlapping compound write reads a partial block, and so is visible only in
  // part. It never waits for a commit, which may lack space.
  void Read(uint64_t offset, uint64_t size, Callback<Result<BufferList>> done) override {
    CheckRange(offset, size);
    std::optional<StatusJoiner> joiner;
    for (const uint64_t block : sequencer_.ListPartialBlocks(offset, size)) {
      if (!partial_writer_.HasWaitingPatches(block)) continue;
      if (!joiner) {
        joiner.emplace([this, offset, size, done = std::exchange(done, nullptr)](
                           const Status&) mutable { StartRead(offset, size, std::move(done)); });
      }
      partial_writer_.WaitForPatches(block, joiner->MakeCallback());
    }
    if (!joiner) StartRead(offset, size, std::move(done));
  }

  void Write(uint64_t offset, Buffer data, Callback<Status> done) override {
    const uint64_t size = data.size();
    CheckRange(offset, size);
    sequencer_.Submit(offset, size, std::move(done),
                      [this, offset, data = std::move(data)](Callback<Status>&& on_written) {
                        StartWrite(offset, data, std::move(on_written));
                      });
  }

  void WriteZeroes(uint64_t offset, uint64_t size, Callback<Status> done) override {
    CheckRange(offset, size);
    sequencer_.Submit(
        offset, size, std::move(done),
        [this, offset, size](Callback<Status>&& on_written) {
          StartWriteZeroes(offset, size, std::move(on_written));
        },
        /*has_steps=*/is_clone_);
  }

  void GetAllocation(uint64_t offset, uint64_t size,
                     Callback<std::vector<AllocationExtent>> done) override {
    CheckRange(offset, size);
    const uint64_t first_block = offset / kBlockSize;
    const uint64_t block_count =
        std::min(DivideRoundingUp(offset + size, kBlockSize) - first_block, kMaxRangeBlocks);
    const BlockRange range{first_block, static_cast<uint32_t>(block_count)};
    auto on_listed = [offset, size, done = std::move(done)](const BlockList& blocks) mutable {
      done(ConvertToExtents(blocks, offset, offset + size));
    };
    is_clone_ ? overlay_->ReadAllocation(range, std::move(on_listed))
              : replicator_.GetReads().ReadAllocation(range, std::move(on_listed));
  }

 private:
  DirectWriterOptions ObserveLayout(DirectWriterOptions options) {
    options.on_layout_changed = [this, notify = std::move(options.on_layout_changed)] {
      UpdateOverlay();
      if (notify) notify();
    };
    return options;
  }

  void UpdateOverlay() {
    is_clone_ = GetLayout().settings.clone.HasParent() && !ignores_ancestors_;
    if (!is_clone_) return;
    if (!overlay_) {
      overlay_ =
          std::make_unique<CloneOverlay>(client_, replicator_, partial_writer_, ancestor_access_);
    }
    if (ancestor_access_.find_layout) overlay_->OnLayoutChanged();
  }

  void ReadBlocks(BlockRange blocks, Callback<Result<BufferList>>&& done) {
    is_clone_ ? overlay_->ReadData(blocks, std::move(done))
              : replicator_.GetReads().ReadData(blocks, std::move(done));
  }

  void StartRead(uint64_t offset, uint64_t size, Callback<Result<BufferList>> done) {
    const uint64_t first_block = offset / kBlockSize;
    const uint64_t block_count = DivideRoundingUp(offset + size, kBlockSize) - first_block;
    const uint32_t piece_blocks =
        block_count > kBulkBlocks ? replicator_.GetReads().GetPieceBlocks() : kBulkBlocks;
    if (size == block_count * kBlockSize && block_count <= piece_blocks) {
      ReadBlocks({first_block, static_cast<uint32_t>(block_count)}, std::move(done));
      return;
    }
    const auto pieces =
        std::make_shared<std::vector<BufferList>>(DivideRoundingUp(block_count, piece_blocks));
    StatusJoiner joiner([pieces, offset, size, done = std::move(done)](Status status) mutable {
      status ? done(SliceBuffers(*pieces, offset % kBlockSize, size))
             : done(std::unexpected(std::move(status.error())));
    });
    for (size_t index = 0; index < pieces->size(); ++index) {
      const uint64_t skipped_count = index * piece_blocks;
      const auto count = std::min<uint32_t>(piece_blocks, block_count - skipped_count);
      ReadBlocks(
          {first_block + skipped_count, count},
          [pieces, index, piece_done = joiner.MakeCallback()](Result<BufferList> data) mutable {
            if (data) (*pieces)[index] = std::move(*data);
            if (pieces->size() > 1) std::ranges::for_each((*pieces)[index], &Buffer::Compact);
            piece_done(data ? Status() : std::unexpected(std::move(data.error())));
          });
    }
  }

  void StartWrite(uint64_t offset, const Buffer& data, Callback<Status>&& done) {
    const auto slice = [&](uint64_t start, uint64_t size) {
      Buffer payload = data.Slice(start - offset, size);
      if (data.size() > kMaxSharedPayloadSize) payload.Compact();
      return payload;
    };
    const auto write_blocks = [&](BlockRange blocks, Callback<Status>&& on_written) {
      partial_writer_.Append(
          MakeWriteEntry(blocks.first, slice(blocks.first * kBlockSize, blocks.count * kBlockSize)),
          std::move(on_written));
    };
    const uint32_t piece_blocks =
        data.size() > kBulkBlocks * kBlockSize ? replicator_.GetPieceBlocks() : kBulkBlocks;
    SplitWrite(offset, data.size(), piece_blocks, slice, write_blocks, std::move(done));
  }

  void StartWriteZeroes(uint64_t offset, uint64_t size, Callback<Status>&& done) {
    const auto make_zeros = [](uint64_t, uint64_t length) {
      return Buffer::AllocateZeroed(length);
    };
    const auto zero_blocks = [this](BlockRange blocks, Callback<Status>&& on_written) {
      partial_writer_.Append({.kind = EntryKind::kZero, .blocks = blocks}, std::move(on_written));
    };
    if (!is_clone_)
      return SplitWrite(offset, size, kMaxRangeBlocks, make_zeros, zero_blocks, std::move(done));
    // The overlay's discards may complete in any order.
    StatusJoiner joiner(std::move(done));
    const auto discard_blocks = [&](BlockRange blocks, Callback<Status>&& on_written) {
      overlay_->Discard(blocks, on_written ? std::move(on_written) : joiner.MakeCallback());
    };
    SplitWrite(offset, size, UINT32_MAX, make_zeros, discard_blocks, joiner.MakeCallback());
  }

  void CheckRange(uint64_t offset, uint64_t size) const {
    WALBD_CHECK(size > 0 && offset <= GetSize() && size <= GetSize() - offset);
  }

  // Calls `write_blocks(blocks, done)` for the whole blocks, at most `max_entry_blocks` each, and
  // patches a partial first and last block with `make_patch(offset, size)`.
  void SplitWrite(uint64_t offset, uint64_t size, uint64_t max_entry_blocks, auto make_patch,
                  auto write_blocks, Callback<Status>&& done) {
    const uint64_t end_offset = offset + size;
    const uint64_t head_end = std::min(RoundUp(offset, kBlockSize), end_offset);
    const uint64_t tail_offset = std::max(end_offset / kBlockSize * kBlockSize, head_end);
    if (offset < head_end || tail_offset < end_offset) {
      StatusJoiner joiner(std::move(done));
      done = head_end < tail_offset ? joiner.MakeCallback() : nullptr;
      for (const auto& [start, end] :
           {std::pair(offset, head_end), std::pair(tail_offset, end_offset)}) {
        if (start < end)
          partial_writer_.Write(start, make_patch(start, end - start), joiner.MakeCallback());
      }
    }
    // Entries commit in order, so the last one completes them all.
    const uint64_t end_block = tail_offset / kBlockSize;
    for (uint64_t block = head_end / kBlockSize; block < end_block; block += max_entry_blocks) {
      const BlockRange blocks{block,
                              static_cast<uint32_t>(std::min(max_entry_blocks, end_block - block))};
      write_blocks(blocks, blocks.GetEnd() == end_block ? std::exchange(done, nullptr) : nullptr);
    }
  }

  StoreClient& client_;
  const AncestorAccess ancestor_access_;
  const bool ignores_ancestors_;
  bool is_clone_ = false;
  Replicator replicator_;
  PartialWriter partial_writer_;
  WriteSequencer sequencer_;
  std::unique_ptr<CloneOverlay> overlay_;  // Null until `is_clone_` has been true.
};

}  // namespace

std::unique_ptr<DirectWriter> DirectWriter::Create(StoreClient& client,
                                                   DirectWriterOptions options) {
  return std::make_unique<ByteWriter>(client, std::move(options));
}

std::vector<VmIdentity> ListExitedVms(const OwnershipRecord& record,
                                      const std::string& gateway_name,
                                      const VmExitPredicate& is_vm_gone) {
  std::vector<VmIdentity> exited_vms;
  if (!is_vm_gone) return exited_vms;
  for (const Holder& holder : record.ListHolders()) {
    if (holder.vm && holder.gateway_name == gateway_name && is_vm_gone(*holder.vm)) {
      exited_vms.push_back(*holder.vm);
    }
  }
  return exited_vms;
}

std::unique_ptr<Writer> Writer::Create(StoreClient& client, WriterOptions options) {
  if (options.snapshot_id != 0) return CreateSnapshotVolume(client, std::move(options));
  if (!options.command) {
    if (options.holder) return CreateHolderWriter(client, std::move(options));
    if (options.mode == AttachMode::kClient &&
        options.layout.settings.IsHandoverDestination(options.owner_name)) {
      return CreateHandoverWriter(client, std::move(options));
    }
  }
  return DirectWriter::Create(client, {std::move(options)});
}

}  // namespace walbd
