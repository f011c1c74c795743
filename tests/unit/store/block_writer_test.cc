#include "store/block_writer.h"

#include <gtest/gtest.h>

#include "tests/sim/runtime/disk.h"
#include "tests/sim/runtime/process.h"

namespace walbd {
namespace {

// Writes 1,000 blocks, of which none are adjacent, and returns the most writes in flight.
size_t MeasurePeakWriteCount(uint32_t flusher_count, Duration queueing_delay) {
  sim::Simulation simulation(1);
  sim::Disk disk(simulation, 16 * kMiB, {.min_latency = 10ms, .max_latency = 20ms});
  sim::Process& process = simulation.CreateProcess("host");
  process.SetQueueingDelay(queueing_delay);
  StoreDevice device(process, disk.Open(process));
  const StoreStatistics statistics;
  WorkPacer pacer(process, statistics);
  const Buffer block = Buffer::AllocateZeroed(kBlockSize);
  std::vector<BlockWrite> writes(1000, {.source = &block});
  for (size_t index = 0; index < writes.size(); ++index)
    writes[index].offset = 2 * index * kBlockSize;
  BlockWriter writer(process, device, pacer, flusher_count, /*has_small_requests=*/true, writes);
  TaskGroup tasks;
  tasks.Spawn(writer.WriteBlocks([](double /*fraction*/) {}));
  size_t peak_count = 0;
  while (tasks.GetTaskCount() > 0) {
    peak_count = std::max(peak_count, disk.GetPendingOperationCount());
    simulation.RunFor(100us);
  }
  EXPECT_EQ(disk.GetOperationCount(), writes.size());
  return peak_count;
}

TEST(BlockWriterTest, ThreadThatWaitsForItsDeviceKeepsFlusherCountInFlight) {
  EXPECT_EQ(MeasurePeakWriteCount(5, Duration::zero()), 5U);
}

TEST(BlockWriterTest, SaturatedThreadCoversItsIteration) {
  EXPECT_EQ(MeasurePeakWriteCount(5, 150us), 55U);
}

TEST(BlockWriterTest, LongIterationIsBoundedByCountAndBytes) {
  EXPECT_EQ(MeasurePeakWriteCount(5, 1s), 80U);
  EXPECT_EQ(MeasurePeakWriteCount(32, 1s), kMiB / kBlockSize);
}

}  // namespace
}  // namespace walbd
