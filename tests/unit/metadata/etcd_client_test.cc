#include <gmock/gmock.h>

#include <array>
#include <csignal>

#include "metadata/access_policy.h"
#include "metadata/protobuf.h"
#include "tests/sim/runtime/memory_key_value_store.h"
#include "tests/unit/io/recording_handler.h"
#include "tests/unit/metadata/etcd_server.h"
#include "tests/unit/metadata/real_time_fixture.h"

namespace walbd {
namespace {

using testing::HasSubstr;

class EtcdClientTest : public RealTimeFixture {
 protected:
  void CallMethod(const std::string& endpoint, const char* method, ProtobufBuilder request) {
    const auto transport = EtcdTransport::Create(*loop_, {{endpoint}, 60s}).value();
    ASSERT_TRUE(Await(transport->Call(method, request.Build(), EtcdTransport::Resend::kAlways)));
  }

  Task<> PutAndCount(std::string key, int& success_count) {
    Transaction transaction;
    transaction.mutations.push_back({std::move(key), "value"});
    const Result<Revision> revision = co_await store_->Commit(std::move(transaction));
    success_count += revision ? 1 : 0;
  }

  Task<> PutRepeatedly(std::string key) {
    int success_count = 0;
    while (true) co_await PutAndCount(key, success_count);
  }

