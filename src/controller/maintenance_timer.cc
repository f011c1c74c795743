#include "controller/maintenance_timer.h"

#include <absl/strings/numbers.h>

#include <map>

#include "metadata/node_modes.h"

namespace walbd {
namespace {

constexpr Duration kMaintenancePollInterval = 1s;
constexpr Duration kRewriteInterval = std::chrono::minutes(5);

struct ObservedKey {
  KeyValue entry;
  TimePoint first_seen_time;
};

}  // namespace

void MaintenanceTimer::Start() {
  if (tasks_.GetTaskCount() == 0) tasks_.Spawn(Run());
}

Task<> MaintenanceTimer::Run() {
  EventLoop& loop = metadata_.GetLoop();
  std::map<std::string, ObservedKey> observed_keys;
  for (;; co_await Sleep(loop, kMaintenancePollInterval)) {
    const Result<RangePage> page = co_await metadata_.ReadPrefix(GetMaintenanceKey(""));
    if (!page) continue;
    if (page->entries.empty()) co_return;
    for (const KeyValue& entry : page->entries) {
      uint32_t seconds = 0;
      if (!absl::SimpleAtoi(entry.value, &seconds)) continue;  // Release 0.2 writes no value.
      ObservedKey& observed = observed_keys[entry.key];
      if (observed.entry != entry) observed = {entry, loop.GetTime()};
      const Duration elapsed_time = loop.GetTime() - observed.first_seen_time;
      const Duration remaining_time = std::chrono::seconds(seconds) - elapsed_time;
      if (remaining_time <= 0s || elapsed_time >= kRewriteInterval) {
        co_await UpdateKey(entry, remaining_time);
      }
    }
  }
}

// After a failure, the next poll tries again.
Task<> MaintenanceTimer::UpdateKey(KeyValue entry, Duration remaining_time) {
  Transaction transaction;
  transaction.comparisons.push_back({entry.key, entry.revision});
  Mutation& mutation = transaction.mutations.emplace_back(entry.key);
  if (remaining_time > 0s) {
    const auto seconds = std::chrono::ceil<std::chrono::seconds>(remaining_time);
    const Result<LeaseId> lease_id = co_await metadata_.GrantLease(seconds);
    if (!lease_id) co_return;
    mutation = {entry.key, std::to_string(seconds.count()), *lease_id};
  }
  std::ignore = co_await metadata_.Commit(std::move(transaction));
}

}  // namespace walbd
