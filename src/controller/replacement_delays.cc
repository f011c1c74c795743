#include "controller/replacement_delays.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <utility>

#include "metadata/keys.h"

namespace walbd {

Task<Status> PublishReplacementDelays(KeyValueStore& metadata, ReplacementDelays delays,
                                      Comparison leadership, LeaseId lease_id) {
  std::string text;
  for (const auto& [node_name, delay] : delays) {
    text += fmt::format("{} {}\n", node_name, delay.count());
  }
  Transaction transaction;
  transaction.comparisons.push_back(std::move(leadership));
  transaction.mutations.push_back({keys::kReplacementDelays, std::move(text), lease_id});
  const Result<Revision> revision = co_await metadata.Commit(std::move(transaction));
  if (!revision) co_return std::unexpected(revision.error());
  co_return Status{};
}

Task<Result<ReplacementDelays>> ReadReplacementDelays(KeyValueStore& metadata) {
  const Result<KeyValue> entry = co_await metadata.Get(keys::kReplacementDelays);
  if (!entry) co_return std::unexpected(entry.error());
  ReplacementDelays delays;
  for (const absl::string_view line : absl::StrSplit(entry->value, '\n')) {
    const std::pair<std::string, std::string> fields = absl::StrSplit(line, ' ');
    uint32_t minute_count = 0;
    if (absl::SimpleAtoi(fields.second, &minute_count)) delays.emplace(fields.first, minute_count);
  }
  co_return delays;
}

}  // namespace walbd
