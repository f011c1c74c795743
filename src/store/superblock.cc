#include "store/superblock.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/zero_check.h"
#include "protocol/required_features.h"
#include "store/checkpoint_log.h"
#include "store/device_io.h"
#include "store/foreign_signatures.h"
#include "store/journal_format.h"
#include "store/sealed_record.h"
#include "store/sector_stamp.h"
#include "store/shard_layout.h"

namespace walbd {
namespace {

constexpr uint64_t kMaxJournalSize = 64 * kGiB;
constexpr uint64_t kMinCheckpointLogSize = 4 * kMiB;
constexpr uint64_t kMaxCheckpointLogSize = 2 * kGiB;
constexpr uint32_t kMaxExtentCount = uint32_t{1} << 28;
constexpr uint32_t kMinExtentCount = 8;

bool IsLegalSize(uint64_t size, uint64_t min_size, uint64_t max_size) {
  return size % kBlockSize == 0 && size >= min_size && size <= max_size;
}

Status ValidateGeometry(const Superblock& superblock, uint64_t device_size) {
  if (!IsLegalSize(superblock.journal_size, kMinJournalSize, kMaxJournalSize) ||
      !IsLegalSize(superblock.checkpoint_log_size, kMinCheckpointLogSize, kMaxCheckpointLogSize) ||
      superblock.extent_count > kMaxExtentCount || !HasValidShardLayout(superblock)) {
    return MakeError(ErrorCode::kCorruption, "the superblock has an illegal geometry");
  }
  const uint64_t size = superblock.GetExtentOffset(superblock.extent_count);
  if (size <= device_size) return {};
  return MakeError(ErrorCode::kCorruption, "the device has {} bytes, but was formatted with {}",
                   device_size, size);
}

Result<Superblock> PlanGeometry(uint64_t device_size, const FormatOptions& options) {
  const uint64_t journal_size = options.journal_size;
  if (!IsLegalSize(journal_size, kMinJournalSize, kMaxJournalSize)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "journal size {} is not a multiple of 4 KiB between 4 MiB and 64 GiB",
                     journal_size);
  }
  const uint64_t min_log_size =
      std::max(kMinCheckpointLogSize,
               std::min(options.min_shard_capacity, kMaxShardCount) * kMinShardLogSize);
  Superblock superblock{.journal_size = journal_size,
                        .checkpoint_log_size =
                            std::clamp(RoundUp(std::max(device_size / 128, journal_size / 8), kMiB),
                                       min_log_size, kMaxCheckpointLogSize)};
  // The last group may be partial, and still has a whole delta page.
  const uint64_t fixed_size = superblock.GetChecksumPageOffset(0) + kBlockSize + kTrailerSize;
  constexpr uint64_t kSizePerExtent = kExtentSize + kBlockSize + kBlockSize / kGroupExtents;
  const uint64_t min_size = fixed_size + kMinExtentCount * kSizePerExtent;
  if (device_size < min_size) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the device has {} bytes; a journal of {} bytes needs at least {}",
                     device_size, journal_size, min_size);
  }
  superblock.extent_count =
      std::min<uint64_t>((device_size - fixed_size) / kSizePerExtent, kMaxExtentCount);
  return superblock;
}

// Writing every block once means that no later journal write has to allocate space.
Task<Status> WriteBlankJournal(Device& device, Superblock superblock) {
  const RingRegion journal = superblock.GetJournal();
  const SectorStamps stamps(superblock);
  for (uint64_t position = 0; position < journal.size; position += kMinJournalSize) {
    Buffer data =
        stamps.MakeBlankSectors(position, std::min(kMinJournalSize, journal.size - position));
    Status status = co_await WriteDevice(device, journal.offset + position, std::move(data),
                                         Device::Durability::kAfterSync);
    if (!status) co_return status;
  }
  co_return co_await SyncDevice(device);
}

// Returns the error for a device that has no superblock: kNotFound if it is blank.
Task<Error> ClassifyDeviceWithoutSuperblock(Device& device) {
  // Partition tables, file systems and RAID members have signatures at one of the ends.
  for (uint64_t offset = 0; offset < device.GetSize();
       offset = std::max(offset + kHeaderRegionSize, device.GetSize() - kHeaderRegionSize)) {
    const Result<Buffer> region =
        co_await ReadDevice(device, offset, std::min(kHeaderRegionSize, device.GetSize() - offset));
    if (!region) co_return region.error();
    if (!IsAllZero(region->span())) {
      co_return Error{ErrorCode::kCorruption, "the device holds foreign data, not a walbd store"};
    }
  }
  if (device.GetSize() >= kHeaderRegionSize + kMinJournalSize) {
    const Result<Buffer> journal = co_await ReadDevice(device, kHeaderRegionSize, kMinJournalSize);
    if (!journal) co_return journal.error();
    for (uint64_t offset = 0; offset < journal->size(); offset += kMinSectorSize) {
      const ByteSpan bytes = journal->span().subspan(offset);
      if (PeekEnvelope(bytes, kBatchMagic, kMinJournalSize) ||
          PeekEnvelope(bytes, kStampedBatchMagic, kMinJournalSize)) {
        co_return Error{ErrorCode::kCorruption,
                        "the device has the journal of a store, but no superblock"};
      }
    }
  }
  co_return Error{ErrorCode::kNotFound, "the device is blank"};
}

}  // namespace

