#include "gateway/vhost_user/inflight_region.h"

#include <algorithm>
#include <array>
#include <span>

namespace walbd::vhost_user {
namespace {

uint64_t GetLargeTablesSize(const InflightDescription& description) {
  return description.queue_count * InflightTable::GetSize(kMaxQueueSize);
}

// Returns the size of the specification's part of the region.
Result<uint64_t> ValidateDescription(const InflightDescription& description) {
  if (description.queue_count == 0 || description.queue_count > kMaxQueueCount ||
      description.queue_size > kMaxQueueSize) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} queues of size {} are not 1 to {} queues of size at most {}",
                     description.queue_count, description.queue_size, kMaxQueueCount,
                     kMaxQueueSize);
  }
  return description.queue_count * InflightTable::GetSize(description.queue_size);
}

}  // namespace

Result<FileDescriptor> InflightRegion::CreateFile(InflightDescription& description) {
  const Result<uint64_t> size = ValidateDescription(description);
  if (!size) return std::unexpected(size.error());
  description.size = *size + GetLargeTablesSize(description);
  description.file_offset = 0;
  return CreateMemoryFile("walbd-inflight", description.size);
}

Result<InflightRegion> InflightRegion::Map(GuestMemory& memory, const FileDescriptor& file,
                                           const InflightDescription& description) {
  const Result<uint64_t> size = ValidateDescription(description);
  if (!size) return std::unexpected(size.error());
  if (description.size < *size || description.file_offset % alignof(uint64_t) != 0) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the in-flight region has {} bytes at offset {}, expected {} aligned bytes",
                     description.size, description.file_offset, *size);
  }
  auto mapping =
      memory.MapFile(file, description.file_offset,
                     std::min(description.size, *size + GetLargeTablesSize(description)));
  if (!mapping) return std::unexpected(std::move(mapping.error()));
  return InflightRegion(description, std::move(*mapping));
}

Result<InflightTable> InflightRegion::GetTable(size_t queue_index, uint16_t queue_size) const {
  if (const std::optional<InflightTable> table = FindTable(queue_index, queue_size)) return *table;
  return MakeError(ErrorCode::kInvalidArgument,
                   "queue {0} of size {1} exceeds the in-flight region of {2} queues of size {3}; "
                   "restart the VM with queue-size={1} (queue_size in libvirt)",
                   queue_index, queue_size, description_.queue_count, description_.queue_size);
}

bool InflightRegion::HasInflightMark(size_t queue_index) const {
  const std::array<uint16_t, 2> queue_sizes = {description_.queue_size, kMaxQueueSize};
  return std::ranges::any_of(queue_sizes, [&](uint16_t queue_size) {
    const std::optional<InflightTable> table = FindTable(queue_index, queue_size);
    return table && table->HasInflightMark();
  });
}

std::optional<InflightTable> InflightRegion::FindTable(size_t queue_index,
                                                       uint16_t queue_size) const {
  const size_t described_size = InflightTable::GetSize(description_.queue_size);
  const size_t table_offset = queue_size <= description_.queue_size
                                  ? queue_index * described_size
                                  : (GetQueueCount() * described_size) +
                                        (queue_index * InflightTable::GetSize(kMaxQueueSize));
  const size_t table_size = InflightTable::GetSize(queue_size);
  const std::span<uint8_t> bytes = mapping_->GetBytes();
  if (queue_index >= GetQueueCount() || table_offset + table_size > bytes.size())
    return std::nullopt;
  return InflightTable(bytes.subspan(table_offset, table_size), queue_size);
}

}  // namespace walbd::vhost_user
