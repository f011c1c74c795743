#pragma once

// One screen of `walbd top`: rates between two samples of every store.

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cli/status/status_json.h"
#include "protocol/activity_messages.h"

namespace walbd::top {

struct StoreSample {
  std::string node_name;
  std::string address;
  std::optional<StoreActivity> activity;  // Absent if the store did not answer.
  std::string error;                      // Why it did not.
};

using ClusterSample = std::map<uint64_t, StoreSample>;  // By store id.

// What a store did between two samples.
struct StoreInterval {
  Duration duration{};
  StoreActivity change;  // Totals are differences. The other fields are from the later sample.
};

struct StoreRow {
  std::string node_name;
  std::string address;
  std::optional<StoreInterval> interval;  // Absent unless one boot answered both samples.
};

struct Frame {
  std::vector<StoreRow> stores;       // Those without an interval first, then the busiest.
  std::vector<ActiveVolume> volumes;  // In the requested order.
  std::string first_error;            // Of a store that did not answer.
};

// `request` produced `later`.
Frame MakeFrame(const ClusterSample& earlier, const ClusterSample& later,
                const GetActivityRequest& request);

// Each table has at most `max_row_count` rows.
std::string FormatFrame(const Frame& frame, size_t max_row_count);
Json ToJson(const Frame& frame);

}  // namespace walbd::top
