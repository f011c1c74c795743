#include "store/inspection.h"

#include <memory>
#include <utility>

#include "io/concurrency.h"
#include "store/recovery.h"

namespace walbd {
namespace {

// Drops the writes with which recovery repairs copies of metadata.
class WriteDroppingDevice final : public Device {
 public:
  WriteDroppingDevice(EventLoop& loop, Device& device) : loop_(loop), device_(device) {}

  uint64_t GetSize() const override { return device_.GetSize(); }
  void Read(uint64_t offset, Buffer destination, Callback<Status> done) override {
    tasks_.Spawn(ForwardRead(offset, std::move(destination), std::move(done)));
  }
  void Write(uint64_t /*offset*/, BufferList /*data*/, Durability /*durability*/,
             Callback<Status> done) override {
    tasks_.Spawn(ReportSuccess(std::move(done)));
  }
  void Sync(Callback<Status> done) override { tasks_.Spawn(ReportSuccess(std::move(done))); }
  void Discard(uint64_t /*offset*/, uint64_t /*size*/, Callback<Status> done) override {
    tasks_.Spawn(ReportSuccess(std::move(done)));
  }

 private:
  // `device_` outlives this object, and may complete a read after its destruction.
  Task<> ForwardRead(uint64_t offset, Buffer destination, Callback<Status> done) {
    Future<Status> completed;
    device_.Read(offset, std::move(destination), completed.MakeCallback());
    done(co_await completed);
  }

  Task<> ReportSuccess(Callback<Status> done) {
    co_await Sleep(loop_, Duration::zero());
    done(Status());
  }

  EventLoop& loop_;
  Device& device_;
  TaskGroup tasks_;
};

Task<> InspectShard(EventLoop& loop, Device& device, std::shared_ptr<SharedStore> shared,
                    uint32_t shard_index) {
  const auto core = std::make_unique<StoreCore>(
      loop, std::make_unique<WriteDroppingDevice>(loop, device), shared, shard_index, [] {});
  const Result<RecoveryResult> recovered = co_await RecoverStore(*core);
  if (!recovered) shared->flushes.Fail(recovered.error());
  co_await Sleep(loop, Duration::zero());  // `core` is not destroyed inside its own callback.
}

}  // namespace

Task<Result<StoreInspection>> InspectStore(EventLoop& loop, Device& device) {
  const Result<Superblock> superblock = co_await ReadSuperblock(device);
  if (!superblock) co_return std::unexpected(superblock.error());
  const auto shared = std::make_shared<SharedStore>(*superblock, StoreOptions());
  const IndexedTask inspect_shard = [&](size_t index) {
    return InspectShard(loop, device, shared, static_cast<uint32_t>(index));
  };
  co_await RunConcurrently(loop, superblock->GetShardCount(), kMaxShardCount, inspect_shard);
  if (Status status = shared->flushes.GetStatus(); !status)
    co_return std::unexpected(std::move(status.error()));
  const StoreFindings findings = shared->MergeFindings();
  co_return StoreInspection{
      .progress = findings.progress,
      .was_closed_cleanly = findings.is_closed && findings.damage == JournalDamage::kNone};
}

}  // namespace walbd
