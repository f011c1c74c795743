// A power cut at any write of the conversion to the newest format version loses nothing of a store
// that an earlier release wrote. tests/cluster/test_compatibility.py checks the content itself.

#include <gtest/gtest.h>

#include <map>

#include "base/checksum.h"
#include "tests/unit/store/fixture_image.h"
#include "tests/unit/store/store_harness.h"

namespace walbd {
namespace {

struct ReplicaContent {
  bool is_suspect = false;
  uint64_t commit_seq = 0;
  LogPosition last_position;
  std::vector<uint8_t> metadata;
  std::vector<uint32_t> block_checksums;  // Computed from the bytes that a read returns.
  size_t damaged_block_count = 0;

  bool operator==(const ReplicaContent&) const = default;
};

struct FixtureStore {
  const char* path = nullptr;
  uint64_t device_size = 256 * kMiB;
  uint32_t shard_count = 1;  // After the conversion.
};

void PrintTo(const FixtureStore& store, std::ostream* output) { *output << store.path; }

class StoreConversionTest : public testing::TestWithParam<FixtureStore> {
 protected:
  std::map<uint64_t, ReplicaContent> ReadContent() {
    std::map<uint64_t, ReplicaContent> contents;
    for (ReplicaLog* log : harness_.GetReplicas()) {
      ReplicaContent& content = contents[log->GetReplicaId()];
      content = {log->IsSuspect(),
                 log->GetCommitSeq(),
                 log->GetLastPosition(),
                 {log->GetMetadata().begin(), log->GetMetadata().end()}};
      for (uint64_t block = 0; block < log->GetBlockCount(); ++block) {
        const BlockRange range{block, 1};
        std::optional<BlockData> data;
        log->Read({&range, 1}, [&](BlockData result) { data = std::move(result); });
        harness_.WaitUntil([&] { return data.has_value(); });
        content.block_checksums.push_back(ComputeCrc32c(data.value().payload.span()));
        content.damaged_block_count += data.value().damaged_indexes.size();
      }
    }
    return contents;
  }

  // Opens the store, flushes its journal and closes it. Returns false if that needs more than
  // `max_write_count` writes, syncs and discards: the power is then cut as the next one starts.
  bool ConvertUntilPowerCut(uint64_t max_write_count) {
    write_count_ = 0;
    bool is_done = false;
    TaskGroup conversion;
    conversion.Spawn(Convert(is_done));
    harness_.WaitUntil([&] { return is_done || write_count_ > max_write_count; });
    harness_.process->Kill(sim::KillMode::kPowerCut);
    conversion.CancelAll();
    harness_.Kill();
    return is_done;
  }

  StoreHarness harness_{{.device_size = GetParam().device_size}};
  uint64_t write_count_ = 0;

 private:
  Task<> Convert(bool& is_done) {
    Task<Result<std::unique_ptr<Store>>> opening = harness_.StartOpen();
    Result<std::unique_ptr<Store>> store = co_await std::move(opening);
    harness_.store = std::move(store.value());
    const Status closed = co_await harness_.store->Close();
    EXPECT_TRUE(closed);
    is_done = true;
  }
};

TEST_P(StoreConversionTest, PowerCutAtAnyWriteLosesNothing) {
  harness_.Kill();
  ASSERT_NO_FATAL_FAILURE(LoadFixtureImage(harness_.disk, GetParam().path));
  const sim::DiskImage original_image = harness_.disk.TakeSnapshot();
  harness_.disk.GetOptions().get_extra_delay = [this](sim::DiskOperation operation, auto...) {
    if (operation != sim::DiskOperation::kRead) ++write_count_;
    return Duration::zero();
  };
  harness_.Restart();
  const std::map<uint64_t, ReplicaContent> expected_content = ReadContent();
  ASSERT_GE(expected_content.size(), 2);

  harness_.store_options.max_shard_count = kMaxShardCount;
  uint64_t max_write_count = 0;
  for (bool is_done = false; !is_done; ++max_write_count) {
    harness_.Kill();
    harness_.disk.RestoreSnapshot(original_image);
    is_done = ConvertUntilPowerCut(max_write_count);
    harness_.Restart();
    EXPECT_EQ(harness_.store->GetFormatVersion(), kFormatVersion);
    EXPECT_EQ(harness_.GetShardCount(), GetParam().shard_count);
    ASSERT_TRUE(ReadContent() == expected_content) << "cut at write " << max_write_count;
  }
  EXPECT_GT(max_write_count, 4);  // Both superblocks, the boot record and the close.
}

INSTANTIATE_TEST_SUITE_P(Fixtures, StoreConversionTest,
                         testing::Values(FixtureStore{"v1/store.img"},
                                         FixtureStore{"v1/node0/store0.img"},
                                         FixtureStore{"v2/node0/store0.img"},
                                         FixtureStore{"v3/node0/store0.img"},
                                         FixtureStore{"v3-crashed/node0/store0.img"},
                                         FixtureStore{"v3-stopped/node0/store0.img"},
                                         FixtureStore{"v3-splittable/store0.img", kGiB, 2}));

}  // namespace
}  // namespace walbd
