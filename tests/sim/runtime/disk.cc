#include "tests/sim/runtime/disk.h"

#include <algorithm>
#include <array>
#include <list>
#include <utility>

namespace walbd::sim {
namespace {

using BlockBytes = std::array<uint8_t, kBlockSize>;

struct Operation {
  // For a read or a write: the caller's memory for block `index`.
  uint8_t* GetBlock(uint64_t index) const { return blocks[index - begin_index]; }
  // Returns a mask of the sectors of block `index` that the operation covers.
  uint8_t GetSectorMask(uint64_t index) const {
    return (index == begin_index ? first_sector_mask : 0xff) &
           (index + 1 == end_index ? last_sector_mask : 0xff);
  }

  DiskOperation type = DiskOperation::kRead;
  uint64_t begin_index = 0;
  uint64_t end_index = 0;
  uint8_t first_sector_mask = 0xff;
  uint8_t last_sector_mask = 0xff;
  BufferList buffers;
  Callback<Status> done;
  bool is_durable = false;
  std::optional<ErrorCode> flush_error;
  uint64_t last_write_id = 0;  // For a sync: the writes that it covers.
  absl::InlinedVector<uint8_t*, 4> blocks;
  // For a read: a mask, per block, of the sectors that it copied before a write replaced them.
  absl::btree_map<uint64_t, uint8_t> copied_sector_masks;
};

void CopySectors(const uint8_t* source, uint8_t* destination, uint8_t sector_mask) {
  if (sector_mask == 0xff) {
    std::copy_n(source, kBlockSize, destination);
    return;
  }
  for (uint64_t sector = 0; sector < kSectorsPerBlock; ++sector) {
    if (((sector_mask >> sector) & 1) == 0) continue;
    std::copy_n(source + (sector * kSectorSize), kSectorSize, destination + (sector * kSectorSize));
  }
}

uint8_t GenerateSectorMask(Random& random) {
  if (random.GenerateBool()) return static_cast<uint8_t>(random.Generate());
  return random.GenerateBool() ? 0xff : 0;
}

// Replaces the buffers of `write`, of `size` bytes at `offset`, with one of whole blocks.
void PadToBlocks(uint64_t offset, uint64_t size, Operation& write) {
  const uint64_t start = offset % kBlockSize;
  const Buffer blocks = Buffer::Allocate(RoundUp(start + size, kBlockSize));
  uint8_t* output = blocks.data() + start;
  for (const Buffer& buffer : write.buffers)
    output = std::copy_n(buffer.data(), buffer.size(), output);
  write.buffers = {blocks};
  write.first_sector_mask = static_cast<uint8_t>(0xff << (start / kSectorSize));
  write.last_sector_mask =
      static_cast<uint8_t>(0xff >> ((blocks.size() - start - size) / kSectorSize));
}

}  // namespace

// An operation takes effect on the image when it completes.
class Disk::SimulatedDevice final : public Device {
 public:
  SimulatedDevice(Disk& disk, Process& process)
      : disk_(disk),
        process_(process),
        random_(disk.simulation_.GetRandom()),
        kill_observer_id_(process.AddKillObserver([this](KillMode mode) {
          if (mode == KillMode::kPowerCut && is_attached_) disk_.CutPower();
          Detach();
        })) {}
  SimulatedDevice(const SimulatedDevice&) = delete;
  SimulatedDevice& operator=(const SimulatedDevice&) = delete;
  ~SimulatedDevice() override {
    process_.RemoveKillObserver(kill_observer_id_);
    Detach();
  }

  uint64_t GetSize() const override { return disk_.size_; }
  uint64_t GetPhysicalSectorSize() const override { return disk_.options_.physical_sector_size; }

  void Read(uint64_t offset, Buffer destination, Callback<Status> done) override {
    const uint64_t size = destination.size();
    Start(offset, size, {.buffers = {std::move(destination)}, .done = std::move(done)});
  }

  void Write(uint64_t offset, BufferList data, Durability durability,
             Callback<Status> done) override {
    uint64_t size = 0;
    for (const Buffer& buffer : data) size += buffer.size();
    Start(offset, size,
          {.type = DiskOperation::kWrite,
           .buffers = std::move(data),
           .done = std::move(done),
           .is_durable = durability == Durability::kOnCompletion});
  }

