#include "store/extent_relocator.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/checksum.h"
#include "base/codec.h"
#include "store/block_set.h"
#include "store/snapshot_io.h"

namespace walbd {
namespace {

// The checksum updates of one checkpoint take at most this fraction of the checkpoint log.
constexpr uint64_t kMinCheckpointsPerLog = 32;

}  // namespace

Task<> ExtentRelocator::Relocate(SnapshotEditor& editor, ReplicaRecord& replica, DeltaPointer delta,
                                 Roaring unreadable_blocks, Roaring preserved_blocks) {
  for (uint64_t seq = replica.flushed_seq + 1; seq <= editor.GetState().preserved_seq; ++seq)
    AddRange(preserved_blocks, replica.GetEntry(seq).entry.blocks);
  const uint64_t max_relocation_count = core_.superblock.checkpoint_log_size /
                                        kMinCheckpointsPerLog / GetEncodedSize(ChecksumUpdate()) /
                                        (kExtentBlocks + 1);
  while (!unreadable_blocks.isEmpty() && relocation_count_ < max_relocation_count &&
         (!replica.is_deleted || replica.is_departing)) {
    Roaring blocks;
    AddRange(blocks, {RoundDown(unreadable_blocks.minimum(), kExtentBlocks), kExtentBlocks});
    blocks &= unreadable_blocks;
    unreadable_blocks -= blocks;
    ++relocation_count_;
    co_await RelocateExtent(editor, replica, delta, std::move(blocks), preserved_blocks);
  }
}

// The dirty map hides the unreadable blocks of the copy until they are flushed, also after a crash.
Task<> ExtentRelocator::RelocateExtent(SnapshotEditor& editor, ReplicaRecord& replica,
                                       DeltaPointer delta, Roaring unreadable_blocks,
                                       Roaring replaced_blocks) {
  const uint32_t logical_index = unreadable_blocks.minimum() / kExtentBlocks;
  MappedExtent* mapped = replica.extents.Find(logical_index);
  if (mapped == nullptr || core_.region.GetChecksums().Find(mapped->extent) == nullptr) co_return;
  std::vector<PreservedBlock> blocks;
  std::vector<PreservedBlock> adopted_blocks;
  const uint64_t first_block = uint64_t{logical_index} * kExtentBlocks;
  for (uint64_t block = first_block; block < first_block + kExtentBlocks; ++block) {
    blocks.push_back(LocateRegionBlock(core_, replica, block));
    if (unreadable_blocks.contains(block)) adopted_blocks.push_back(blocks.back());
  }
  const Buffer content = Buffer::AllocateZeroed(kExtentSize);
  const Roaring uncopied_blocks = co_await ReadPreservedBlocks(core_, blocks, content);
  if (!uncopied_blocks.isSubset(replaced_blocks)) co_return;
  const std::optional<uint32_t> extent =
      editor.ExchangeExtent(delta, mapped->extent, adopted_blocks);
  if (!extent) co_return;
  co_await core_.device.WriteAndWait(core_.superblock.GetExtentOffset(*extent), content,
                                     Device::Durability::kAfterSync);
  AddChecksumUpdate({*extent, 0, kExtentBlocks, kHoleChecksum});
  for (const PreservedBlock& block : blocks) {
    if (block.HasData())
      AddChecksumUpdate({*extent, static_cast<uint16_t>(block.slot), 1, block.checksum});
  }
  unmapped_extents_.add(std::exchange(mapped->extent, *extent));
  replica.base.changes.mappings.push_back({logical_index, *extent});
  core_.loop.CountEvent("store.snapshot_extent_relocated");
  spdlog::warn("replica {:016x} leaves {} unreadable blocks in place for its snapshots", replica.id,
               adopted_blocks.size());
}

void ExtentRelocator::AddChecksumUpdate(const ChecksumUpdate& update) {
  core_.region.GetChecksums().Apply(update);
  checksum_updates_.push_back(update);
}

}  // namespace walbd
