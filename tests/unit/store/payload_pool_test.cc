#include "store/payload_pool.h"

#include <gtest/gtest.h>

#include <vector>

#include "protocol/log_entry.h"

namespace walbd {
namespace {

TEST(PayloadPoolTest, S11SpilledPayloadsDoNotStopTheReuseOfLaterChunks) {
  constexpr size_t kEntrySize = kMaxEntryBlocks * kBlockSize;
  PayloadPool pool;
  std::vector<Buffer> spilled_payloads(kMaxUnstableBlocks / kMaxEntryBlocks);
  for (Buffer& payload : spilled_payloads) payload = pool.Allocate(kEntrySize);
  const uint8_t* flushed_address = pool.Allocate(kEntrySize).data();
  int reuse_count = 0;
  for (int index = 0; index < 20; ++index) {
    if (pool.Allocate(kEntrySize).data() == flushed_address) ++reuse_count;
    pool.Collect();
  }
  EXPECT_GT(reuse_count, 0);
}

}  // namespace
}  // namespace walbd