  void Sync(Callback<Status> done) override {
    Start(0, 0,
          {.type = DiskOperation::kSync,
           .done = std::move(done),
           .last_write_id = disk_.image_.GetLastWriteId()});
  }

  void Discard(uint64_t offset, uint64_t size, Callback<Status> done) override {
    Start(offset, size, {.type = DiskOperation::kDiscard, .done = std::move(done)});
  }

  std::optional<uint64_t> FindAllocatedOffset(uint64_t offset) override {
    const std::vector<uint64_t> indexes =
        disk_.image_.ListAllocatedBlocks(offset / kBlockSize, disk_.size_ / kBlockSize);
    if (indexes.empty()) return std::nullopt;
    return indexes.front() * kBlockSize;
  }

  DeviceFactory Share() const override {
    return [&disk = disk_](EventLoop& loop) -> Result<std::unique_ptr<Device>> {
      return disk.AddDevice(dynamic_cast<Process&>(loop));
    };
  }

  size_t GetPendingOperationCount() const { return operations_.size(); }

  // Abandons the pending operations. Their callbacks are kept until the device is destroyed.
  void Detach() {
    if (!std::exchange(is_attached_, false)) return;
    lifetime_.reset();
    std::erase(disk_.open_devices_, this);
    ApplyPendingPartially(disk_.image_);
  }

  void ApplyPendingPartially(DiskImage& image) {
    for (const Operation& operation : operations_) {
      if (operation.type == DiskOperation::kWrite) ApplyWritePartially(operation, image);
      if (operation.type == DiskOperation::kDiscard && random_.GenerateBool()) {
        ApplyDiscard(operation, image);
      }
    }
  }

 private:
  using OperationList = std::list<Operation>;

  void Start(uint64_t offset, uint64_t size, Operation operation) {
    const uint64_t alignment =
        operation.type == DiskOperation::kWrite ? GetPhysicalSectorSize() : kBlockSize;
    WALBD_CHECK(offset % alignment == 0 && size % alignment == 0);
    WALBD_CHECK(offset <= disk_.size_ && size <= disk_.size_ - offset);
    operation.begin_index = offset / kBlockSize;
    operation.end_index = DivideRoundingUp(offset + size, kBlockSize);
    for (const Buffer& buffer : operation.buffers) {
      WALBD_CHECK(reinterpret_cast<uintptr_t>(buffer.data()) % alignment == 0);
      WALBD_CHECK(buffer.size() % alignment == 0);
    }
    if (alignment < kBlockSize) PadToBlocks(offset, size, operation);
    for (const Buffer& buffer : operation.buffers) {
      for (size_t position = 0; position < buffer.size(); position += kBlockSize) {
        operation.blocks.push_back(buffer.data() + position);
      }
    }
    if (operation.is_durable && is_attached_ && disk_.next_flush_error_) {
      operation.flush_error = std::exchange(disk_.next_flush_error_, std::nullopt);
      disk_.image_.DropUnsyncedVersions(random_);
    }
    const auto position = operations_.insert(operations_.end(), std::move(operation));
    if (!is_attached_) return;
    ++disk_.operation_count_;
    disk_.simulation_.Schedule(GenerateLatency(position->type, offset, size),
                               [this, position, lifetime = std::weak_ptr(lifetime_)] {
                                 if (!lifetime.expired()) Complete(position);
                               });
  }