  bool WaitForWatchError() {
    return PollUntil([this] { return watch_error_.has_value(); });
  }
};

TEST_F(EtcdClientTest, RejectsMalformedEndpoints) {
  EXPECT_EQ(CreateEtcdClient(*loop_, {}).error().code, ErrorCode::kInvalidArgument);
  for (const char* endpoint : {"", "127.0.0.1:22000", "http://127.0.0.1:22000", "https://[:port"}) {
    const auto client = CreateEtcdClient(*loop_, {.endpoints = {endpoint}});
    ASSERT_FALSE(client) << endpoint;
    EXPECT_THAT(client.error().message, HasSubstr(endpoint));
  }
}

TEST_F(EtcdClientTest, RefusedConnectionNamesTheEndpoint) {
  TestAuthority().AssumeRole(Role::kAdmin);
  const std::string endpoint = ReserveLoopbackUrl();
  store_ = CreateEtcdClient(*loop_, {.endpoints = {endpoint}}).value();
  const Error error = Put("key", "value").error();
  EXPECT_EQ(error.code, ErrorCode::kUnavailable);
  EXPECT_THAT(error.message, HasSubstr(ParseEtcdEndpoint(endpoint).value()));
}

TEST_F(EtcdClientTest, ServerWithoutTheEtcdRoleIsRefused) {
  TestAuthority authority;
  authority.AssumeRole(Role::kGateway);
  const std::string endpoint = ReserveLoopbackUrl();
  std::unique_ptr<Stream> accepted;
  const auto listener =
      loop_->Listen(ParseEtcdEndpoint(endpoint).value(), [&](std::unique_ptr<Stream> stream) {
        accepted = std::move(stream);
        accepted->Authenticate({true, {Role::kGateway}, "h2"});
      });
  store_ = CreateEtcdClient(*loop_, {.endpoints = {endpoint}}).value();
  EXPECT_THAT(Put("key", "value").error().message, HasSubstr("has the role 'gateway'"));
}

TEST_F(EtcdClientTest, AccessPolicyAgreesWithMayWriteKey) {
  EtcdServer etcd;
  const EtcdOptions options = {.endpoints = {etcd.GetEndpoint()}, .request_timeout = 60s};
  ConnectToEtcd(options);
  ASSERT_TRUE(Await(ApplyAccessPolicy(*store_, options)));
  for (const Role role :
       {Role::kAdmin, Role::kController, Role::kNode, Role::kGateway, Role::kNbdClient}) {
    etcd.GetAuthority().AssumeRole(role);
    store_ = CreateEtcdClient(*loop_, options).value();
    EXPECT_EQ(Await(store_->Get(keys::kCluster)).has_value(), role != Role::kNbdClient);
    for (const std::string key :
         {keys::kCluster, keys::kLeader, keys::kVolumePrefix, keys::kNodePrefix,
          keys::kLiveNodePrefix, keys::kNodeModePrefix, keys::kProgressPrefix, keys::kGatewayPrefix,
          keys::kTombstonePrefix, keys::kAccessPolicyPrefix}) {
      const Result<Revision> written = Put(key, "value");
      ASSERT_EQ(written.has_value(), MayWriteKey(role, key)) << GetRoleName(role) << " " << key;
      EXPECT_TRUE(written || written.error().code == ErrorCode::kPermissionDenied);
    }
  }
  Await(RecordEvents(keys::kRootPrefix, 1));
  EXPECT_THAT(watch_error_->message, HasSubstr("permission denied"));
}

TEST_F(EtcdClientTest, ReadKeysReturnsAbsentKeysInOrder) {
  const EtcdServer etcd;
  ConnectToEtcd({.endpoints = {etcd.GetEndpoint()}, .request_timeout = 60s});
  const Revision revision = Put("b", "value").value();
  EXPECT_THAT(Await(store_->ReadKeys({"c", "b", "a"})).value(),
              testing::ElementsAre(KeyValue{"c", "", 0}, KeyValue{"b", "value", revision},
                                   KeyValue{"a", "", 0}));
}

TEST_F(EtcdClientTest, UnsentTransactionMovesToTheNextEndpoint) {
  const EtcdServer etcd;
  ConnectToEtcd({.endpoints = {etcd.GetEndpoint()}});
  store_ = CreateEtcdClient(*loop_, {.endpoints = {ReserveLoopbackUrl(), etcd.GetEndpoint() + "/"},
                                     .request_timeout = 60s})
               .value();
  EXPECT_TRUE(Put("key", "value"));
}

TEST_F(EtcdClientTest, EndpointsAreTriedInARingFromTheFirstIndex) {
  TestAuthority().AssumeRole(Role::kAdmin);
  const EtcdOptions options = {.endpoints = {ReserveLoopbackUrl(), ReserveLoopbackUrl()},
                               .first_endpoint_index = 3};
  store_ = CreateEtcdClient(*loop_, options).value();
  // The error names the endpoint that was tried last.
  EXPECT_THAT(Put("key", "value").error().message,
              HasSubstr(ParseEtcdEndpoint(options.endpoints[0]).value()));
}

TEST_F(EtcdClientTest, TransactionThatGoAwayExcludesMovesToTheNextEndpoint) {
  EtcdServer etcd;
  ConnectToEtcd({.endpoints = {etcd.GetEndpoint()}});
  etcd.GetAuthority().AssumeRole(Role::kEtcd);
  static constexpr std::array<uint8_t, 9> kSettingsFrame = {0, 0, 0, 4};
  static constexpr std::array<uint8_t, 17> kGoAwayFrame = {0, 0, 8, 7};  // Its last stream id is 0.
  RecordingHandler server;
  server.on_receive = [&](const Buffer& data) -> StreamHandler::Consumption {
    if (std::ranges::search(data.span(), std::string_view("payload")).empty()) return {};
    server.stream->Send(Buffer::CopyFrom(kGoAwayFrame));
    return {data.size(), 0};
  };
  const std::string endpoint = ReserveLoopbackUrl();
  const auto listener =
      loop_->Listen(ParseEtcdEndpoint(endpoint).value(), [&](std::unique_ptr<Stream> stream) {
        server.error.reset();
        server.Attach(std::move(stream));
        server.stream->Authenticate({true, {Role::kEtcd}, "h2"});
        server.stream->Send(Buffer::CopyFrom(kSettingsFrame));
      });
  store_ = CreateEtcdClient(*loop_, {{endpoint, etcd.GetEndpoint()}, 60s}).value();
  EXPECT_TRUE(Put("key", "payload"));
}

TEST_F(EtcdClientTest, MemberWithoutALeaderEndsTheWatchAndPassesOnATransaction) {
  const EtcdServer isolated;
  ConnectToEtcd({.endpoints = {isolated.GetEndpoint()}, .request_timeout = 60s});
  tasks_.Spawn(RecordEvents("p/", 1));
  ASSERT_TRUE(Put("p/a", "value") && PollUntil([this] { return !events_.empty(); }));
  // A second member that never starts takes the quorum away.
  CallMethod(isolated.GetEndpoint(), "Cluster/MemberAdd",
             ProtobufBuilder().AddBytes(1, ReserveLoopbackUrl()));
  ASSERT_TRUE(WaitForWatchError());
  EXPECT_THAT(watch_error_->message, HasSubstr("no leader"));

  const std::string next_endpoint = ReserveLoopbackUrl();
  store_ = CreateEtcdClient(*loop_, {{isolated.GetEndpoint(), next_endpoint}, 60s}).value();
  EXPECT_THAT(Put("key", "value").error().message,
              HasSubstr(ParseEtcdEndpoint(next_endpoint).value()));
}

TEST_F(EtcdClientTest, ReadPrefixReturnsOneRevisionDespiteConcurrentWrites) {
  const EtcdServer etcd;
  ConnectToEtcd({.endpoints = {etcd.GetEndpoint()}, .request_timeout = 60s});
  PutNumberedKeys("p/", 70 * kMaxTransactionSize);
  tasks_.Spawn(PutRepeatedly("p/last"));
  for (int attempt = 0; attempt < 5; ++attempt) {
    const RangePage page = Await(store_->ReadPrefix("p/")).value();
    EXPECT_LE(page.entries.back().revision, page.revision);
  }
}

TEST_F(EtcdClientTest, PausedServerTimesOutAndEndsTheWatch) {
  const EtcdServer etcd;
  ConnectToEtcd({.endpoints = {etcd.GetEndpoint()}, .request_timeout = 500ms});
  tasks_.Spawn(RecordEvents("p/", 1));
  etcd.SendSignal(SIGSTOP);
  ASSERT_TRUE(PollUntil([this] { return !Put("key", "value"); }));
  EXPECT_EQ(Put("key", "value").error().code, ErrorCode::kTimeout);
  EXPECT_TRUE(WaitForWatchError());
  etcd.SendSignal(SIGCONT);
  WaitUntilServing();
}

TEST_F(EtcdClientTest, RestartEndsTheWatchAndKeepsTheData) {
  EtcdServer etcd;
  ConnectToEtcd({.endpoints = {etcd.GetEndpoint()}, .request_timeout = 60s});
  tasks_.Spawn(RecordEvents("p/", Put("key", "value").value()));
  etcd.Kill();
  EXPECT_TRUE(WaitForWatchError());
  etcd.Start();
  WaitUntilServing();
  EXPECT_EQ(Get("key").value, "value");
}

TEST_F(EtcdClientTest, WatchFromACompactedOrFutureRevisionFails) {
  const EtcdServer etcd;
  ConnectToEtcd({.endpoints = {etcd.GetEndpoint()}, .request_timeout = 60s});
  const Revision revision = Put("p/a", "1").value();
  ASSERT_TRUE(Put("p/a", "2") && Put("p/a", "3"));
  CallMethod(etcd.GetEndpoint(), "KV/Compact", ProtobufBuilder().AddInteger(1, revision + 2));
  Await(RecordEvents("p/", revision));
  EXPECT_THAT(watch_error_->message, HasSubstr("compacted"));
  Await(RecordEvents("p/", revision + 100));
  EXPECT_THAT(watch_error_->message, HasSubstr("went back"));
  EXPECT_TRUE(events_.empty());
}

TEST_F(EtcdClientTest, ConcurrentRequestsCompleteAndCancellationIsSafe) {
  constexpr int kRequestCount = 300;
  const EtcdServer etcd;
  ConnectToEtcd({.endpoints = {etcd.GetEndpoint()}, .request_timeout = 60s});
  int success_count = 0;
  for (int index = 0; index < kRequestCount; ++index) {
    tasks_.Spawn(PutAndCount("canceled", success_count));
  }
  Await(Sleep(*loop_, 1ms));
  tasks_.CancelAll();
  success_count = 0;
  for (int index = 0; index < kRequestCount; ++index) {
    tasks_.Spawn(PutAndCount(fmt::format("p/{}", index), success_count));
  }
  ASSERT_TRUE(PollUntil([this] { return tasks_.GetTaskCount() == 0; }));
  EXPECT_EQ(success_count, kRequestCount);
  EXPECT_EQ(Await(store_->ReadPrefix("p/")).value().entries.size(), kRequestCount);
}

}  // namespace
}  // namespace walbd
