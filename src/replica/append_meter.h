#pragma once

#include <algorithm>
#include <atomic>
#include <cmath>
#include <cstdint>
#include <mutex>
#include <utility>

#include "base/units.h"
#include "protocol/writer_messages.h"

namespace walbd {

// Measures the StoreRates of all shards of one store. It is thread-safe, and has no timer: the
// first call of SampleRates in each kLoadPeriod ends a sample.
class AppendMeter {
 public:
  void AddBlocks(uint64_t cost_blocks) {
    cost_blocks_.fetch_add(cost_blocks, std::memory_order_relaxed);
  }

  StoreRates SampleRates(TimePoint now, Duration unix_time) {
    const std::scoped_lock lock(mutex_);
    if (now < sample_end_time_) return rates_;
    sample_end_time_ = now + kLoadPeriod - unix_time % kLoadPeriod;
    const std::chrono::duration<double> elapsed = now - sample_time_;
    if (elapsed < kLoadPeriod / 2) return rates_;
    sample_time_ = now;
    const double rate =
        static_cast<double>(cost_blocks_.exchange(0, std::memory_order_relaxed)) / elapsed.count();
    // One sample may be high only because of where its large entries ended.
    const double sustained_rate = std::min<double>(rate, rates_.blocks_per_second);
    peak_rate_ = std::max(sustained_rate, peak_rate_ * std::exp2(-elapsed / kPeakHalfLife));
    rates_ = {.blocks_per_second = static_cast<uint32_t>(rate),
              .peak_blocks_per_second = static_cast<uint32_t>(std::max(rate, peak_rate_))};
    return rates_;
  }

 private:
  // A writer that follows a slow member lowers its peers' rates too. The peak outlasts that.
  static constexpr Duration kPeakHalfLife = 120s;

  std::atomic<uint64_t> cost_blocks_ = 0;  // Since `sample_time_`.
  std::mutex mutex_;
  TimePoint sample_time_;
  TimePoint sample_end_time_;
  double peak_rate_ = 0;
  StoreRates rates_;
};

}  // namespace walbd
