#include "replica/replica_metadata.h"

#include "base/codec.h"
#include "store/store.h"

namespace walbd {

void ResyncRecord::RecordCopiedRange(uint64_t last_seq) {
  constexpr size_t kMaxCopiedRangeCount = 32;
  if (cursor_block == 0) return;
  std::erase_if(copied_ranges,
                [this](const CopiedRange& range) { return range.end_block <= cursor_block; });
  // The blocks of a dropped range fall to the next one, whose seq is lower.
  if (copied_ranges.size() >= kMaxCopiedRangeCount) copied_ranges.erase(copied_ranges.begin());
  copied_ranges.insert(copied_ranges.begin(), {.end_block = cursor_block, .seq = last_seq});
}

CopiedRange ResyncRecord::FindCopiedRange(uint64_t block) const {
  for (const CopiedRange& range : copied_ranges) {
    if (block < range.end_block) return range;
  }
  return {.end_block = UINT64_MAX, .seq = GetProvenSeq()};
}

Task<> MarkReplicasUnverified(Store& store) {
  ReplicaLog* last_log = nullptr;
  for (ReplicaLog* log : store.GetReplicas()) {
    ReplicaMetadata metadata;
    if (!Decode(log->GetMetadata(), metadata)) continue;  // The server refuses to start.
    metadata.is_unverified = true;
    log->SetMetadata(Encode(metadata));
    last_log = log;
  }
  if (last_log == nullptr) co_return;
  Future<> durable;
  last_log->WhenDurable(durable.MakeCallback());
  co_await durable;
}

}  // namespace walbd
