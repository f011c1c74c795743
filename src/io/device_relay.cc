#include "io/device_relay.h"

#include <fcntl.h>

#include <cerrno>
#include <utility>
#include <vector>

#include "io/file_device.h"
#include "io/system_error.h"

namespace walbd {
namespace {

// A journal batch of one or two blocks comes from a store that is not busy, so a hand-off would
// only add to its latency.
constexpr uint64_t kMaxDirectWriteSize = 3 * kBlockSize;

// The result shares the lock and the flags of `file`.
Result<DeviceFile> DuplicateFile(const DeviceFile& file) {
  FileDescriptor descriptor(::fcntl(file.descriptor.Get(), F_DUPFD_CLOEXEC, 0));
  if (!descriptor.IsValid()) return MakeSystemError(errno, "cannot open " + file.path);
  return DeviceFile{std::move(descriptor), file.path, file.size, file.is_on_tmpfs,
                    file.physical_sector_size};
}

}  // namespace

class DeviceRelay::RelayedDevice final : public FileDeviceBase {
 public:
  RelayedDevice(DeviceRelay& relay, DeviceFile file, std::unique_ptr<FileDeviceBase> direct_device)
      : FileDeviceBase(relay.owner_, std::move(file)),
        relay_(relay),
        direct_device_(std::move(direct_device)) {}
  RelayedDevice(const RelayedDevice&) = delete;
  RelayedDevice& operator=(const RelayedDevice&) = delete;
  ~RelayedDevice() override { relay_.CloseDevice(); }

  void Execute(FileOperation operation) override {
    const bool is_direct = operation.type == FileOperation::Type::kRead ||
                           (operation.type == FileOperation::Type::kDurableWrite &&
                            operation.size <= kMaxDirectWriteSize);
    is_direct ? direct_device_->Execute(std::move(operation)) : relay_.Submit(std::move(operation));
  }

 private:
  DeviceRelay& relay_;
  const std::unique_ptr<FileDeviceBase> direct_device_;
};

DeviceRelay::DeviceRelay(UringLoop& owner, UringLoop& executor)
    : owner_(owner),
      executor_(executor),
      requests_(owner, executor, std::bind_front(&DeviceRelay::ExecuteRequests, this)),
      completions_(executor, owner, std::bind_front(&DeviceRelay::HandleCompletions, this)) {}

Result<std::unique_ptr<Device>> DeviceRelay::CreateDevice(DeviceFile file) {
  Result<DeviceFile> direct_file = DuplicateFile(file);
  if (!direct_file) return std::unexpected(direct_file.error());
  Result<DeviceFile> executor_file = DuplicateFile(file);
  if (!executor_file) return std::unexpected(executor_file.error());
  auto direct_device = CreateFileDevice(owner_, std::move(*direct_file));
  if (!direct_device) return std::unexpected(direct_device.error());
  requests_.Push([this, file = std::move(*executor_file)]() mutable {
    executor_device_ = CreateFileDevice(executor_, std::move(file));
  });
  return std::make_unique<RelayedDevice>(*this, std::move(file), std::move(*direct_device));
}

void DeviceRelay::CloseDevice() {
  std::vector<uint64_t> ids;
  for (auto& [id, operation] : pending_) {
    operation.done = nullptr;
    ids.push_back(id);
  }
  requests_.Push([this, ids = std::move(ids)] {
    executor_device_ = nullptr;  // Waits for the kernel to release the buffers.
    for (const uint64_t id : ids) completions_.Push({id});
  });
}

void DeviceRelay::Submit(FileOperation operation) {
  const uint64_t id = next_operation_id_++;
  PendingOperation& pending = pending_[id];
  pending.done = std::exchange(
      operation.done, [this, id](Status status) { completions_.Push({id, std::move(status)}); });
  for (Buffer& buffer : operation.buffers)
    pending.buffers.push_back(std::exchange(buffer, buffer.Borrow()));
  requests_.Push(std::move(operation));
}

void DeviceRelay::ExecuteRequests(std::span<Request> requests) {
  for (Request& request : requests) {
    auto* operation = std::get_if<FileOperation>(&request);
    if (operation == nullptr) {
      std::get<Callback<>>(request)();
    } else if (executor_device_) {
      (*executor_device_)->Execute(std::move(*operation));
    } else {
      operation->done(std::unexpected(executor_device_.error()));
    }
  }
}

void DeviceRelay::HandleCompletions(std::span<Completion> completions) {
  for (auto& [id, status] : completions) {
    auto operation = pending_.extract(id);
    // An operation of a destroyed device may be reported twice.
    if (operation && operation.mapped().done) operation.mapped().done(std::move(status));
  }
}

}  // namespace walbd
