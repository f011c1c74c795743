#include "load_generator/vhost_user_client.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <cerrno>
#include <deque>
#include <utility>

#include "gateway/vhost_user/client/front_end.h"
#include "io/endpoint.h"
#include "io/system_error.h"
#include "writer/volume.h"

namespace walbd::bench {
namespace {

using vhost_user::DriverQueue;
using vhost_user::FrontEnd;

constexpr Duration kReplyTimeout = 10s;
// The back end starts on this many requests while the client produces the next.
constexpr size_t kSubmitBatchSize = 16;
constexpr uint8_t kStatusUnset = 0xff;

// One slot's guest memory, apart from its data.
struct alignas(128) SlotControl {
  std::array<vring_desc, 3> descriptors;
  virtio_blk_outhdr header;
  uint8_t status;
};

Status WaitForInput(int descriptor) {
  pollfd request{.fd = descriptor, .events = POLLIN};
  if (::poll(&request, 1, kReplyTimeout / 1ms) != 0) return {};
  return MakeError(ErrorCode::kUnavailable, "no reply to a message within {} s",
                   kReplyTimeout / 1s);
}

class VhostUserClient final : public BlockClient {
 public:
  VhostUserClient(const Endpoint& server, uint32_t slot_count, uint32_t queue_count, Poller& poller,
                  Observer& observer)
      : server_(server),
        queue_count_(queue_count),
        observer_(observer),
        read_sizes_(slot_count),
        socket_registration_(poller, [this](uint32_t /*events*/) {
          Disconnect({ErrorCode::kIo, "the back end closed the connection"});
        }) {
    for (uint32_t index = 0; index < queue_count; ++index) {
      call_registrations_.emplace_back(
          poller, [this, index](uint32_t /*events*/) { HandleInterrupt(index); });
    }
  }

  void Connect() override {
    if (!front_end_) {
      if (const Status created = CreateFrontEnd(); !created) return Fail(created.error());
    }
    FileDescriptor socket = server_.CreateSocket();
    if (!socket.IsValid() || ::connect(socket.Get(), server_.GetAddress(), server_.size) != 0) {
      return Disconnect(MakeSystemError(errno, "cannot connect").error());
    }
    Status status = front_end_->Connect(std::move(socket));
    if (!status) return Disconnect(status.error());
    const Result<virtio_blk_config> config = front_end_->GetConfig();
    if (!config) return Disconnect(config.error());
    status = front_end_->StartQueues();
    if (status) {
      status = socket_registration_.SetEvents(front_end_->GetSocket().GetDescriptor(), EPOLLIN);
    }
    for (uint32_t index = 0; status && index < queue_count_; ++index) {
      // Edge-triggered, so that an interrupt costs no read.
      status = call_registrations_[index].SetEvents(front_end_->GetQueue(index).call.Get(),
                                                    EPOLLIN | EPOLLET);
    }
    if (!status) return Disconnect(status.error());
    observer_.OnConnected(config->capacity * vhost_user::kSectorSize);
  }

  void QueueRead(uint32_t slot, ByteRange range) override {
    if (!read_sizes_.at(slot)) QueueRequest(slot, VIRTIO_BLK_T_IN, range);
  }

  std::span<uint8_t> QueueWrite(uint32_t slot, ByteRange range) override {
    if (read_sizes_.at(slot)) {
      ignored_payload_.resize(range.size);
      return ignored_payload_;
    }
    QueueRequest(slot, VIRTIO_BLK_T_OUT, range);
    return front_end_->GetMemory().subspan(GetDataAddress(slot), range.size);
  }

  void SendQueued() override {
    if (std::exchange(unsent_count_, 0) == 0) return;
    for (uint32_t index = 0; index < queue_count_; ++index) {
      front_end_->GetQueue(index).PublishRequests();
    }
  }

 private:
  Status CreateFrontEnd() {
    auto front_end = FrontEnd::Create(
        {.queue_count = static_cast<uint16_t>(queue_count_),
         .queue_size = static_cast<uint16_t>(
             std::bit_ceil(DivideRoundingUp(read_sizes_.size(), queue_count_))),
         .buffer_bytes = GetControlBytes() + (read_sizes_.size() * kMaxRequestSize),
         .wait_for_input = WaitForInput});
    if (!front_end) return std::unexpected(std::move(front_end.error()));
    front_end_ = std::move(*front_end);
    return {};
  }

