#include "writer/member_rate.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace walbd {
namespace {

// A store reports with its first Progress in each kLoadPeriod.
constexpr Duration kReportLifetime = 3 * kLoadPeriod;
// A sample with fewer entries than this is coarse, so the earlier ones keep most of the weight.
constexpr double kRateMemoryEntryCount = 4;
// Above the rate at which a WritePacer holds the peers of a slow member.
constexpr double kMinStoreRateShare = 0.85;

}  // namespace

void MemberRate::RecordReport(const Progress& progress, TimePoint now) {
  const auto entry_count = static_cast<double>(std::exchange(entry_count_, 0));
  if (now - kReportLifetime < report_time_) {
    const double decay = kRateMemoryEntryCount / (kRateMemoryEntryCount + entry_count);
    decayed_entry_count_ = decay * decayed_entry_count_ + entry_count;
    seconds_ = decay * seconds_ + std::chrono::duration<double>(now - report_time_).count();
  } else {
    decayed_entry_count_ = seconds_ = 0;
  }
  report_time_ = now;
  store_blocks_per_second_ = progress.store_rates.blocks_per_second;
  store_capacity_blocks_per_second_ = progress.store_rates.peak_blocks_per_second;
  // A journal absorbs a peak that its flusher does not sustain.
  if (progress.flusher_load_percent > 0) {
    store_capacity_blocks_per_second_ =
        std::min(store_capacity_blocks_per_second_,
                 store_blocks_per_second_ * 100 / progress.flusher_load_percent);
  }
}

bool MemberRate::IsStoreAsFastAs(const MemberRate& peer, TimePoint now) const {
  return now - kReportLifetime < std::min(report_time_, peer.report_time_) &&
         store_blocks_per_second_ > kMinStoreRateShare * peer.store_capacity_blocks_per_second_;
}

}  // namespace walbd