Buffer SealSuperblock(const Superblock& superblock) {
  WALBD_CHECK(!superblock.shard);
  Buffer record = SealRecord(kSuperblockMagic, superblock);
  SealInPlace(record, kSuperblockMagic, GetEncodedSize(superblock), superblock.format_version);
  return record;
}

Task<Status> WriteSuperblock(Device& device, Superblock superblock) {
  const Buffer record = SealSuperblock(superblock);
  for (const uint64_t offset : kSuperblockOffsets) {
    Status status = co_await WriteDevice(device, offset, record, Device::Durability::kOnCompletion);
    if (!status) co_return status;
  }
  co_return Status();
}

Task<Result<Superblock>> ReadSuperblock(Device& device) {
  if (device.GetSize() < kHeaderRegionSize) {
    co_return MakeError(ErrorCode::kInvalidArgument, "the device has only {} bytes",
                        device.GetSize());
  }
  bool is_format_interrupted = false;
  std::optional<uint32_t> found_version;
  std::optional<Error> read_error;
  for (const uint64_t offset : kSuperblockOffsets) {
    const Result<Buffer> block = co_await ReadDevice(device, offset, kBlockSize);
    if (!block) {
      read_error = block.error();
      continue;
    }
    const auto envelope = PeekEnvelope(block->span(), kSuperblockMagic, kBlockSize);
    if (!envelope) continue;
    found_version = std::max(found_version.value_or(0), envelope->version);
    const std::optional<ByteSpan> body =
        UnsealRecord(block->span(), kSuperblockMagic, envelope->version);
    // The version is raised in the order of the copies, so the next one may be outdated.
    if (body && envelope->version > kFormatVersion) break;
    Superblock superblock{.format_version = envelope->version};
    if (!body || envelope->version < kFirstFormatVersion || !Decode(*body, superblock)) continue;
    is_format_interrupted = !superblock.is_formatted;
    if (is_format_interrupted) continue;
    const Status supported = CheckFeaturesAreSupported("the store", superblock.required_features);
    if (!supported) co_return std::unexpected(supported.error());
    if (Status valid = ValidateGeometry(superblock, device.GetSize()); !valid) {
      co_return std::unexpected(std::move(valid.error()));
    }
    const bool is_reused = co_await HasLaterForeignSignature(device, superblock.format_version);
    if (is_reused) {
      co_return MakeError(ErrorCode::kCorruption,
                          "the device holds foreign data that has replaced a walbd store");
    }
    co_return superblock;
  }
  if (is_format_interrupted) co_return MakeError(ErrorCode::kNotFound, "a format was interrupted");
  if (found_version && *found_version > kFormatVersion) {
    co_return MakeError(ErrorCode::kUnsupported,
                        "the store has the newer disk format version {}; this program supports {}",
                        *found_version, kFormatVersion);
  }
  if (found_version)
    co_return MakeError(ErrorCode::kCorruption, "every superblock copy is damaged");
  if (read_error) co_return std::unexpected(*read_error);
  co_return std::unexpected(co_await ClassifyDeviceWithoutSuperblock(device));
}

Task<Result<StoreIdentity>> ReadStoreIdentity(Device& device) {
  const Result<Superblock> superblock = co_await ReadSuperblock(device);
  if (!superblock) co_return std::unexpected(superblock.error());
  co_return StoreIdentity{.cluster_id = superblock->cluster_id, .store_id = superblock->store_id};
}

Task<Result<StoreIdentity>> FormatStore(EventLoop& loop, Device& device, FormatOptions options) {
  Result<Superblock> superblock = PlanGeometry(device.GetSize(), options);
  if (!superblock) co_return std::unexpected(superblock.error());
  const Result<Superblock> existing = co_await ReadSuperblock(device);
  if (!options.force) {
    if (existing)
      co_return MakeError(ErrorCode::kAlreadyExists, "the device already holds a store");
    if (existing.error().code != ErrorCode::kNotFound) co_return std::unexpected(existing.error());
  }
  superblock->cluster_id = options.cluster_id;
  superblock->store_id = loop.GenerateRandom() | 1;
  superblock->salt = loop.GenerateRandom();
  // An existing store is invalidated before the erasure, so a crash leaves no half-erased store.
  // Foreign signatures are erased before a superblock is written beside them.
  Status status;
  if (existing || existing.error().code == ErrorCode::kUnsupported) {
    status = co_await WriteSuperblock(device, *superblock);
  }
  if (status) status = co_await EraseSignaturesBeforeFormat(device);
  if (status) status = co_await WriteSuperblock(device, *superblock);
  if (status) status = co_await WriteBlankJournal(device, *superblock);
  if (status) status = co_await FormatCheckpointLog(device, *superblock);
  superblock->is_formatted = true;
  if (status) status = co_await WriteSuperblock(device, *superblock);
  if (!status) co_return std::unexpected(std::move(status.error()));
  co_return StoreIdentity{.cluster_id = superblock->cluster_id, .store_id = superblock->store_id};
}

}  // namespace walbd
