#include "store/store_header.h"

#include <algorithm>
#include <utility>

#include "store/sealed_record.h"

namespace walbd {
namespace {

using Properties = std::vector<std::vector<uint8_t>>;

constexpr uint64_t kPropertiesMagic = 0x5250'6462'6c61'77ULL;  // "walbdPR"
constexpr std::array<uint64_t, 2> kPropertiesOffsets = {kSuperblockOffsets[1] + kBlockSize,
                                                        kRootOffsets[1] + kBlockSize};
constexpr uint64_t kMaxPropertiesSize = kHeaderRegionSize - kPropertiesOffsets[1];
static_assert(kPropertiesOffsets[0] + kMaxPropertiesSize <= kRootOffsets[1]);
static_assert(GetMaxPropertySize(StoreProperty::kHolder) + kMaxRevocationsAndWitnessSize +
                  GetMaxPropertySize(StoreProperty::kScrubPosition) +
                  GetMaxPropertySize(StoreProperty::kJournalDamage) +
                  GetMaxPropertySize(StoreProperty::kStampedPosition) + kBlockSize <=
              kMaxPropertiesSize);

// Returns nothing if the copy is torn, damaged, or left from an earlier format.
Task<Result<std::optional<Properties>>> ReadCopy(Device& device, uint64_t offset,
                                                 uint64_t expected_salt) {
  const Result<Buffer> block = co_await ReadDevice(device, offset, kBlockSize);
  if (!block) co_return std::unexpected(block.error());
  const std::optional<Envelope> envelope =
      PeekEnvelope(block->span(), kPropertiesMagic, kMaxPropertiesSize);
  if (!envelope) co_return std::nullopt;
  const Result<Buffer> record = co_await ReadDevice(device, offset, envelope->GetPaddedSize());
  if (!record) co_return std::unexpected(record.error());
  const std::optional<ByteSpan> body = UnsealRecord(record->span(), kPropertiesMagic);
  uint64_t salt = 0;
  Properties properties;
  if (!body || !Decode(*body, salt, properties) || salt != expected_salt) co_return std::nullopt;
  co_return properties;
}

// The first copy is written first, so it is never the older one.
Task<Result<Properties>> ReadProperties(Device& device, Superblock superblock) {
  if (superblock.format_version < kExtensibleFormatVersion) co_return Properties();
  Error error{ErrorCode::kCorruption, "both copies of the store's properties are damaged"};
  // Each copy is read twice, because the store retries every failed read once.
  for (size_t attempt = 0; attempt < 2 * kPropertiesOffsets.size(); ++attempt) {
    const uint64_t offset = kPropertiesOffsets[attempt / 2];
    Result<std::optional<Properties>> copy = co_await ReadCopy(device, offset, superblock.salt);
    if (!copy) error = copy.error();
    if (std::optional<Properties> properties = copy.value_or(std::nullopt))
      co_return std::move(*properties);
  }
  co_return std::unexpected(std::move(error));
}

ByteSpan FindProperty(const Properties& properties, StoreProperty key) {
  const size_t index = std::to_underlying(key);
  return index < properties.size() ? ByteSpan(properties[index]) : ByteSpan();
}

}  // namespace

Task<Result<std::vector<uint8_t>>> ReadStoreProperty(Device& device, StoreProperty key) {
  const Result<Superblock> superblock = co_await ReadSuperblock(device);
  if (!superblock) co_return std::unexpected(superblock.error());
  const Result<Properties> properties = co_await ReadProperties(device, *superblock);
  if (!properties) co_return std::unexpected(properties.error());
  const ByteSpan value = FindProperty(*properties, key);
  co_return std::vector<uint8_t>(value.begin(), value.end());
}

Task<Status> StoreHeader::Load() {
  Result<Properties> properties = co_await ReadProperties(device_.GetRawDevice(), superblock_);
  if (!properties) co_return std::unexpected(std::move(properties.error()));
  properties_ = std::move(*properties);
  co_return Status();
}

Task<> StoreHeader::Repair(uint32_t version) {
  WALBD_CHECK(version <= kFormatVersion);
  // A copy that is damaged must be rewritten before the intact one changes.
  co_await device_.UpdateCopies(kSuperblockOffsets, SealSuperblock(superblock_));
  Superblock raised = superblock_;
  raised.format_version = std::max(version, superblock_.format_version);
  if (raised.format_version < kExtensibleFormatVersion) co_return;
  co_await device_.UpdateCopies(kPropertiesOffsets,
                                SealRecord(kPropertiesMagic, superblock_.salt, properties_));
  if (raised.format_version == superblock_.format_version) co_return;
  co_await device_.UpdateCopies(kSuperblockOffsets, SealSuperblock(raised));
  superblock_ = raised;
  raised_.NotifyAll();
}

void StoreHeader::RaiseFormatVersion(uint32_t version) {
  if (version > std::max(requested_version_, GetFormatVersion())) StartRepair(version);
}

void StoreHeader::StartRepair(uint32_t version) {
  requested_version_ = version;
  ScheduleWrite([] {});
}

Task<> StoreHeader::WaitForFormatVersion(uint32_t version) {
  while (GetFormatVersion() < version) co_await raised_.Wait();
}

ByteSpan StoreHeader::GetProperty(StoreProperty key) const {
  return FindProperty(properties_, key);
}

void StoreHeader::SetProperty(StoreProperty key, ByteSpan value, Callback<> done) {
  WALBD_CHECK(GetFormatVersion() >= kExtensibleFormatVersion);
  WALBD_CHECK(value.size() <= GetMaxPropertySize(key));
  std::vector<uint8_t> bytes(value.begin(), value.end());
  const size_t index = std::to_underlying(key);
  properties_.resize(std::max(properties_.size(), index + 1));
  properties_[index] = std::move(bytes);
  ScheduleWrite(std::move(done));
}

Task<> StoreHeader::WaitUntilDurableOrOutOfSpace() {
  while (tasks_.GetTaskCount() > 0 && !device_.IsWaitingForSpace(kHeaderRegionSize))
    co_await raised_.Wait(kNoSpacePollInterval);
}

void StoreHeader::ScheduleWrite(Callback<> done) {
  pending_callbacks_.push_back(std::move(done));
  if (tasks_.GetTaskCount() == 0) tasks_.Spawn(RunWrites());
}

Task<> StoreHeader::RunWrites() {
  while (!pending_callbacks_.empty()) {
    std::vector<Callback<>> callbacks = std::exchange(pending_callbacks_, {});
    co_await Repair(requested_version_);
    for (Callback<>& callback : callbacks) callback();
  }
  raised_.NotifyAll();
}

}  // namespace walbd
