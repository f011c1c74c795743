#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "cli/bench/bench_command.h"
#include "load_generator/benchmark.h"
#include "load_generator/nbd_client.h"
#include "load_generator/nbd_uri.h"
#include "load_generator/report.h"
#include "tests/unit/cli/bench_test_server.h"

namespace walbd::bench {
namespace {

using testing::HasSubstr;
using Fault = TestNbdServer::Fault;

// The measurement ends after a number of requests, so that no result depends on speed.
class BenchRunTest : public testing::Test {
 protected:
  BenchmarkResult RunWorkload(const std::function<Fault(uint64_t)>& select_fault) {
    interrupt_count_ = 0;
    const TestNbdServer server([&](uint64_t request_index) {
      if (request_index == last_request_index_) ++interrupt_count_;
      return select_fault(request_index);
    });
    const std::vector<Target> targets = {
        CreateNbdTarget("volume",
                        fmt::format("nbd+unix:///{}?socket={}", name_, server.GetSocketPath()))
            .value()};
    return RunBenchmark(workload_, targets, interrupt_count_, [](std::string_view) {});
  }

  BenchmarkResult RunWithFault(Fault fault, uint64_t faulty_index) {
    return RunWorkload([=](uint64_t request_index) {
      return request_index == faulty_index ? fault : Fault::kNone;
    });
  }

  BenchmarkResult RunWithoutFault() { return RunWithFault(Fault::kNone, 0); }

  static std::string GetErrorMessage(const BenchmarkResult& result) {
    return result.status ? "" : result.status.error().message;
  }

  Workload workload_{.read_percent = 50,
                     .prefill_passes = 1,
                     .warmup_seconds = 0,
                     .duration_seconds = 1000,
                     .reads_back = true};
  std::string name_ = "a%20b";
  uint64_t last_request_index_ = 500;
  std::atomic<int> interrupt_count_ = 0;
};

TEST_F(BenchRunTest, EveryPatternAndBlockSizeVerifiesAgainstACorrectServer) {
  for (const auto& [name, pattern] : GetPatternsByName()) {
    for (const uint64_t block_size : {1536, 4096, 16384}) {
      workload_.pattern = pattern;
      workload_.block_size = block_size;
      const BenchmarkResult result = RunWithoutFault();
      EXPECT_EQ(GetErrorMessage(result), "") << name << " " << block_size;
      EXPECT_GT(result.statistics.writes.request_count, 100U);
      EXPECT_GT(result.statistics.verified_unit_count, 100U);
      EXPECT_EQ(result.statistics.unverified_unit_count, 0U);
    }
  }
}

TEST_F(BenchRunTest, ReadBackFindsALostWrite) {
  workload_.read_percent = 0;
  workload_.pattern = Pattern::kHotBlock;
  const BenchmarkResult result = RunWithFault(Fault::kIgnoreWrite, 0);  // The prefill.
  EXPECT_EQ(result.statistics.mismatch_count, (TestNbdServer::kSizeBytes / kBlockSize) - 1);
  EXPECT_THAT(GetErrorMessage(result), HasSubstr("at offset 4096"));
}

TEST_F(BenchRunTest, RequestsAreResentAfterADisconnect) {
  const BenchmarkResult result = RunWorkload([](uint64_t request_index) {
    return request_index % 100 == 0 && request_index < 500 ? Fault::kDisconnect : Fault::kNone;
  });
  EXPECT_EQ(GetErrorMessage(result), "");
  EXPECT_EQ(result.statistics.reconnect_count, 5U);
}

TEST_F(BenchRunTest, ServerErrorsFailTheRun) {
  EXPECT_THAT(GetErrorMessage(RunWithFault(Fault::kError, 10)), HasSubstr("NBD error 5"));
  EXPECT_THAT(GetErrorMessage(RunWithFault(Fault::kWrongCookie, 10)), HasSubstr("cookie"));
  name_ = "other";
  EXPECT_THAT(GetErrorMessage(RunWithoutFault()), HasSubstr("unknown export"));
}

TEST_F(BenchRunTest, MissingReplyTimesOut) {
  workload_.timeout_seconds = 0.2;
  EXPECT_THAT(GetErrorMessage(RunWithFault(Fault::kNoReply, 10)), HasSubstr("--timeout"));
}

TEST_F(BenchRunTest, SpanAboveTheVolumeSizeIsRefused) {
  workload_.span_bytes = TestNbdServer::kSizeBytes + kBlockSize;
  EXPECT_THAT(GetErrorMessage(RunWithoutFault()), HasSubstr("--span"));
}

TEST_F(BenchRunTest, OpenLoopChargesAStallToTheRequestsThatItDelayed) {
  workload_.rate = 1000;
  workload_.depth = 1;
  workload_.read_percent = 0;
  last_request_index_ = 200;
  const BenchmarkResult result = RunWorkload([](uint64_t request_index) {
    if (request_index == 10) std::this_thread::sleep_for(500ms);
    return Fault::kNone;
  });
  const auto report = nlohmann::json::parse(FormatJsonReport(workload_, result));
  EXPECT_TRUE(report["error"].is_null());
  EXPECT_GE(report["longest_stall_ms"], 500);
  EXPECT_GE(report["writes"]["latency_ms"]["p90"], 200);
  uint64_t write_count = 0;
  for (const auto& window : report["windows"]) write_count += window["writes"].get<uint64_t>();
  EXPECT_EQ(report["writes"]["count"], write_count);
}

TEST(BenchUriTest, NameIsDecodedAndPortIsOptional) {
  EXPECT_EQ(ResolveNbdUri("nbd://127.0.0.1/a%2Fb").value().name, "a/b");
  EXPECT_EQ(ResolveNbdUri("nbd://127.0.0.1/%zz%2541%4").value().name, "%zz%41%4");
  EXPECT_EQ(ResolveNbdUri("nbd://[::1]:28000").value().server.storage.ss_family, AF_INET6);
}

TEST(BenchUriTest, MalformedUrisAreRefused) {
  for (const char* uri : {"", "nbd:", "nbds://127.0.0.1/a", "nbd://127.0.0.1:0x/a", "nbd+unix:///a",
                          "nbd+unix:///a?socket=", "nbd+unix://host/a?socket=path"}) {
    EXPECT_FALSE(ResolveNbdUri(uri).has_value()) << uri;
  }
}

TEST(BenchCommandTest, InvalidOptionsAreRefusedByName) {
  const std::vector<std::pair<std::vector<const char*>, std::string>> cases = {
      {{}, "no target"},
      {{"volume"}, "--overwrite"},
      {{"volume", "--read-percent", "100", "--prefill"}, "--overwrite"},
      {{"--create", "1", "--block-size", "1000"}, "--block-size"},
      {{"--create", "1", "--volume-zipf", "1"}, "--rate"},
      {{"--create", "1", "--duration", "nan"}, "--duration"},
      {{"--create", "1", "--depth", "0"}, "--depth"}};
  for (auto [arguments, expected_message] : cases) {
    CommandLine command_line;
    AddBenchCommand(command_line);
    arguments.insert(arguments.begin(), {"walbd", "bench"});
    testing::internal::CaptureStderr();
    EXPECT_NE(command_line.Run(static_cast<int>(arguments.size()), arguments.data()), 0);
    EXPECT_THAT(testing::internal::GetCapturedStderr(), HasSubstr(expected_message));
  }
}

}  // namespace
}  // namespace walbd::bench
