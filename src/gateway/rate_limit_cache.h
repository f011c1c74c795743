#pragma once

#include <cstdint>
#include <map>
#include <mutex>

#include "gateway/token_bucket.h"

namespace walbd {

struct RateLimitBuckets {
  TokenBucket requests;
  TokenBucket bytes;
};

// Keeps each volume's token buckets between its sessions, until they have refilled. Thread-safe,
// because the next session may run on another thread.
class RateLimitCache {
 public:
  void SaveBuckets(uint64_t volume_id, const RateLimitBuckets& buckets, TimePoint now);
  // Returns unlimited buckets if none are saved for `volume_id`.
  RateLimitBuckets LoadBuckets(uint64_t volume_id);

 private:
  std::mutex mutex_;
  std::map<uint64_t, RateLimitBuckets> buckets_;  // By volume id.
};

}  // namespace walbd
