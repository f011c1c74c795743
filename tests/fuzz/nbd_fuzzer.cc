// Sends arbitrary bytes, options and requests to the NBD server on several connections. Afterwards
// a new client must still be able to write and read.

#include <array>
#include <memory>
#include <string>

#include "tests/fuzz/fuzz_input.h"
#include "tests/unit/gateway/gateway_fixture.h"

namespace walbd::fuzz {
namespace {

using nbd::TestClient;

enum class Step : uint8_t {
  kConnect,
  kAttach,
  kClose,
  kSendBytes,
  kSendOption,
  kSendExportOption,
  kSendRequest,
  kPauseClient,
  kSetFaults,
  kRun,
  kLast = kRun,
};

std::string TakeString(FuzzInput& input) {
  const ByteSpan bytes = input.TakeBytes(input.Take());
  return {bytes.begin(), bytes.end()};
}

class NbdFuzzer final : public nbd::GatewayFixture {
 public:
  explicit NbdFuzzer(FuzzInput& input) : input_(input) {}

  void TestBody() override {
    clients_ = {Attach(), ConnectAndGreet(), nullptr};
    for (int count = 0; count < kMaxStepCount && !input_.IsEmpty(); ++count) {
      RunStep();
      if (input_.TakeBool()) simulation.RunFor(1ms);
    }
    simulation.RunFor(1ms);
    clients_ = {};
    disk.has_quorum = true;
    disk.io_error.reset();
    simulation.RunFor(1s);
    const std::unique_ptr<TestClient> client = Attach();
    EXPECT_EQ(client->Write(1, "data"), nbd::ReplyError::kNone);
    EXPECT_EQ(client->Read(1, 4), "data");
  }

 private:
  static constexpr int kMaxStepCount = 64;

  void RunStep() {
    const auto step = input_.TakeEnum<Step>();
    std::unique_ptr<TestClient>& client = clients_[input_.Take() % clients_.size()];
    if (step == Step::kConnect) {
      client = input_.TakeBool() ? Connect() : ConnectAndGreet();
    } else if (step == Step::kAttach && disk.has_quorum) {
      client = Attach("disk", input_.TakeBool());
    } else if (step == Step::kClose) {
      client.reset();
    } else if (step == Step::kSetFaults) {
      disk.has_quorum = input_.TakeBool();
      disk.is_newest_first = input_.TakeBool();
      disk.io_error = input_.TakeBool() ? std::optional(Error{.message = "damaged"}) : std::nullopt;
    } else if (step == Step::kRun) {
      // MemoryWriter polls while it has no quorum, which makes long runs slow.
      simulation.RunFor(10us * (1 << (input_.Take() % (disk.has_quorum ? 23 : 14))));
    } else if (client) {
      RunClientStep(step, *client);
    }
  }

  void RunClientStep(Step step, TestClient& client) {
    if (step == Step::kSendBytes) {
      client.SendBytes(TakeString(input_));
    } else if (step == Step::kSendOption || step == Step::kSendExportOption) {
      const auto option = static_cast<nbd::Option>(input_.Take() % 12);
      const std::string prefix = step == Step::kSendExportOption ? nbd::EncodeString("disk") : "";
      // Zeros are the shortest well-formed continuation of most options.
      const std::string suffix =
          input_.TakeBool() ? TakeString(input_) : std::string(input_.Take() % 8, '\0');
      client.SendOption(option, prefix + suffix);
    } else if (step == Step::kSendRequest) {
      SendRequest(client);
    } else if (step == Step::kPauseClient) {
      client.GetStream().SetReceivePaused(input_.TakeBool());
    }
  }

  void SendRequest(TestClient& client) {
    const nbd::TestRequest request{
        .command = static_cast<nbd::Command>(input_.Take() % 10),
        .offset = IntegerMutation(input_).Apply(kVolumeSize - kBlockSize),
        .size = static_cast<uint32_t>(IntegerMutation(input_).Apply(kBlockSize)),
        .flags = static_cast<uint16_t>(input_.TakeBool() ? 1 << (input_.Take() % 16) : 0)};
    const bool has_payload = request.command == nbd::Command::kWrite && request.size <= kMiB;
    // Many small requests reach the connection's limit on outstanding requests.
    const int repeat_count = input_.Take() == UINT8_MAX && request.size <= 512 ? 1100 : 1;
    for (int count = 0; count < repeat_count; ++count) {
      client.SendRequest(request);
      if (has_payload) client.SendBytes(std::string(request.size, 'x'));
    }
  }

  FuzzInput& input_;
  std::array<std::unique_ptr<TestClient>, 3> clients_;
};

}  // namespace

void RunFuzzInput(FuzzInput& input) { NbdFuzzer(input).TestBody(); }

}  // namespace walbd::fuzz
