// A store and a client of releases with different wire versions.

#include <gmock/gmock.h>

#include "protocol/authorization.h"
#include "tests/sim/scenarios/scenario.h"
#include "tests/sim/scenarios/warning_log.h"
#include "tests/unit/protocol/recording_channel.h"

namespace walbd::sim {
namespace {

using testing::HasSubstr;

TEST(WireVersionTest, StoreRefusesAnotherVersionAndWarnsOnce) {
  Scenario scenario(0);
  WarningLog log;
  Process& process = scenario.GetAdmin().GetProcess();
  const std::string expected_text =
      fmt::format("the client uses wire version {} and the store uses wire version {}",
                  kWireVersion + 1, kWireVersion);
  for (int attempt = 0; attempt < 3; ++attempt) {
    std::unique_ptr<Stream> owned_stream = process.Connect(scenario.GetNode(kA).GetAddress());
    Stream& stream = *owned_stream;
    stream.Authenticate(kStoreClientAuthentication);
    RecordingChannel client(process, std::move(owned_stream));
    // A client does not wait for an answer to its hello, and its frames may be of unknown types.
    client.channel->Send(0, Hello{.wire_version = kWireVersion + 1});
    client.channel->Send(1, GetStatusRequest());
    std::fill_n(stream.AllocateSendBytes(sizeof(FrameHeader)), sizeof(FrameHeader), 0xff);
    scenario.WaitUntil("the store closes the connection", [&] { return client.error.has_value(); });
    ASSERT_EQ(client.messages.size(), 1);
    const Error& error = std::get<ErrorReply>(client.messages.front().second).error;
    EXPECT_EQ(error.code, ErrorCode::kUnsupported);
    EXPECT_THAT(error.message, HasSubstr(expected_text));
  }
  EXPECT_THAT(log.GetText(), HasSubstr(expected_text));
  EXPECT_EQ(std::ranges::count(log.GetText(), '\n'), 1);
}

}  // namespace
}  // namespace walbd::sim
