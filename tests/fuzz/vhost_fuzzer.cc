// Changes the requests, rings, memory and messages of two vhost-user front ends, and restarts the
// gateway. Afterwards a new guest must still be able to write and read.

#include <sys/eventfd.h>

#include <array>
#include <memory>
#include <tuple>

#include "tests/fuzz/fuzz_input.h"
#include "tests/unit/gateway/vhost_user_fixture.h"

namespace walbd::fuzz {
namespace {

using vhost_user::FrontEnd;
using vhost_user::GetBytes;
using vhost_user::RequestType;
using vhost_user::TestGuest;

enum class Step : uint8_t {
  kSubmitRequest,
  kChangeRings,
  kSendMessage,
  kTruncateMemory,
  kReconnect,
  kRestartGateway,
  kSetFaults,
  kLast = kSetFaults,
};

class VhostFuzzer final : public vhost_user::VhostUserFixture {
 public:
  explicit VhostFuzzer(FuzzInput& input) : input_(input) {}

  void TestBody() override {
    for (auto& guest : guests_) {
      const uint64_t removed_features = input_.TakeBool() ? vhost_user::kFeatureEventIndex : 0;
      guest = StartGuest({.queue_count = kQueueCount,
                          .queue_size = kQueueSize,
                          .features = FrontEnd::Options().features & ~removed_features});
    }
    for (int count = 0; count < kMaxStepCount && !input_.IsEmpty(); ++count) {
      RunStep(*guests_[input_.Take() % 8 == 0 ? 1 : 0]);
      RunIterations(input_.Take() % 4);
    }
    RunIterations();
    guests_ = {};
    disk.has_quorum = true;
    disk.io_error.reset();
    RunIterations();
    ExpectWorkingDisk(*StartGuest());
  }

 private:
  static constexpr int kMaxStepCount = 64;
  static constexpr uint16_t kQueueCount = 2;
  static constexpr uint16_t kQueueSize = 16;

  void RunStep(TestGuest& guest) {
    FrontEnd& front_end = guest.GetFrontEnd();
    switch (input_.TakeEnum<Step>()) {
      case Step::kSubmitRequest:
        SubmitRequest(guest);
        break;
      case Step::kChangeRings: {
        vhost_user::DriverQueue& queue = front_end.GetQueue(input_.Take() % kQueueCount);
        const std::array<void*, 3> rings = {queue.descriptors.data(), &queue.available,
                                            &queue.used};
        ChangeBytes({static_cast<uint8_t*>(rings[input_.Take() % rings.size()]), 256});
        ::eventfd_write(queue.kick.Get(), 1);
        break;
      }
      case Step::kSendMessage:
        SendMessage(front_end);
        break;
      case Step::kTruncateMemory:
        EXPECT_EQ(::ftruncate(front_end.GetMemoryFile().Get(), input_.Take() * kKiB), 0);
        break;
      case Step::kReconnect:
        // Both fail if the guest's memory or rings are no longer valid.
        if (front_end.Connect(OpenSocket())) std::ignore = front_end.StartQueues();
        break;
      case Step::kRestartGateway:
        RestartGateway();
        break;
      case Step::kSetFaults:
        disk.has_quorum = input_.TakeBool();
        disk.is_newest_first = input_.TakeBool();
        disk.io_error = input_.TakeBool() ? std::optional(Error{}) : std::nullopt;
        break;
    }
  }

  // Changes up to three aligned 32-bit or 64-bit fields.
  void ChangeBytes(std::span<uint8_t> bytes) {
    for (int count = input_.Take() % 4; count > 0; --count) {
      const size_t size = input_.TakeBool() ? sizeof(uint64_t) : sizeof(uint32_t);
      if (bytes.size() < size) return;
      uint8_t* field = &bytes[input_.Take() % (bytes.size() / size) * size];
      uint64_t value = 0;
      std::memcpy(&value, field, size);
      value = IntegerMutation(input_).Apply(value);
      std::memcpy(field, &value, size);
    }
  }

  void SubmitRequest(TestGuest& guest) {
    constexpr std::array kDataSizes = {0, 16, 20, 512, 8192};
    const uint32_t type = input_.Take() % 15;
    const uint64_t sector =
        IntegerMutation(input_).Apply(kVolumeSize / vhost_user::kSectorSize - 1);
    const std::string data(kDataSizes[input_.Take() % kDataSizes.size()], 0);
    vhost_user::TestRequest request = guest.Build(type, sector, data, input_.Take() % kQueueCount);
    if (input_.TakeBool()) guest.MakeIndirect(request);
    ChangeBytes(request.data);
    ChangeBytes(
        {reinterpret_cast<uint8_t*>(request.descriptors.data()), request.descriptors.size_bytes()});
    guest.Submit(request);
  }

  // Starts from a valid message of the chosen type.
  void SendMessage(FrontEnd& front_end) {
    const auto type = static_cast<RequestType>(input_.Take() % 34);
    const uint64_t memory_size = front_end.GetMemory().size();
    const uint32_t queue_index = input_.Take() % kQueueCount;
    std::vector<uint8_t> payload;
    const auto assign = [&payload](const auto& value) {
      payload.assign(GetBytes(value).begin(), GetBytes(value).end());
    };
    if (type == RequestType::kSetMemoryTable) {
      const auto user_address = reinterpret_cast<uintptr_t>(front_end.GetMemory().data());
      assign(vhost_user::MemoryTable{.region_count = 1,
                                     .regions = {{{0, memory_size, user_address}}}});
    } else if (type == RequestType::kSetFeatures) {
      assign(FrontEnd::Options().features | vhost_user::kFeatureLogAll);
    } else if (type == RequestType::kSetQueueAddresses) {
      assign(front_end.GetQueueAddresses(queue_index));
    } else if (type == RequestType::kSetLogBase || type >= RequestType::kGetInflightRegion) {
      // The area overlaps the rings, so that kChangeRings changes it too.
      assign(vhost_user::InflightDescription{4096, 0, kQueueCount, kQueueSize});
    } else if (type == RequestType::kGetConfig || type == RequestType::kSetConfig) {
      assign(vhost_user::ConfigRange{.size = sizeof(virtio_blk_config)});
    } else {
      assign(vhost_vring_state{queue_index, input_.Take()});
    }
    ChangeBytes(payload);
    const int descriptor = input_.TakeBool() ? front_end.GetMemoryFile().Get()
                                             : front_end.GetQueue(queue_index).kick.Get();
    const std::vector descriptors(input_.Take() % 3, descriptor);
    // It fails once the gateway has closed the connection.
    std::ignore = front_end.GetSocket().Send({type, vhost_user::kVersion | (input_.Take() & 0xcU)},
                                             payload, descriptors);
  }

  FuzzInput& input_;
  std::array<std::unique_ptr<TestGuest>, 2> guests_;
};

}  // namespace

void RunFuzzInput(FuzzInput& input) { VhostFuzzer(input).TestBody(); }

}  // namespace walbd::fuzz
