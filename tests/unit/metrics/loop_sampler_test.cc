#include "metrics/loop_sampler.h"

#include <gmock/gmock.h>
#include <prometheus/text_serializer.h>

#include <atomic>
#include <latch>

#include "io/loop_thread.h"

namespace walbd {
namespace {

using testing::AllOf;
using testing::HasSubstr;

std::string Scrape(const LoopSampler& sampler) {
  return prometheus::TextSerializer().Serialize(sampler.Collect());
}

TEST(LoopSamplerTest, SeriesOfSeveralLoopsAreSummed) {
  const auto first = LoopThread::Start("first").value();
  const auto second = LoopThread::Start("second").value();
  LoopSampler sampler({{"process", "a\"b"}}, 1h);
  for (const auto& [thread, latency] : {std::pair(&*first, 10us), std::pair(&*second, 20us)}) {
    thread->Call([&loop = thread->GetLoop()] { loop.CountEvent("test.event"); });
    sampler.AddLoop(thread->GetLoop(), std::to_string(latency.count()),
                    [duration = latency](MetricSet& metrics) {
                      DurationHistogram histogram;
                      histogram.Record(duration);
                      metrics.AddHistogram({"latency", "Latency"}, {}, histogram);
                    });
  }
  EXPECT_THAT(Scrape(sampler),
              AllOf(HasSubstr(R"(walbd_events_total{process="a\"b",event="test.event"} 2)"),
                    HasSubstr(R"(latency_bucket{process="a\"b",le="1.6e-05"} 1)"),
                    HasSubstr(R"(latency_bucket{process="a\"b",le="3.2e-05"} 2)"),
                    HasSubstr(R"(latency_bucket{process="a\"b",le="+Inf"} 2)")));
}

TEST(LoopSamplerTest, StuckLoopKeepsItsValuesAndQueuesOneFunction) {
  std::atomic<int> sample_count = 0;
  std::latch is_stuck(1);
  std::latch may_continue(1);
  const auto thread = LoopThread::Start("stuck").value();
  LoopSampler sampler({}, 10ms);
  sampler.AddLoop(thread->GetLoop(), "stuck", [&](MetricSet& metrics) {
    ++sample_count;
    metrics.AddCounter({"constant_total", "Always 7"}, {}, 7);
  });
  while (!Scrape(sampler).contains(R"(walbd_loop_responsive{loop="stuck"} 1)")) {
  }
  thread->GetLoop().Post([&] {
    is_stuck.count_down();
    may_continue.wait();
  });
  is_stuck.wait();
  const int count_before = sample_count;
  for (int index = 0; index < 3; ++index) {
    EXPECT_THAT(Scrape(sampler), AllOf(HasSubstr(R"(walbd_loop_responsive{loop="stuck"} 0)"),
                                       HasSubstr("constant_total 7")));
  }
  may_continue.count_down();
  thread->Call([] {});
  EXPECT_EQ(sample_count, count_before + 1);
}

}  // namespace
}  // namespace walbd
