#include "replica/progress_receipts.h"

#include <gtest/gtest.h>

#include "replica/background_budget.h"
#include "tests/sim/runtime/disk.h"
#include "tests/sim/runtime/simulation.h"

namespace walbd {
namespace {

TEST(ProgressReceiptsTest, ReceiptProvesThatOneShardIsBehindAlthoughTheSumIsAhead) {
  sim::Simulation simulation;
  sim::Disk disk(simulation, 256 * kMiB);
  sim::Process& process = simulation.CreateProcess("node");
  std::unique_ptr<Device> device = disk.Open(process);
  const FormatOptions format{.journal_size = 2 * kMinJournalSize, .min_shard_capacity = 2};
  ASSERT_TRUE(simulation.RunTask(FormatStore(process, *device, format)));
  const StoreOptions options{.min_format_version = kFormatVersion,
                             .max_shard_count = 2,
                             .min_shard_journal_size = kMinJournalSize};
  const std::vector<std::unique_ptr<Store>> shards =
      simulation.RunTask(Store::OpenAllShards(process, std::move(device), options)).value();
  const auto budget = std::make_shared<BackgroundBudget>();
  StoreContext first_run(process, *shards[1], {}, {.id = 1, .budget = budget});
  const ProgressReceipt receipt = ProgressReceipts(first_run).CreateReceipt();

  StoreProgress restart = receipt.progress;
  ++restart.boot_count;
  restart.shard_positions.at(0) += kMiB;
  restart.durable_position += kMiB;
  const auto proves_rollback = [&](const ProgressReceipt& presented) {
    StoreContext run(process, *shards[0], {},
                     {.id = 2, .initial_progress = restart, .budget = budget});
    return ProgressReceipts(run).ProvesRollback(presented);
  };
  EXPECT_FALSE(proves_rollback(receipt));
  ProgressReceipt forged = receipt;
  forged.progress.shard_positions.at(1) += kBlockSize;
  EXPECT_FALSE(proves_rollback(forged));
  restart.shard_positions.at(1) -= kBlockSize;
  restart.durable_position -= kBlockSize;
  EXPECT_TRUE(proves_rollback(receipt));
}

}  // namespace
}  // namespace walbd
