#include "writer/partial_writer.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "base/zero_check.h"

namespace walbd {
namespace {

// Enough for a few logs that rewrite their tail block.
constexpr size_t kMaxCachedBlocks = 8;

}  // namespace

LogEntry MakeWriteEntry(uint64_t first_block, Buffer payload) {
  LogEntry entry;
  entry.blocks = {.first = first_block,
                  .count = static_cast<uint32_t>(payload.size() / kBlockSize)};
  for (size_t offset = 0; offset < payload.size(); offset += kBlockSize) {
    entry.checksums.push_back(ComputeBlockChecksum(payload.data() + offset));
  }
  entry.payload = std::move(payload);
  return entry;
}

// A zero entry needs no extent, so an unaligned discard does not allocate space for a hole. In a
// clone, a hole would show the parent's block.
LogEntry PartialWriter::MakeBlockEntry(uint64_t block, Buffer content) const {
  if (!IsAllZero(content.span()) || replicator_.GetLayout().settings.clone.HasParent())
    return MakeWriteEntry(block, std::move(content));
  return {.kind = EntryKind::kZero, .blocks = {.first = block, .count = 1}};
}

std::vector<PartialWriter::Patch> PartialWriter::Block::TakePatches() {
  for (Callback<Status>& waiter : std::exchange(waiters, {})) waiter(Status());
  return std::exchange(patches, {});
}

void PartialWriter::Write(uint64_t offset, Buffer data, Callback<Status> done) {
  const uint64_t block = offset / kBlockSize;
  const auto [position, is_new] = blocks_.try_emplace(block);
  Block& state = position->second;
  state.patches.push_back({offset % kBlockSize, std::move(data), std::move(done)});
  if (is_new) state.content = replicator_.FindBlock(block).value_or(Buffer());
  if (!state.content.empty()) {
    const Buffer content = state.content;
    ApplyPatches(block, content, std::exchange(state.patches, {}));
  } else if (is_new) {
    state.read_id = next_read_id_++;
    read_blocks_({.first = block, .count = 1},
                 [this, block, read_id = state.read_id](auto content) {
                   OnRead(block, read_id, std::move(content));
                 });
  }
}

// Waiting patches arrived before `entry`, which overwrites them. They complete with a write of the
// block's new content.
void PartialWriter::ForgetBlocks(const LogEntry& entry) {
  auto position = blocks_.lower_bound(entry.blocks.first);
  while (position != blocks_.end() && entry.blocks.Contains(position->first)) {
    const uint64_t block = position->first;
    std::vector<Patch> patches = position->second.TakePatches();
    if (!patches.empty()) {
      replicator_.Append(MakeBlockEntry(block, GetBlockContent(entry, block)),
                         JoinCallbacks(std::move(patches)));
    }
    position = blocks_.erase(position);
  }
}

void PartialWriter::OnRead(uint64_t block, uint64_t read_id, Result<BufferList> content) {
  const auto position = blocks_.find(block);
  if (position == blocks_.end() || position->second.read_id != read_id) return;
  std::vector<Patch> patches = position->second.TakePatches();
  if (content) {
    ApplyPatches(block, content->front(), std::move(patches));
    return;
  }
  blocks_.erase(position);
  JoinCallbacks(std::move(patches))(std::unexpected(std::move(content.error())));
}

void PartialWriter::ApplyPatches(uint64_t block, const Buffer& content,
                                 std::vector<Patch> patches) {
  const Buffer patched = Buffer::CopyFrom(content.span());
  for (const Patch& patch : patches) {
    std::copy_n(patch.data.data(), patch.data.size(), patched.data() + patch.offset);
  }
  replicator_.Append(MakeBlockEntry(block, patched), JoinCallbacks(std::move(patches)),
                     /*is_patch=*/true);
  blocks_[block] = {.content = patched};
  std::erase(cached_blocks_, block);
  cached_blocks_.push_back(block);
  if (cached_blocks_.size() <= kMaxCachedBlocks) return;
  const auto oldest = blocks_.find(cached_blocks_.front());
  if (oldest != blocks_.end() && !oldest->second.content.empty()) blocks_.erase(oldest);
  cached_blocks_.pop_front();
}

Callback<Status> PartialWriter::JoinCallbacks(std::vector<Patch> patches) {
  return [patches = std::move(patches)](const Status& status) mutable {
    for (Patch& patch : patches) patch.done(status);
  };
}

}  // namespace walbd
