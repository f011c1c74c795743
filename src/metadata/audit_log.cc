#include "metadata/audit_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "metadata/keys.h"

namespace walbd {
namespace {

constexpr Duration kRetryInterval = 1s;

Task<Status> CommitInBatches(KeyValueStore& store, std::vector<Mutation> mutations) {
  for (auto begin = mutations.begin(); begin != mutations.end();) {
    const auto end = std::ranges::next(begin, kMaxTransactionSize, mutations.end());
    Transaction transaction;
    transaction.mutations.assign(std::exchange(begin, end), end);
    const Result<Revision> written = co_await store.Commit(std::move(transaction));
    if (!written) co_return std::unexpected(written.error());
  }
  co_return Status();
}

Task<Status> TrimAuditLog(KeyValueStore& store, const std::vector<KeyValue>& entries) {
  std::vector<Mutation> deletions;
  for (size_t index = 0; index + kMaxAuditLineCount < entries.size(); ++index) {
    deletions.push_back({entries[index].key, std::nullopt});
  }
  return CommitInBatches(store, std::move(deletions));
}

// Calls `on_change` for each change after `revision`, and when the watch fails.
Task<> WatchAuditLog(KeyValueStore& store, Revision revision, std::function<void()> on_change) {
  WatchHandler on_event = [&on_change](const WatchEvent& /*event*/) { on_change(); };
  co_await store.Watch(keys::kAuditPrefix, revision, std::move(on_event));
  on_change();
}

}  // namespace

Task<Status> WriteAuditLines(KeyValueStore& store, uint64_t batch_id,
                             std::vector<std::string> lines) {
  std::vector<Mutation> mutations;
  mutations.reserve(lines.size());
  for (std::string& line : lines) {
    mutations.push_back(
        {fmt::format("{}{:016x}-{:08x}", keys::kAuditPrefix, batch_id, mutations.size()),
         std::move(line)});
  }
  return CommitInBatches(store, std::move(mutations));
}

Task<Result<RangePage>> ReadAuditLog(KeyValueStore& store) {
  Result<RangePage> page = co_await store.ReadPrefix(keys::kAuditPrefix);
  if (page) std::ranges::stable_sort(page->entries, {}, &KeyValue::revision);
  co_return page;
}

Task<> FollowAuditLog(KeyValueStore& store) {
  // Keys with their lines. Revisions cannot identify new lines, because a restore lowers them.
  using EntrySet = std::set<std::pair<std::string, std::string>>;
  std::optional<EntrySet> seen_entries;
  for (;; co_await Sleep(store.GetLoop(), kRetryInterval)) {
    const Result<RangePage> page = co_await ReadAuditLog(store);
    if (!page) continue;
    EntrySet present_entries;
    for (const KeyValue& entry : page->entries) {
      const auto present = present_entries.emplace(entry.key, entry.value).first;
      if (seen_entries && !seen_entries->contains(*present)) spdlog::info("audit: {}", entry.value);
    }
    seen_entries = std::move(present_entries);
    const Status trimmed = co_await TrimAuditLog(store, page->entries);
    if (!trimmed) continue;
    Condition changed(store.GetLoop());
    TaskGroup watch;
    watch.Spawn(WatchAuditLog(store, page->revision, [&changed] { changed.NotifyAll(); }));
    if (watch.GetTaskCount() > 0) co_await changed.Wait();
  }
}

}  // namespace walbd
