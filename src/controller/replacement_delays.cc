#include "controller/replacement_delays.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <utility>
#include <vector>

#include "metadata/keys.h"

namespace walbd {
namespace {

using NamedCounts = std::vector<std::pair<std::string, int64_t>>;

// Returns a mutation that deletes `key` if `durations` is empty.
Mutation EncodeDurations(const char* key, const auto& durations, LeaseId lease_id) {
  if (durations.empty()) return {key, std::nullopt};
  std::string text;
  for (const auto& [name, duration] : durations)
    text += fmt::format("{} {}\n", name, duration.count());
  return {key, std::move(text), lease_id};
}

Task<Result<NamedCounts>> ReadNamedCounts(KeyValueStore& metadata, const char* key) {
  const Result<KeyValue> entry = co_await metadata.Get(key);
  if (!entry) co_return std::unexpected(entry.error());
  NamedCounts counts;
  for (const absl::string_view line : absl::StrSplit(entry->value, '\n')) {
    const std::pair<std::string, std::string> fields = absl::StrSplit(line, ' ');
    int64_t count = 0;
    if (absl::SimpleAtoi(fields.second, &count) && count >= 0)
      counts.emplace_back(fields.first, count);
  }
  co_return counts;
}

}  // namespace

Task<Status> PublishOutageReport(KeyValueStore& metadata, OutageReport report,
                                 Comparison leadership, LeaseId lease_id) {
  Transaction transaction;
  transaction.comparisons.push_back(std::move(leadership));
  transaction.mutations.push_back(
      EncodeDurations(keys::kReplacementDelays, report.delays, lease_id));
  transaction.mutations.push_back(EncodeDurations(keys::kOutageAges, report.ages, /*lease_id=*/0));
  const Result<Revision> revision = co_await metadata.Commit(std::move(transaction));
  if (!revision) co_return std::unexpected(revision.error());
  co_return Status{};
}

Task<Result<ReplacementDelays>> ReadReplacementDelays(KeyValueStore& metadata) {
  const Result<NamedCounts> counts = co_await ReadNamedCounts(metadata, keys::kReplacementDelays);
  if (!counts) co_return std::unexpected(counts.error());
  ReplacementDelays delays;
  for (const auto& [node_name, minute_count] : *counts) {
    if (std::in_range<int32_t>(minute_count)) delays.emplace(node_name, minute_count);
  }
  co_return delays;
}

Task<Result<OutageAges>> ReadOutageAges(KeyValueStore& metadata) {
  const Result<NamedCounts> counts = co_await ReadNamedCounts(metadata, keys::kOutageAges);
  if (!counts) co_return std::unexpected(counts.error());
  OutageAges ages;
  for (const auto& [store_id_text, second_count] : *counts) {
    uint64_t store_id = 0;
    if (absl::SimpleAtoi(store_id_text, &store_id)) ages.emplace(store_id, second_count);
  }
  co_return ages;
}

}  // namespace walbd
