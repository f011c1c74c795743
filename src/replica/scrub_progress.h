#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <vector>

#include "base/buffer.h"
#include "base/units.h"
#include "store/store.h"

namespace walbd {

struct ScrubPosition {
  uint64_t replica_id = 0;
  uint64_t block = 0;

  bool operator==(const ScrubPosition&) const = default;
  static void VisitFields(auto& self, auto& visit) { visit(self.replica_id, self.block); }
};

// What the scrubbers of one store's shards share: their positions, which only shard 0 can save, and
// one rate. It is thread-safe.
class ScrubProgress {
 public:
  // `store` is shard 0, here and in SaveIfChanged, and both run on its thread.
  explicit ScrubProgress(const Store& store);
  void SaveIfChanged(Store& store);

  std::optional<ScrubPosition> GetPosition(uint32_t shard_index) const;
  void SetPosition(uint32_t shard_index, ScrubPosition position);
  void RecordPassEnd(uint32_t shard_index, Duration unix_time);
  // Returns the time since every shard last ended a pass, if each has.
  std::optional<uint64_t> GetPassAgeSeconds(Duration unix_time) const;
  // Returns when a batch that takes `duration` at the store's rate may start.
  TimePoint ReserveBatch(TimePoint now, Duration duration);

 private:
  struct Shard {
    std::optional<ScrubPosition> position;
    std::optional<uint64_t> pass_end_unix_seconds;

    bool operator==(const Shard&) const = default;
    static void VisitFields(auto& self, auto& visit) {
      visit(self.position, self.pass_end_unix_seconds);
    }
  };

  // StoreProperty::kScrubPosition.
  struct Record {
    ScrubPosition position;     // Of shard 0.
    std::vector<Shard> shards;  // Needs kFeatureFormatVersion.

    static void VisitFields(auto& self, auto& visit) { visit(self.position); }
    static void VisitExtensions(auto& self, auto& visit) { visit(75, self.shards); }
  };

  mutable std::mutex mutex_;
  std::vector<Shard> shards_;
  bool has_changed_ = false;
  TimePoint next_batch_time_;
};

}  // namespace walbd