  uint64_t GetControlBytes() const {
    return RoundUp(read_sizes_.size() * sizeof(SlotControl), kBlockSize);
  }
  uint64_t GetControlAddress(uint32_t slot) const {
    return front_end_->GetBufferAddress() + (slot * sizeof(SlotControl));
  }
  SlotControl& GetControl(uint32_t slot) const {
    return *reinterpret_cast<SlotControl*>(&front_end_->GetMemory()[GetControlAddress(slot)]);
  }
  // The memory is sparse, so only the pages that requests use take space.
  uint64_t GetDataAddress(uint32_t slot) const {
    return front_end_->GetBufferAddress() + GetControlBytes() + (slot * kMaxRequestSize);
  }

  void QueueRequest(uint32_t slot, uint32_t type, ByteRange range) {
    WALBD_CHECK(range.size <= kMaxRequestSize);
    const bool is_read = type == VIRTIO_BLK_T_IN;
    read_sizes_[slot] = is_read ? range.size : 0;
    const uint64_t address = GetControlAddress(slot);
    const uint16_t data_flags = VRING_DESC_F_NEXT | (is_read ? VRING_DESC_F_WRITE : 0);
    SlotControl& control = GetControl(slot);
    control.descriptors = {
        vring_desc{address + offsetof(SlotControl, header), sizeof(control.header),
                   VRING_DESC_F_NEXT, 1},
        vring_desc{GetDataAddress(slot), static_cast<uint32_t>(range.size), data_flags, 2},
        vring_desc{address + offsetof(SlotControl, status), 1, VRING_DESC_F_WRITE, 0}};
    control.header = {.type = type, .sector = range.offset / vhost_user::kSectorSize};
    control.status = kStatusUnset;
    DriverQueue& queue = front_end_->GetQueue(slot % queue_count_);
    const uint16_t head = slot / queue_count_;
    queue.descriptors[head] = {address, sizeof(control.descriptors), VRING_DESC_F_INDIRECT, 0};
    queue.AddRequest(head);
    ++unsent_count_;
  }

  void HandleInterrupt(uint32_t queue_index) {
    DriverQueue& queue = front_end_->GetQueue(queue_index);
    // The limit gives the thread's other volumes a turn.
    for (size_t count = 0; count <= queue.descriptors.size(); ++count) {
      const std::optional<vring_used_elem> element = queue.TakeCompletion();
      if (!element) return SendQueued();
      const uint64_t slot = (uint64_t{element->id} * queue_count_) + queue_index;
      if (slot >= read_sizes_.size() || !read_sizes_[slot]) {
        return Fail({ErrorCode::kIo, fmt::format("used descriptor {} of queue {} is not in flight",
                                                 element->id, queue_index)});
      }
      if (const uint8_t status = GetControl(slot).status; status != VIRTIO_BLK_S_OK) {
        return Fail({ErrorCode::kIo, fmt::format("a request failed with status {}", status)});
      }
      const uint64_t read_size = *std::exchange(read_sizes_[slot], std::nullopt);
      observer_.OnCompleted(slot, front_end_->GetMemory().subspan(GetDataAddress(slot), read_size));
      if (unsent_count_ >= kSubmitBatchSize) SendQueued();
    }
    SendQueued();
    ::eventfd_write(queue.call.Get(), 1);
  }

  void Fail(Error error) {
    Close();
    observer_.OnFailed(std::move(error));
  }

  void Disconnect(Error error) {
    Close();
    observer_.OnDisconnected(std::move(error));
  }

  void Close() {
    socket_registration_.Remove();
    for (Poller::Registration& registration : call_registrations_) registration.Remove();
    if (front_end_) front_end_->Disconnect();
  }

  const Endpoint server_;
  const uint32_t queue_count_;
  Observer& observer_;
  std::unique_ptr<FrontEnd> front_end_;
  std::vector<std::optional<uint64_t>> read_sizes_;  // By slot, for requests in flight.
  std::vector<uint8_t> ignored_payload_;
  size_t unsent_count_ = 0;
  Poller::Registration socket_registration_;
  std::deque<Poller::Registration> call_registrations_;
};

}  // namespace

Result<Target> CreateVhostUserTarget(std::string name, const std::string& socket_path,
                                     uint32_t slot_count, uint32_t min_queue_count) {
  const Result<Address> address = ParseAddress("unix:" + socket_path);
  if (!address) return std::unexpected(address.error());
  const Result<std::vector<Endpoint>> servers = ResolveAddress(*address, NameLookup::kForbidden);
  if (!servers) return std::unexpected(servers.error());
  const auto queue_count =
      std::max<uint32_t>(min_queue_count, DivideRoundingUp(slot_count, vhost_user::kMaxQueueSize));
  const auto create_client = [server = servers->front(), slot_count, queue_count](
                                 Poller& poller, BlockClient::Observer& observer) {
    return std::make_unique<VhostUserClient>(server, slot_count, queue_count, poller, observer);
  };
  return Target{.name = std::move(name), .create_client = create_client};
}

}  // namespace walbd::bench
