#include <gmock/gmock.h>

#include <csignal>
#include <cstdlib>

#include "metadata/http_client.h"
#include "tests/unit/metadata/etcd_server.h"
#include "tests/unit/metadata/real_time_fixture.h"

namespace walbd {
namespace {

using testing::HasSubstr;

// Answers one request with fixed bytes.
class FixedResponder : public StreamHandler {
 public:
  FixedResponder(std::unique_ptr<Stream> stream, std::string response)
      : stream_(std::move(stream)), response_(std::move(response)) {
    stream_->SetHandler(this);
  }

  Consumption OnReceive(const Buffer& data) override {
    const std::string response = std::exchange(response_, "");
    if (!response.empty()) std::ranges::copy(response, stream_->AllocateSendBytes(response.size()));
    return {.consumed_bytes = data.size()};
  }
  void OnClosed(const Error& /*error*/) override {}

 private:
  std::unique_ptr<Stream> stream_;
  std::string response_;
};

class EtcdClientTest : public RealTimeFixture {
 protected:
  Task<> Compact(std::string endpoint, Revision revision) {
    CURL* transfer_template = curl_easy_init();
    curl_easy_setopt(transfer_template, CURLOPT_PROXY, "");
    const auto http = HttpClient::Create(*loop_, transfer_template).value();
    HttpPost post(*http, endpoint + "/v3/kv/compaction",
                  fmt::format(R"({{"revision": {}}})", revision), 60s);
    while (!post.IsFinished()) co_await post.WaitForProgress();
  }

  Task<> PutAndCount(std::string key, int& success_count) {
    Transaction transaction;
    transaction.mutations.push_back({std::move(key), "value"});
    const Result<Revision> revision = co_await store_->Commit(std::move(transaction));
    success_count += revision ? 1 : 0;
  }

  bool WaitForWatchError() {
    return PollUntil([this] { return watch_error_.has_value(); });
  }
};

TEST_F(EtcdClientTest, RejectsMalformedEndpoints) {
  EXPECT_EQ(CreateEtcdClient(*loop_, {}).error().code, ErrorCode::kInvalidArgument);
  for (const char* endpoint : {"", "127.0.0.1:22000", "ftp://127.0.0.1:22000", "http://[:port"}) {
    const auto client = CreateEtcdClient(*loop_, {.endpoints = {endpoint}});
    ASSERT_FALSE(client) << endpoint;
    EXPECT_THAT(client.error().message, HasSubstr(endpoint));
  }
}

TEST_F(EtcdClientTest, RefusedConnectionNamesTheEndpoint) {
  const std::string endpoint = ReserveLoopbackUrl();
  store_ = CreateEtcdClient(*loop_, {.endpoints = {endpoint}}).value();
  const Error error = Put("key", "value").error();
  EXPECT_EQ(error.code, ErrorCode::kUnavailable);
  EXPECT_THAT(error.message, HasSubstr(endpoint));
}

TEST_F(EtcdClientTest, MalformedReplyIsAnErrorAndNotAConflictOrAnEmptyRange) {
  for (const std::string body : {"<html>", "{}", "[]", R"({"header": {"revision": 1}})"}) {
    const std::string endpoint = ReserveLoopbackUrl();
    const std::string response = fmt::format(
        "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{}", body.size(), body);
    std::list<FixedResponder> responders;
    const auto listener = loop_->Listen(endpoint.substr(std::string_view("http://").size()),
                                        [&](std::unique_ptr<Stream> stream) {
                                          responders.emplace_back(std::move(stream), response);
                                        });
    ASSERT_TRUE(listener);
    store_ = CreateEtcdClient(*loop_, {.endpoints = {endpoint}, .request_timeout = 60s}).value();
    EXPECT_THAT(Put("key", "value").error().message, HasSubstr("malformed reply")) << body;
    EXPECT_THAT(Await(store_->Get("key")).error().message, HasSubstr("malformed reply")) << body;
  }
}

TEST_F(EtcdClientTest, UnsentTransactionMovesToTheNextEndpoint) {
  const EtcdServer etcd;
  ConnectToEtcd({.endpoints = {etcd.GetEndpoint()}});
  store_ = CreateEtcdClient(*loop_, {.endpoints = {ReserveLoopbackUrl(), etcd.GetEndpoint() + "/"},
                                     .request_timeout = 60s})
               .value();
  EXPECT_TRUE(Put("key", "value"));
}

TEST_F(EtcdClientTest, IgnoresProxyVariables) {
  const EtcdServer etcd;
  ::setenv("http_proxy", ReserveLoopbackUrl().c_str(), 1);
  ::unsetenv("no_proxy");
  ::unsetenv("NO_PROXY");
  ConnectToEtcd({.endpoints = {etcd.GetEndpoint()}});
  ::unsetenv("http_proxy");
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
  Await(Compact(etcd.GetEndpoint(), revision + 2));
  Await(RecordEvents("p/", revision));
  EXPECT_THAT(watch_error_->message, HasSubstr("compacted"));
  Await(RecordEvents("p/", revision + 100));
  EXPECT_THAT(watch_error_->message, HasSubstr("went back"));
  EXPECT_TRUE(events_.empty());
}

TEST_F(EtcdClientTest, MoreRequestsThanConnectionsCompleteAndCancellationIsSafe) {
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
