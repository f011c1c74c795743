#include "writer/ancestor_reader.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "protocol/block_ranges.h"
#include "writer/ancestor_cache.h"
#include "writer/ancestor_source.h"

namespace walbd {

AncestorReader::AncestorReader(StoreClient& client, const VolumeLayout& layout,
                               AncestorAccess access,
                               const SnapshotSource::FailureHandler& on_failure)
    : layout_(layout), cache_(access.cache) {
  const LayoutLookup find_layout = std::move(access.find_layout);
  for (const Ancestor& ancestor : layout.settings.clone.ancestors) {
    sources_.push_back(
        std::make_unique<AncestorSource>(client, layout, ancestor, find_layout, on_failure));
  }
}

AncestorReader::~AncestorReader() = default;

uint64_t AncestorReader::GetBlockCount() const {
  return sources_.empty() ? 0 : sources_.front()->GetBlockCount();
}

Task<Result<bool>> AncestorReader::FillHoles(uint64_t first_block, Buffer output,
                                             std::vector<BlockRange> holes) {
  const auto locate_block = [first_block, output = std::move(output)](uint64_t block) {
    return output.data() + (block - first_block) * kBlockSize;
  };
  return FillHoles(std::move(holes), locate_block, ReadPriority::kForeground);
}

Task<Result<bool>> AncestorReader::FillHoles(std::vector<BlockRange> holes,
                                             BlockLocator locate_block, ReadPriority priority) {
  if (!HasParent()) co_return false;
  const uint64_t parent_id = sources_.front()->GetSnapshotId();
  const auto get_output = [&](uint64_t block) {
    return std::span(locate_block(block), kBlockSize);
  };
  std::vector<BlockRange> uncached;
  for (const uint64_t block : ExpandRanges(ClipRanges(holes, GetBlockCount()))) {
    if (cache_ == nullptr || !cache_->FindBlock(parent_id, block, get_output(block)))
      AppendBlock(uncached, block);
  }
  for (const std::vector<BlockRange>& batch : SplitRanges(uncached, kMaxReadBlocks)) {
    const Status read = co_await ReadSources(batch, locate_block, priority);
    if (!read && !HasParent()) co_return false;
    if (!read) co_return std::unexpected(read.error());
    if (cache_ == nullptr) continue;
    for (const uint64_t block : ExpandRanges(batch))
      cache_->AddBlock(parent_id, block, get_output(block));
  }
  co_return true;
}

Task<Status> AncestorReader::ReadSources(std::vector<BlockRange> holes,
                                         const BlockLocator& locate_block, ReadPriority priority) {
  for (const std::unique_ptr<AncestorSource>& source : sources_) {
    holes = ClipRanges(holes, source->GetBlockCount());
    if (holes.empty()) break;
    const Result<BlockData> data = co_await source->ReadBlocks(holes, priority);
    if (!data) co_return std::unexpected(data.error());
    const uint8_t* input = data->payload.data();
    const uint32_t* checksum = data->checksums.data();
    for (const uint64_t block : ExpandRanges(holes)) {
      if (*checksum++ == kHoleChecksum) continue;
      std::copy_n(input, kBlockSize, locate_block(block));
      input += kBlockSize;
    }
    holes = ListHoles(holes, *data);
  }
  co_return Status();
}

Task<Result<BlockList>> AncestorReader::ListBlocks(uint64_t first_block, uint64_t end_block) {
  BlockList inherited{.end_block = end_block};
  for (const std::unique_ptr<AncestorSource>& source : sources_) {
    if (!HasParent() || first_block >= source->GetBlockCount()) break;
    const Result<BlockList> page = co_await source->ListBlocks(first_block);
    if (!page && HasParent()) co_return page;
    if (page) inherited = UniteBlockLists(inherited, *page);
  }
  if (!HasParent()) inherited.ranges.clear();
  co_return inherited;
}

}  // namespace walbd
