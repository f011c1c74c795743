#include "tests/cluster/history/vhost_user_transport.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cerrno>
#include <utility>
#include <vector>

#include "base/check.h"
#include "gateway/vhost_user/client/front_end.h"
#include "io/endpoint.h"
#include "io/system_error.h"
#include "tests/cluster/history/vm_process.h"

namespace walbd::history {
namespace {

using vhost_user::DriverQueue;
using vhost_user::FrontEnd;

constexpr uint8_t kStatusUnset = 0xff;
constexpr uint64_t kSegmentSectors = 100;  // Segments end inside blocks.

// One slot's guest memory.
struct SlotMemory {
  std::array<Sector, kMaxPayloadSectors> payload;
  alignas(16) std::array<vring_desc, kMaxPayloadSectors / kSegmentSectors + 3> descriptors;
  virtio_blk_outhdr header;
  virtio_blk_discard_write_zeroes range;
  uint8_t status;
};

class VhostUserTransport final : public Transport {
 public:
  VhostUserTransport(const Endpoint& server, Options options)
      : server_(server), options_(std::move(options)) {}

  Status CreateFrontEnd() {
    auto front_end = FrontEnd::Create(
        {.queue_count = static_cast<uint16_t>(options_.connection_count),
         .queue_size = static_cast<uint16_t>(std::bit_ceil(options_.slot_count)),
         .buffer_bytes = options_.slot_count * sizeof(SlotMemory),
         .wait_for_input = [this](int descriptor) { return WaitForInput(descriptor); }});
    if (!front_end) return std::unexpected(std::move(front_end.error()));
    front_end_ = std::move(*front_end);
    return {};
  }

  Result<uint64_t> Connect() override {
    can_resume_ = true;  // Every failure but a timeout leaves no back end with access to memory.
    FileDescriptor socket = server_.CreateSocket();
    if (const int error = socket.IsValid() ? process_.Connect(socket) : errno; error != 0) {
      return MakeSystemError(error, "cannot connect to the vhost-user socket");
    }
    Status status = front_end_->Connect(std::move(socket));
    if (!status) return std::unexpected(status.error());
    const Result<virtio_blk_config> config = front_end_->GetConfig();
    if (!config) return std::unexpected(config.error());
    status = front_end_->StartQueues();
    ReportCompletions();
    if (!status) return std::unexpected(status.error());
    can_resume_ = false;
    return config->capacity * kSectorSize;
  }

  bool CanResume() const override { return can_resume_; }
  bool CanFindHoles() const override { return false; }

  std::span<Sector> GetBuffer(size_t slot_index) override { return GetSlot(slot_index).payload; }

  Status Submit(size_t slot_index, const Request& request) override {
    constexpr uint32_t kTypes[] = {VIRTIO_BLK_T_IN, VIRTIO_BLK_T_OUT, VIRTIO_BLK_T_WRITE_ZEROES,
                                   VIRTIO_BLK_T_DISCARD};
    SlotMemory& slot = GetSlot(slot_index);
    const auto sector_count = static_cast<uint32_t>(request.sector_count);
    slot.header = {.type = kTypes[std::to_underlying(request.type)]};
    slot.range = {.sector = request.first_sector, .num_sectors = sector_count};
    slot.status = kStatusUnset;
    uint16_t descriptor_count = 0;
    const auto add_descriptor = [&](const void* buffer, uint32_t size, uint16_t flags) {
      vring_desc& descriptor = slot.descriptors[descriptor_count++];
      descriptor = {GetAddress(buffer), size, flags, descriptor_count};
    };
    add_descriptor(&slot.header, sizeof(slot.header), VRING_DESC_F_NEXT);
    if (request.type == RequestType::kRead || request.type == RequestType::kWrite) {
      slot.header.sector = request.first_sector;
      for (uint64_t index = 0; index < sector_count; index += kSegmentSectors) {
        add_descriptor(&slot.payload[index],
                       std::min(kSegmentSectors, sector_count - index) * kSectorSize,
                       VRING_DESC_F_NEXT | (request.IsRead() ? VRING_DESC_F_WRITE : 0));
      }
    } else {
      add_descriptor(&slot.range, sizeof(slot.range), VRING_DESC_F_NEXT);
    }
    add_descriptor(&slot.status, 1, VRING_DESC_F_WRITE);
    DriverQueue& queue = front_end_->GetQueue(slot_index % options_.connection_count);
    queue.descriptors[slot_index] = {GetAddress(&slot.descriptors),
                                     static_cast<uint32_t>(descriptor_count * sizeof(vring_desc)),
                                     VRING_DESC_F_INDIRECT, 0};
    queue.AddRequest(slot_index);
    queue.PublishRequests();
    return {};
  }

  Status Poll() override {
    std::vector<pollfd> descriptors{{front_end_->GetSocket().GetDescriptor(), POLLIN, 0}};
    for (uint32_t index = 0; index < options_.connection_count; ++index) {
      descriptors.push_back({front_end_->GetQueue(index).call.Get(), POLLIN, 0});
    }
    poll(descriptors.data(), descriptors.size(), kPollTimeoutMs);
    for (const pollfd& descriptor : std::span(descriptors).subspan(1)) {
      eventfd_t interrupt_count = 0;
      if (descriptor.revents != 0) eventfd_read(descriptor.fd, &interrupt_count);
    }
    ReportCompletions();
    if (descriptors.front().revents == 0) return {};
    can_resume_ = true;
    return MakeError(ErrorCode::kIo, "the back end closed the connection");
  }

 private:
  SlotMemory& GetSlot(size_t slot_index) const {
    uint8_t* buffers = &front_end_->GetMemory()[front_end_->GetBufferAddress()];
    return reinterpret_cast<SlotMemory*>(buffers)[slot_index];
  }

  uint64_t GetAddress(const void* pointer) const {
    return static_cast<const uint8_t*>(pointer) - front_end_->GetMemory().data();
  }

  Status WaitForInput(int descriptor) {
    pollfd request{descriptor, POLLIN, 0};
    poll(&request, 1, kPollTimeoutMs);
    if (options_.should_keep_waiting()) return {};
    can_resume_ = false;
    return MakeError(ErrorCode::kTimeout, "the back end did not reply");
  }

  void ReportCompletions() {
    for (uint32_t index = 0; index < options_.connection_count; ++index) {
      while (const auto element = front_end_->GetQueue(index).TakeCompletion()) {
        WALBD_CHECK(element->id < options_.slot_count);
        const bool is_success = GetSlot(element->id).status == VIRTIO_BLK_S_OK;
        options_.on_completion(element->id, is_success ? Outcome::kAcknowledged : Outcome::kFailed);
      }
    }
  }

  const Endpoint server_;
  const Options options_;
  VmProcess process_{server_};
  std::unique_ptr<FrontEnd> front_end_;
  bool can_resume_ = false;
};

}  // namespace

Result<std::unique_ptr<Transport>> CreateVhostUserTransport(const std::string& socket_path,
                                                            Transport::Options options) {
  const Result<Address> address = ParseAddress("unix:" + socket_path);
  if (!address) return std::unexpected(address.error());
  const Result<std::vector<Endpoint>> servers = ResolveAddress(*address, NameLookup::kForbidden);
  if (!servers) return std::unexpected(servers.error());
  auto transport = std::make_unique<VhostUserTransport>(servers->front(), std::move(options));
  if (const Status status = transport->CreateFrontEnd(); !status) {
    return std::unexpected(status.error());
  }
  return transport;
}

}  // namespace walbd::history
