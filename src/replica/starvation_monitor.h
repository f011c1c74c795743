#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "base/units.h"
#include "protocol/writer_messages.h"

namespace walbd {

// Finds out whether a replica that is behind its writer's commit mark is *starved*: it is nearly
// equal, and gains less than the writer's pacing should give it (writer/write_pacer.h). Volumes
// whose replicas in the shard do not lag are not paced, and take the capacity that pacing frees.
//
// The state outlasts the gain that it causes. It ends when the replica has caught up, or is so slow
// that its writer leaves it behind.
class StarvationMonitor {
 public:
  // `last_seq` is the last entry that the replica has received.
  bool CheckIsStarved(TimePoint now, uint64_t last_seq, uint64_t commit_seq) {
    if (last_seq >= commit_seq) {
      start_.reset();
      return is_starved_ = false;
    }
    if (!start_) start_ = {now, last_seq, commit_seq};
    if (now - start_->time < kSamplePeriod) return is_starved_;
    const Sample start = std::exchange(*start_, {now, last_seq, commit_seq});
    const auto received_count = static_cast<double>(last_seq - start.last_seq);
    const auto committed_count = static_cast<double>(commit_seq - start.commit_seq);
    is_starved_ = received_count > kMinRateShare * committed_count &&
                  (is_starved_ || received_count < kMaxRateShare * committed_count);
    return is_starved_;
  }

 private:
  // Of the replica's rate over its volume's.
  static constexpr double kMinRateShare = 2.0 / 3;
  static constexpr double kMaxRateShare = 1.15;
  static constexpr Duration kSamplePeriod = 2 * kLoadPeriod;

  struct Sample {
    TimePoint time;
    uint64_t last_seq = 0;
    uint64_t commit_seq = 0;
  };

  std::optional<Sample> start_;
  bool is_starved_ = false;
};

}  // namespace walbd
