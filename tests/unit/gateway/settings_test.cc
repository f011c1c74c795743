// Rate limits, read-only exports and growth, as an NBD client sees them.

#include <gmock/gmock.h>

#include "tests/unit/gateway/gateway_fixture.h"

namespace walbd::nbd {
namespace {

class SettingsTest : public GatewayFixture {
 protected:
  // The attached writer learns of the change as it would from a replica.
  void ChangeSettings(const VolumeSettings& settings) {
    VolumeRecord record = GetRecord("disk");
    ++record.layout.generation;
    record.layout.settings = settings;
    UpdateRecord(record);
    if (disk.writer != nullptr) disk.writer->UpdateLayout(record.layout);
  }

  // Returns the seconds that `count` copies of `request` take at a queue depth of 16.
  double MeasureSeconds(TestClient& client, const TestRequest& request, int count) {
    constexpr int kQueueDepth = 16;
    const TimePoint start_time = simulation.GetTime();
    for (int index = 0; index < count + kQueueDepth; ++index) {
      if (index >= kQueueDepth) {
        EXPECT_EQ(client.ReceiveReply().error, ReplyError::kNone);
      }
      if (index >= count) continue;
      if (request.command == Command::kWrite) {
        client.SendWrite(0, std::string(request.size, 'x'));
      } else {
        client.SendRequest(request);
      }
    }
    return std::chrono::duration<double>(simulation.GetTime() - start_time).count();
  }

  bool IsAdvertisedReadOnly(std::string_view name) {
    const auto replies =
        ConnectAndGreet()->CallOption(Option::kInfo, TestClient::EncodeExportRequest(name));
    return (replies.at(0).data.back() & kExportReadOnly) != 0;
  }

