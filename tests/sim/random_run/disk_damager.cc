#include "tests/sim/random_run/disk_damager.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <tuple>

#include "metadata/catalog.h"
#include "metadata/registration.h"
#include "store/journal_format.h"
#include "store/sealed_record.h"
#include "store/sector_stamp.h"

namespace walbd::sim {
namespace {

// Longer than the slowest disk operation, the publish interval and an etcd timeout together.
constexpr Duration kPublicationDelay = 10s;

struct RecoveredStore {
  uint64_t store_id = 0;
  StoreProgress progress;
  bool has_damaged_last_batch = false;
};

// Opens a copy of `image` in a simulation of its own. Returns nullopt if it holds no usable store.
std::optional<RecoveredStore> RecoverStore(const DiskImage& image, uint64_t disk_size) {
  Simulation simulation;
  Disk disk(simulation, disk_size);
  disk.RestoreSnapshot(image);
  Process& process = simulation.CreateProcess("copy");
  const auto shards = simulation.RunTask(
      Store::OpenAllShards(process, disk.Open(process), {.accepts_read_errors = true}));
  if (!shards) return std::nullopt;
  const Store& store = *shards->front();
  RecoveredStore recovered{store.GetIdentity().store_id, store.GetProgress(),
                           store.HasDamagedLastBatch()};
  --recovered.progress.boot_count;
  return recovered;
}

// Returns the size of `block` without its trailing zeros and journal stamps.
uint64_t GetUsedSize(const uint8_t* block) {
  uint64_t size = kBlockSize;
  while (size > 0 && (block[size - 1] == 0 || (size - 1) % kSectorSize >= kSectorDataSize)) --size;
  return size;
}

bool IsGuestData(const uint8_t* block) {
  for (uint64_t offset = 0; offset < kBlockSize; offset += kSectorSize) {
    if (IsBlockStart(block + offset)) return true;
  }
  for (uint64_t cell = 0; cell < kCellsPerBlock; ++cell) {
    const uint8_t* bytes = block + kCellOffsets[cell];
    const uint64_t tag = ReadContentTag(bytes);
    const CellRange cells = {(GetTaggedBlock(tag) * kCellsPerBlock) + cell,
                             (GetTaggedBlock(tag) * kCellsPerBlock) + cell + 1};
    if (tag != 0 && IdentifyContent(cells.begin, {bytes, cells.GetSize()})) return true;
  }
  return false;
}

}  // namespace

std::vector<uint64_t> ListBlockOffsets(const Disk& disk, BlockClass block_class) {
  std::vector<uint64_t> offsets;
  const DiskImage& image = disk.GetImage();
  for (const uint64_t index : image.ListAllocatedBlocks(0, disk.GetSize() / kBlockSize)) {
    const uint8_t* block = image.GetBlock(index);
    if (GetUsedSize(block) > 0 && IsGuestData(block) == (block_class == BlockClass::kGuestData)) {
      offsets.push_back(index * kBlockSize);
    }
  }
  return offsets;
}

std::vector<uint64_t> ListSectorsOfLastBatch(const Disk& disk, uint64_t journal_size) {
  BatchDescriptor last;
  for (uint64_t offset = 0; offset < journal_size; offset += kSectorSize) {
    const uint8_t* block = disk.GetImage().GetBlock((kHeaderRegionSize + offset) / kBlockSize);
    const std::optional<ByteSpan> body =
        UnsealRecord({block + (offset % kBlockSize), kSectorSize}, kStampedBatchMagic);
    BatchDescriptor descriptor;
    if (body && Decode(*body, descriptor) &&
        std::tie(descriptor.header.boot_count, descriptor.header.position) >
            std::tie(last.header.boot_count, last.header.position)) {
      last = descriptor;
    }
  }
  std::vector<uint64_t> offsets;
  for (uint64_t offset = 0; offset < last.size; offset += kSectorSize)
    offsets.push_back(kHeaderRegionSize + ((last.header.position + offset) % journal_size));
  return offsets;
}

void DiskDamager::WipeDisk(NodeHost& node) {
  node.Kill();
  spdlog::info("wiping the disk of {}", node.GetName());
  cluster_.GetSimulation().CountEvent("fault.disk_wiped");
  node.GetDisk().Wipe();
  RecordDamage(node);
  has_damaged_blocks_ = false;
}

void DiskDamager::RollBackDisk(NodeHost& node) {
  const auto found = snapshots_.find(node.GetName());
  if (found == snapshots_.end() ||
      !IsBehindPublishedProgress(found->second.image, node.GetDisk().GetSize())) {
    return;
  }
  node.Kill();
  spdlog::info("rolling back the disk of {}", node.GetName());
  cluster_.GetSimulation().CountEvent("fault.disk_rolled_back");
  node.GetDisk().RestoreSnapshot(found->second.image);
  RecordDamage(node);
  has_damaged_blocks_ = found->second.has_damaged_blocks;
}

void DiskDamager::DamageBlocks(NodeHost& node) {
  Random& random = cluster_.GetSimulation().GetRandom();
  Disk& disk = node.GetDisk();
  const bool is_serving = node.IsServing();
  if (!is_serving) {
    node.Kill();
    disk.CutPower();
  }
  const DiskImage original = disk.TakeSnapshot();
  const std::vector<uint64_t> offsets = ListBlockOffsets(
      disk, random.GenerateBool() ? BlockClass::kGuestData : BlockClass::kMetadata);
  if (offsets.empty()) return;
  for (uint64_t count = random.GenerateLogUniform(1, 1 + (offsets.size() / 4)); count > 0;
       --count) {
    const uint64_t offset = random.ChooseElement(offsets);
    if (random.GenerateBool(0.2)) {
      spdlog::info("making offset {} of {} unreadable", offset, node.GetName());
      disk.MarkUnreadable(offset);
      continue;
    }
    const uint64_t used_size = GetUsedSize(disk.GetImage().GetBlock(offset / kBlockSize));
    const uint64_t byte_offset = offset + random.GenerateBelow(std::max<uint64_t>(used_size, 1));
    spdlog::info("flipping a bit at offset {} of {}", byte_offset, node.GetName());
    disk.FlipBit(byte_offset, random.GenerateBelow(8));
  }
  RecordDamage(node);
  has_damaged_blocks_ = has_ever_damaged_blocks_ = true;
  cluster_.GetSimulation().CountEvent("fault.blocks_damaged");
  // Before format version 4, damage to the newest batch looks like a torn write until it is
  // published.
  if (is_serving) {
    cluster_.GetMetadataServer().SetDown(false);
    node.SetMetadataFaults({});
    node.ClearDiskFaults();
    node.Resume();
    is_waiting_for_publication_ = true;
    cluster_.RunFor(kPublicationDelay);
    is_waiting_for_publication_ = false;
    return;
  }
  const auto expected = RecoverStore(original, disk.GetSize());
  const auto recovered = RecoverStore(disk.GetImage(), disk.GetSize());
  if (recovered && expected && recovered->progress != expected->progress &&
      !recovered->has_damaged_last_batch) {
    const DiskImage damaged = disk.TakeSnapshot();
    if (!IsBehindPublishedProgress(damaged, disk.GetSize())) {
      spdlog::info("undoing the damage to {}", node.GetName());
      disk.RestoreSnapshot(original);
    }
  }
}

void DiskDamager::DamageLastBatch(NodeHost& node) {
  Random& random = cluster_.GetSimulation().GetRandom();
  Disk& disk = node.GetDisk();
  node.Kill();
  disk.CutPower();
  const std::vector<uint64_t> offsets =
      ListSectorsOfLastBatch(disk, node.GetOptions().journal_size);
  if (offsets.empty()) return;
  constexpr std::array kProbabilities = {0.1, 0.5, 1.0};
  const double probability = random.ChooseElement(kProbabilities);
  const std::vector<uint8_t> sector(kSectorSize, random.GenerateBool() ? 0 : random.Generate());
  for (const uint64_t offset : offsets) {
    if (random.GenerateBool(probability)) disk.WriteBytes(offset, sector);
  }
  spdlog::info("erasing sectors of the batch at offset {} of {}", offsets.front(), node.GetName());
  cluster_.GetSimulation().CountEvent("fault.last_batch_damaged");
  RecordDamage(node);
  has_damaged_blocks_ = has_ever_damaged_blocks_ = true;
}

void DiskDamager::TakeSnapshot(NodeHost& node) {
  snapshots_[node.GetName()] = {node.GetDisk().TakeSnapshot(),
                                has_damaged_blocks_ && damaged_node_ == &node};
}

void DiskDamager::RecordConvergence() {
  resyncing_hosts_.clear();
  if (has_damaged_blocks_) return;
  damaged_node_ = nullptr;
  damaged_hosts_.clear();
}

void DiskDamager::RestartNodesBehindBackup() {
  if (ever_damaged_hosts_.empty()) return;
  cluster_.RunFor(2 * kLeaseTimeToLive);
  for (NodeHost& node : cluster_.GetNodes()) {
    if (node.IsRunning() || !ever_damaged_hosts_.contains(node.GetName())) continue;
    const DiskImage image = node.GetDisk().TakeSnapshot();
    const uint64_t disk_size = node.GetDisk().GetSize();
    if (!RecoverStore(image, disk_size) || !IsBehindPublishedProgress(image, disk_size)) continue;
    cluster_.GetSimulation().CountEvent("client.node_behind_backup_restarted");
    RecordDamage(node);
    node.Start();
  }
}

void DiskDamager::RecordDamage(NodeHost& node) {
  ever_damaged_hosts_.insert(node.GetName());
  damaged_node_ = &node;
  ++damage_count_;
  damaged_hosts_.insert(node.GetName());
}

void DiskDamager::CheckEvent(const std::string& host, std::string_view event_name) {
  constexpr auto kDamageEvents = std::to_array<std::string_view>(
      {"node.store_damaged", "replica.diverged", "replica.rollback_detected",
       "store.checksum_sector_damaged", "store.damaged_last_batch", "store.damaged_payload",
       "store.lost_header", "store.old_copy"});
  // A resync passes a block's checksum error on to the target. One that is interrupted leaves
  // blocks that do not match their checksums, until it copies them again.
  if (event_name.starts_with("replica.resync_")) resyncing_hosts_.insert(host);
  if (read_error_hosts_.contains(host) &&
      (event_name == "store.checksum_error" || event_name == "node.store_damaged")) {
    return;
  }
  const bool is_unexplained =
      event_name == "store.checksum_error"
          ? !has_ever_damaged_blocks_ && !resyncing_hosts_.contains(host)
          : std::ranges::find(kDamageEvents, event_name) != kDamageEvents.end() &&
                !damaged_hosts_.contains(host);
  if (!is_unexplained) return;
  cluster_.GetChecker().Fail(
      fmt::format("P1: {} reports {}, and its disk was not damaged", host, event_name));
}

bool DiskDamager::IsBehindPublishedProgress(const DiskImage& image, uint64_t disk_size) {
  const std::optional<RecoveredStore> recovered = RecoverStore(image, disk_size);
  if (!recovered) return true;
  const std::optional<StoreProgress> published = cluster_.GetPublishedProgress(recovered->store_id);
  return published && recovered->progress.IsBehind(*published);
}

}  // namespace walbd::sim
