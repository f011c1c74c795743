#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <set>

#include "base/units.h"
#include "controller/flap_tracker.h"
#include "controller/replacement_delays.h"

namespace walbd {

// Whether so many of `node_count` nodes have a fault that it probably has a common cause.
bool IsMassFault(size_t affected_node_count, size_t node_count);

// Times the outages of stores, and decides when one has lasted long enough to replace its replicas.
//
// When many nodes are down together, the likely cause is power or the network, and they will return
// with their data. During such a mass outage the timeout is longer, and it starts again when a
// store returns for the first time. A timeout that has expired stays so until its store answers or
// enters a maintenance.
class OutageTracker {
 public:
  static constexpr int kMassOutageTimeoutFactor = 6;
  static constexpr Duration kMaxLearnerTimeout = 30s;
  // Its product with kMassOutageTimeoutFactor fits a Duration.
  static constexpr Duration kMaxTimeout = std::chrono::years(20);

  explicit OutageTracker(Duration timeout)
      : timeout_(std::min(timeout, kMaxTimeout)), flaps_(timeout_) {}

  // Records a survey: the unreachable stores that hold members, the number of nodes that they are
  // on, and the number of nodes in the cluster.
  void Update(TimePoint now, const std::set<uint64_t>& down_store_ids, size_t down_node_count,
              size_t node_count);

  // Records that a store has answered the survey of the next Update, at `now`.
  void RecordAnswer(TimePoint now, uint64_t store_id);

  // The next Update continues these timeouts of the previous leader, if their stores are down.
  void Inherit(OutageAges ages) { inherited_ages_ = std::move(ages); }
  OutageAges GetAges() const;

  // Starts the voter timeout of those of `store_ids` that are down again, as of the last Update.
  void RestartTimeouts(const std::set<uint64_t>& store_ids);

  // All are as of the last Update.
  bool IsDown(uint64_t store_id) const { return outages_.contains(store_id); }
  // The time that is left of the timeout of a store that is down, or zero.
  Duration GetRemainingTimeout(uint64_t store_id) const;
  bool HasTimedOut(uint64_t store_id) const;
  bool HasLearnerTimedOut(uint64_t store_id) const;
  bool IsMassOutage() const { return is_mass_outage_; }

  // It judges the outages that end before the timeout. Its survey follows each Update.
  FlapTracker& GetFlaps() { return flaps_; }
  const FlapTracker& GetFlaps() const { return flaps_; }

 private:
  struct Outage {
    TimePoint start_time;
    TimePoint timeout_start_time;
    bool has_timed_out = false;
  };

  Duration GetRemainingTime(TimePoint start_time, Duration timeout) const;

  const Duration timeout_;
  FlapTracker flaps_;
  TimePoint update_time_;
  std::map<uint64_t, Outage> outages_;
  OutageAges inherited_ages_;
  std::set<uint64_t> returned_store_ids_;  // In the present mass outage.
  bool is_mass_outage_ = false;
};

}  // namespace walbd
