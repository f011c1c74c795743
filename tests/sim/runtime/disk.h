#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "io/device.h"
#include "tests/sim/runtime/disk_image.h"
#include "tests/sim/runtime/simulation.h"

namespace walbd::sim {

enum class DiskOperation : uint8_t { kRead, kWrite, kSync, kDiscard };

// Changes apply to operations that start afterwards.
struct DiskOptions {
  Duration min_latency = 20us;
  Duration max_latency = 200us;
  // With this probability an operation is delayed by up to `max_long_delay`.
  double long_delay_probability = 0.002;
  Duration max_long_delay = 20ms;
  uint64_t bytes_per_second = 2 * kGiB;
  uint64_t physical_sector_size = kBlockSize;  // Or kSectorSize. It may change only while closed.
  // With this probability a read fails with kIo, and leaves the content intact.
  double read_error_probability = 0;
  // If set, it is called as each operation starts, and returns a delay to add to it. A test uses it
  // to observe operations or to slow some down. Offset and size are 0 for a sync.
  std::function<Duration(DiskOperation operation, uint64_t offset, uint64_t size)> get_extra_delay;
};

// A sparse in-memory disk that outlives the processes that open it. Unwritten blocks read as zeros.
// It outlives its Devices. Killing a process with KillMode::kPowerCut calls CutPower on the disks
// that the process has open.
class Disk {
 public:
  Disk(Simulation& simulation, uint64_t size, DiskOptions options = {});
  Disk(const Disk&) = delete;
  Disk& operator=(const Disk&) = delete;
  ~Disk();

  // No Device of a live process may be open. Device::Share opens further ones. When one is
  // destroyed or its process is killed, any subset of the sectors of its pending writes is left on
  // the disk, unsynced.
  std::unique_ptr<Device> Open(Process& process);

  uint64_t GetSize() const { return size_; }
  DiskOptions& GetOptions() { return options_; }
  const DiskImage& GetImage() const { return image_; }
  void SetDurabilityObserver(DiskImage::DurabilityObserver observer) {
    image_.SetDurabilityObserver(std::move(observer));
  }
  // Counts the operations started since construction.
  uint64_t GetOperationCount() const { return operation_count_; }
  size_t GetPendingOperationCount() const;

  // Gives each unsynced sector any version written since its last durable one. An open Device never
  // completes another operation.
  void CutPower();
  // The next sync fails with kIo and drops unsynced data as CutPower does. Later syncs succeed.
  void FailNextSync() { fails_next_sync_ = true; }
  // The next write fails with kIo and leaves any subset of its sectors, unsynced.
  void FailNextWrite() { fails_next_write_ = true; }
  // The next durable write drops unsynced data as it starts, like a failed flush of a write cache.
  // Only that write reports the failure, with `code`.
  void FailNextFlush(ErrorCode code) { next_flush_error_ = code; }
  // Undoes a FailNextSync or FailNextWrite that has not taken effect.
  void CancelFailures() {
    fails_next_sync_ = fails_next_write_ = false;
    read_failure_counts_.clear();
  }
  // While full, a write that includes a never written or discarded block fails with kNoSpace.
  void SetFileSystemFull(bool is_full) { is_file_system_full_ = is_full; }

  // Direct access to the current content, at any alignment, without delay. Changes are durable.
  std::vector<uint8_t> ReadBytes(uint64_t offset, uint64_t size) const;
  void WriteBytes(uint64_t offset, ByteSpan bytes);
  void FlipBit(uint64_t offset, unsigned bit_index = 0);
  // A read of the block at `offset` fails with kIo until the block is written again.
  void MarkUnreadable(uint64_t offset) { image_.MarkUnreadable(offset / kBlockSize); }
  // The next `count` reads that include the block at `offset` fail with kIo.
  void FailNextReads(uint64_t offset, uint32_t count) {
    read_failure_counts_[offset / kBlockSize] = count;
  }

  // Returns what the disk could hold after a power cut now. It shares blocks with the disk.
  DiskImage TakeSnapshot();
  // No Device of a live process may be open.
  void RestoreSnapshot(DiskImage snapshot);
  void Wipe() { RestoreSnapshot({}); }

 private:
  class SimulatedDevice;

  std::unique_ptr<Device> AddDevice(Process& process);
  void DetachDevices();

  Simulation& simulation_;
  uint64_t size_;
  DiskOptions options_;
  DiskImage image_;
  std::vector<SimulatedDevice*> open_devices_;
  TimePoint busy_until_;
  uint64_t operation_count_ = 0;
  absl::btree_map<uint64_t, uint32_t> read_failure_counts_;  // By block index.
  bool fails_next_sync_ = false;
  bool fails_next_write_ = false;
  std::optional<ErrorCode> next_flush_error_;
  bool is_file_system_full_ = false;
};

}  // namespace walbd::sim