  static constexpr TestRequest kSmallRead{Command::kRead, 0, 512};
  static constexpr TestRequest kTrim{Command::kTrim, 0, kVolumeSize};
};

TEST_F(SettingsTest, RequestRateMatchesItsLimit) {
  const auto client = Attach();
  for (const int rate : {20, 1000, 20'000}) {
    ChangeSettings({.request_limit = {.per_second = static_cast<uint64_t>(rate)}});
    MeasureSeconds(*client, kSmallRead, rate);
    EXPECT_NEAR(MeasureSeconds(*client, kSmallRead, 2 * rate), 2, 0.02) << rate;
  }
}

TEST_F(SettingsTest, ReadsAndWritesShareTheByteLimitAndZeroingIsFree) {
  ChangeSettings({.byte_limit = {.per_second = kMiB}});
  const auto client = Attach();
  // Each request is larger than the bucket.
  MeasureSeconds(*client, {Command::kRead, 0, kMiB / 4}, 4);
  EXPECT_NEAR(MeasureSeconds(*client, {Command::kRead, 0, kMiB / 4}, 8), 2, 0.02);
  EXPECT_NEAR(MeasureSeconds(*client, {Command::kWrite, 0, kMiB / 4}, 8), 2, 0.02);
  EXPECT_LT(MeasureSeconds(*client, kTrim, 100), 0.3);
}

TEST_F(SettingsTest, BurstRefillsWhileIdleAndIsSharedByConnections) {
  ChangeSettings({.request_limit = {.per_second = 100, .burst = 500}});
  const auto first = Attach();
  const auto second = Attach();
  for (int round = 0; round < 2; ++round) {
    const double burst_seconds = MeasureSeconds(*first, kSmallRead, 500);
    EXPECT_LT(burst_seconds, 0.1);
    EXPECT_NEAR(burst_seconds + MeasureSeconds(*second, kSmallRead, 100), 1, 0.02);
    simulation.RunFor(60s);
  }
}

TEST_F(SettingsTest, RemovingALimitReleasesQueuedRequestsInOrder) {
  ChangeSettings({.request_limit = {.per_second = 1}});
  const auto client = Attach();
  for (const char* data : {"1", "2", "3", "4"}) client->SendWrite(0, data);
  simulation.RunFor(10ms);
  EXPECT_EQ(disk.bytes[0], '1');
  ChangeSettings({});
  simulation.RunFor(10ms);
  EXPECT_EQ(disk.bytes[0], '4');
}

TEST_F(SettingsTest, R11ThrottledWriteOfAClosedConnectionPrecedesItsReplacement) {
  ChangeSettings({.request_limit = {.per_second = 10}});
  auto client = Attach();
  for (int count = 0; count < 5; ++count) client->SendWrite(0, "old");
  simulation.RunFor(10ms);
  client.reset();
  client = Attach();
  client->SendWrite(0, "new");
  simulation.RunFor(5s);
  EXPECT_EQ(client->ReceiveReply().error, ReplyError::kNone);
  EXPECT_EQ(client->Read(0, 3), "new");
}

TEST_F(SettingsTest, ReadOnlyExportRefusesWritesBesideAWritableOne) {
  const auto writable = Attach();
  const auto read_only = Attach("disk@ro");
  EXPECT_FALSE(IsAdvertisedReadOnly("disk"));
  EXPECT_TRUE(IsAdvertisedReadOnly("disk@ro"));
  EXPECT_EQ(writable->Write(0, "data"), ReplyError::kNone);
  EXPECT_EQ(read_only->Write(0, "next"), ReplyError::kPermission);
  EXPECT_EQ(read_only->Call(kTrim).error, ReplyError::kPermission);
  EXPECT_EQ(read_only->Read(0, 4), "data");
  EXPECT_EQ(disk.created_writer_count, 1);
}

TEST_F(SettingsTest, ReadOnlyVolumeRefusesTheWritesOfEveryConnection) {
  const auto client = Attach();
  client->Write(0, "data");
  ChangeSettings({.is_read_only = true});
  EXPECT_TRUE(IsAdvertisedReadOnly("disk"));
  EXPECT_EQ(client->Write(0, "next"), ReplyError::kPermission);
  EXPECT_EQ(Attach()->Call({Command::kWriteZeroes, 0, 4}).error, ReplyError::kPermission);
  EXPECT_EQ(client->Read(0, 4), "data");
}

TEST_F(SettingsTest, ConnectionThatWasAdvertisedAsReadOnlyStaysReadOnly) {
  ChangeSettings({.is_read_only = true});
  const auto client = Attach();
  ChangeSettings({});
  EXPECT_EQ(Attach()->Write(0, "data"), ReplyError::kNone);
  EXPECT_EQ(client->Write(0, "next"), ReplyError::kPermission);
}

TEST_F(SettingsTest, OpenConnectionMayUseTheSpaceThatWasAdded) {
  const auto client = Attach();
  EXPECT_EQ(client->Write(kVolumeSize, "data"), ReplyError::kNoSpace);
  VolumeLayout layout = disk.writer->GetLayout();
  ++layout.generation;
  layout.size_bytes *= 2;
  disk.writer->UpdateLayout(layout);
  EXPECT_EQ(client->Write(kVolumeSize, "data"), ReplyError::kNone);
}

TEST_F(SettingsTest, IncompleteImportIsNotExported) {
  ChangeSettings({.is_importing = true});
  const auto client = ConnectAndGreet();
  EXPECT_THAT(client->Go("disk").data, testing::HasSubstr("being imported"));
  EXPECT_EQ(client->CallOption(Option::kList).size(), 1);
}

TEST_F(SettingsTest, BandwidthDebtOutlastsTheSession) {
  ChangeSettings({.byte_limit = {.per_second = kVolumeSize / 8}});
  EXPECT_LT(MeasureSeconds(*Attach(), {Command::kWrite, 0, kVolumeSize}, 1), 1);
  simulation.RunFor(100ms);
  ASSERT_EQ(disk.writer, nullptr);
  const size_t first_worker_index = worker_indexes["disk"];
  for (const char* name : {"unused", "other"}) CreateVolume(name);
  const auto other_client = Attach("other");  // It prefers the same worker as "disk".
  EXPECT_GT(MeasureSeconds(*Attach(), kSmallRead, 1), 7);
  EXPECT_NE(worker_indexes["disk"], first_worker_index);
}

}  // namespace
}  // namespace walbd::nbd
