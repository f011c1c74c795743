#include "gateway/rate_limit_cache.h"

namespace walbd {

void RateLimitCache::SaveBuckets(uint64_t volume_id, const RateLimitBuckets& buckets,
                                 TimePoint now) {
  const std::scoped_lock lock(mutex_);
  buckets_[volume_id] = buckets;
  std::erase_if(buckets_, [now](const auto& entry) {
    return entry.second.requests.IsFull(now) && entry.second.bytes.IsFull(now);
  });
}

RateLimitBuckets RateLimitCache::LoadBuckets(uint64_t volume_id) {
  const std::scoped_lock lock(mutex_);
  const auto entry = buckets_.find(volume_id);
  return entry != buckets_.end() ? entry->second : RateLimitBuckets();
}

}  // namespace walbd
