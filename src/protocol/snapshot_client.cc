#include "protocol/snapshot_client.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "protocol/validation.h"

namespace walbd {
namespace {

constexpr Duration kSnapshotTransferTimeout = 3s;

// Returns `data` with the intact blocks of `other`, which describes the same blocks.
BlockData MergeIntactBlocks(const BlockData& data, const BlockData& other) {
  BlockData merged{.payload = Buffer::Allocate(data.checksums.size() * kBlockSize)};
  const uint8_t* bytes = data.payload.data();
  const uint8_t* other_bytes = other.payload.data();
  size_t size = 0;
  for (uint32_t index = 0; index < data.checksums.size(); ++index) {
    const bool is_damaged = std::ranges::binary_search(data.damaged_indexes, index);
    if (is_damaged && std::ranges::binary_search(other.damaged_indexes, index))
      merged.damaged_indexes.push_back(index);
    merged.checksums.push_back((is_damaged ? other : data).checksums[index]);
    if (merged.checksums.back() != kHoleChecksum) {
      std::copy_n(is_damaged ? other_bytes : bytes, kBlockSize, merged.payload.data() + size);
      size += kBlockSize;
    }
    if (data.checksums[index] != kHoleChecksum) bytes += kBlockSize;
    if (other.checksums[index] != kHoleChecksum) other_bytes += kBlockSize;
  }
  merged.payload = merged.payload.Slice(0, size);
  return merged;
}

}  // namespace

Task<Result<BlockData>> ReadSnapshotFromMembers(StoreClient& client, std::vector<Member>& members,
                                                uint64_t snapshot_id,
                                                std::vector<BlockRange> ranges,
                                                ReadPriority priority) {
  Result<BlockData> data = MakeError(ErrorCode::kUnavailable, "the volume has no other member");
  const std::vector<Member> sources = members;
  for (const Member& source : sources) {
    ReadSnapshotRequest request{
        {.replica_id = source.replica_id, .ranges = ranges, .priority = priority}, snapshot_id};
    Result<ReadBlocksReply> reply =
        co_await client.Call(source.store, std::move(request), kSnapshotTransferTimeout,
                             StoreClient::TimeoutStart::kLastTransfer);
    if (reply && IsValidBlockData(reply->data, CountBlocks(ranges))) {
      data = data ? MergeIntactBlocks(*data, reply->data) : std::move(reply->data);
      if (data->damaged_indexes.empty()) break;
      continue;
    }
    if (!data) data.error().message = reply ? "malformed blocks" : reply.error().message;
    std::ranges::stable_partition(members, [&source](const Member& member) {
      return member.replica_id != source.replica_id;
    });
  }
  co_return data;
}

}  // namespace walbd