  Duration GenerateLatency(DiskOperation type, uint64_t offset, uint64_t size) {
    const DiskOptions& options = disk_.options_;
    const TimePoint now = disk_.simulation_.GetTime();
    const uint64_t transfer_size = type == DiskOperation::kDiscard ? 0 : size;
    disk_.busy_until_ = std::max(disk_.busy_until_, now) +
                        Duration(transfer_size * 1'000'000'000 / options.bytes_per_second);
    Duration latency = disk_.busy_until_ - now +
                       random_.GenerateDuration(options.min_latency, options.max_latency);
    if (random_.GenerateBool(options.long_delay_probability)) {
      latency += random_.GenerateDuration(Duration::zero(), options.max_long_delay);
    }
    if (options.get_extra_delay) latency += options.get_extra_delay(type, offset, size);
    return latency;
  }

  void Complete(OperationList::iterator position) {
    Operation operation = std::move(*position);
    operations_.erase(position);
    Status status = Apply(operation);
    process_.Post([done = std::move(operation.done), status = std::move(status),
                   lifetime = std::weak_ptr(lifetime_)]() mutable {
      if (!lifetime.expired()) done(std::move(status));
    });
  }

  Status Apply(const Operation& operation) {
    switch (operation.type) {
      case DiskOperation::kRead:
        return ApplyRead(operation);
      case DiskOperation::kWrite:
        CopyToOverlappingReads(operation);
        return ApplyWrite(operation);
      case DiskOperation::kDiscard:
        CopyToOverlappingReads(operation);
        ApplyDiscard(operation, disk_.image_);
        return {};
      case DiskOperation::kSync:
        break;
    }
    if (std::exchange(disk_.fails_next_sync_, false)) {
      disk_.simulation_.CountEvent("disk.failed_sync");
      disk_.image_.DropUnsyncedVersions(random_);
      return MakeError(ErrorCode::kIo, "injected sync failure");
    }
    disk_.image_.SyncThrough(operation.last_write_id);
    return {};
  }

  Status ApplyRead(const Operation& read) {
    const double error_probability = disk_.options_.read_error_probability;
    if (error_probability > 0 && random_.GenerateBool(error_probability)) {
      disk_.simulation_.CountEvent("disk.failed_read");
      return MakeError(ErrorCode::kIo, "injected read failure");
    }
    for (auto& [index, count] : disk_.read_failure_counts_) {
      if (count == 0 || index < read.begin_index || index >= read.end_index) continue;
      --count;
      return MakeError(ErrorCode::kIo, "injected read failure");
    }
    for (uint64_t index = read.begin_index; index < read.end_index; ++index) {
      if (!disk_.image_.IsReadable(index)) {
        return MakeError(ErrorCode::kIo, "the block at offset {} is unreadable",
                         index * kBlockSize);
      }
      const auto copied = read.copied_sector_masks.find(index);
      const uint8_t mask = copied == read.copied_sector_masks.end() ? 0xff : ~copied->second;
      CopySectors(disk_.image_.GetBlock(index), read.GetBlock(index), mask);
    }
    ForEachOverlap(read, DiskOperation::kWrite, [&](const Operation& write, uint64_t index) {
      CopySectors(write.GetBlock(index), read.GetBlock(index),
                  GenerateSectorMask(random_) & write.GetSectorMask(index));
    });
    return {};
  }

  // Lets pending reads see some of the sectors that `update` is about to replace.
  void CopyToOverlappingReads(const Operation& update) {
    ForEachOverlap(update, DiskOperation::kRead, [&](Operation& read, uint64_t index) {
      const uint8_t mask = GenerateSectorMask(random_);
      CopySectors(disk_.image_.GetBlock(index), read.GetBlock(index), mask);
      read.copied_sector_masks[index] |= mask;
    });
  }

  // Calls `visit(other, index)` for each block that a pending operation of `type` also covers.
  void ForEachOverlap(const Operation& operation, DiskOperation type, const auto& visit) {
    for (Operation& other : operations_) {
      if (other.type != type) continue;
      const uint64_t end_index = std::min(operation.end_index, other.end_index);
      for (uint64_t index = std::max(operation.begin_index, other.begin_index); index < end_index;
           ++index) {
        visit(other, index);
      }
    }
  }

  Status ApplyWrite(const Operation& write) {
    if (write.flush_error) return MakeError(*write.flush_error, "injected flush failure");
    if (std::exchange(disk_.fails_next_write_, false)) {
      disk_.simulation_.CountEvent("disk.failed_write");
      ApplyWritePartially(write, disk_.image_);
      return MakeError(ErrorCode::kIo, "injected write failure");
    }
    for (uint64_t index = write.begin_index; index < write.end_index; ++index) {
      if (HasSpaceFor(index)) continue;
      disk_.simulation_.CountEvent("disk.no_space");
      ApplyWritePartially(write, disk_.image_);
      return MakeError(ErrorCode::kNoSpace, "no space for the block at offset {}",
                       index * kBlockSize);
    }
    for (uint64_t index = write.begin_index; index < write.end_index; ++index) {
      WriteSectors(write, index, 0xff, write.is_durable, disk_.image_);
    }
    return {};
  }

  static void WriteSectors(const Operation& write, uint64_t index, uint8_t sector_mask,
                           bool is_durable, DiskImage& image) {
    sector_mask &= write.GetSectorMask(index);
    if (sector_mask == 0xff) return image.WriteBlock(index, write.GetBlock(index), is_durable);
    BlockBytes bytes;
    CopySectors(image.GetBlock(index), bytes.data(), 0xff);
    CopySectors(write.GetBlock(index), bytes.data(), sector_mask);
    image.WriteBlock(index, bytes.data(), is_durable);
  }

  void ApplyWritePartially(const Operation& write, DiskImage& image) {
    const uint64_t outcome = random_.GenerateBelow(4);  // None, all, or some of the sectors.
    if (outcome == 0) return;
    for (uint64_t index = write.begin_index; index < write.end_index; ++index) {
      if (!HasSpaceFor(index)) continue;
      WriteSectors(write, index, outcome == 1 ? 0xff : GenerateSectorMask(random_),
                   /*is_durable=*/false, image);
    }
  }

  void ApplyDiscard(const Operation& discard, DiskImage& image) {
    for (const uint64_t index : image.ListAllocatedBlocks(discard.begin_index, discard.end_index)) {
      image.DiscardBlock(index, random_);
    }
  }

  bool HasSpaceFor(uint64_t index) const {
    return !disk_.is_file_system_full_ || disk_.image_.IsAllocated(index);
  }

  Disk& disk_;
  Process& process_;
  Random& random_;
  uint64_t kill_observer_id_;
  bool is_attached_ = true;
  std::shared_ptr<std::monostate> lifetime_ = std::make_shared<std::monostate>();
  OperationList operations_;
};

Disk::Disk(Simulation& simulation, uint64_t size, DiskOptions options)
    : simulation_(simulation), size_(size), options_(std::move(options)) {
  WALBD_CHECK(size % kBlockSize == 0);
}

Disk::~Disk() { DetachDevices(); }

std::unique_ptr<Device> Disk::Open(Process& process) {
  WALBD_CHECK(open_devices_.empty());
  return AddDevice(process);
}

std::unique_ptr<Device> Disk::AddDevice(Process& process) {
  WALBD_CHECK(process.IsAlive());
  auto device = std::make_unique<SimulatedDevice>(*this, process);
  open_devices_.push_back(device.get());
  return device;
}

void Disk::DetachDevices() {
  while (!open_devices_.empty()) open_devices_.back()->Detach();
}

size_t Disk::GetPendingOperationCount() const {
  size_t count = 0;
  for (const SimulatedDevice* device : open_devices_) count += device->GetPendingOperationCount();
  return count;
}

void Disk::CutPower() {
  DetachDevices();
  image_.DropUnsyncedVersions(simulation_.GetRandom());
}

std::vector<uint8_t> Disk::ReadBytes(uint64_t offset, uint64_t size) const {
  std::vector<uint8_t> bytes;
  bytes.reserve(size);
  while (bytes.size() < size) {
    const uint64_t position = offset + bytes.size();
    const uint8_t* source = image_.GetBlock(position / kBlockSize) + (position % kBlockSize);
    const uint64_t count = std::min(size - bytes.size(), kBlockSize - (position % kBlockSize));
    bytes.insert(bytes.end(), source, source + count);
  }
  return bytes;
}

void Disk::WriteBytes(uint64_t offset, ByteSpan bytes) {
  const uint64_t aligned_offset = offset - (offset % kBlockSize);
  std::vector<uint8_t> blocks =
      ReadBytes(aligned_offset, RoundUp(offset + bytes.size(), kBlockSize) - aligned_offset);
  std::ranges::copy(bytes, blocks.data() + (offset - aligned_offset));
  for (uint64_t position = 0; position < blocks.size(); position += kBlockSize) {
    image_.WriteBlock((aligned_offset + position) / kBlockSize, blocks.data() + position,
                      /*is_durable=*/true);
  }
}

void Disk::FlipBit(uint64_t offset, unsigned bit_index) {
  std::vector<uint8_t> byte = ReadBytes(offset, 1);
  byte[0] ^= 1U << bit_index;
  WriteBytes(offset, byte);
}

DiskImage Disk::TakeSnapshot() {
  DiskImage snapshot;
  snapshot.AssignContent(image_);
  for (SimulatedDevice* device : open_devices_) device->ApplyPendingPartially(snapshot);
  snapshot.DropUnsyncedVersions(simulation_.GetRandom());
  return snapshot;
}

void Disk::RestoreSnapshot(DiskImage snapshot) {
  WALBD_CHECK(open_devices_.empty());
  image_.AssignContent(std::move(snapshot));
}

}  // namespace walbd::sim
