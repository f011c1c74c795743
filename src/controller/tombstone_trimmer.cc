#include "controller/tombstone_trimmer.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "metadata/keys.h"

namespace walbd {

void TombstoneTrimmer::Trim(const Topology& topology, const Survey& survey) {
  const auto has_answered = [&](const auto& store) {
    return survey.FindReply(store.first) != nullptr;
  };
  // The first pass only lists, so it needs no evidence.
  if (pass_.GetTaskCount() > 0 || metadata_.GetLoop().GetTime() < next_pass_time_ ||
      (listed_keys_ && !std::ranges::all_of(topology.GetStores(), has_answered))) {
    return;
  }
  absl::flat_hash_set<uint64_t> stored_volume_ids;
  for (const auto& [store_id, reply] : survey.replies) {
    if (!reply) continue;
    // The store would report the absence of such a tombstone as a loss.
    stored_volume_ids.insert(reply->witnessed_volume_ids.begin(),
                             reply->witnessed_volume_ids.end());
    for (const ReplicaStatus& replica : reply->replicas)
      stored_volume_ids.insert(replica.volume_id);
  }
  pass_.Spawn(RunPass(std::move(stored_volume_ids)));
}

// After a failure, the next survey starts the pass again.
Task<> TombstoneTrimmer::RunPass(absl::flat_hash_set<uint64_t> stored_volume_ids) {
  const Result<RangePage> page = co_await metadata_.ReadPrefix(keys::kTombstonePrefix);
  if (!page) co_return;
  std::vector<Transaction> transactions;
  for (const KeyValue& entry : page->entries) {
    uint64_t volume_id = 0;
    if (!listed_keys_ || !listed_keys_->contains(entry.key) ||
        !absl::SimpleHexAtoi(entry.key.substr(entry.key.rfind('/') + 1), &volume_id) ||
        stored_volume_ids.contains(volume_id)) {
      continue;
    }
    if (transactions.empty() || transactions.back().mutations.size() == kMaxTransactionSize) {
      transactions.emplace_back();
    }
    transactions.back().mutations.push_back({entry.key, std::nullopt});
  }
  for (Transaction& transaction : transactions) {
    const Result<Revision> revision = co_await metadata_.Commit(std::move(transaction));
    if (!revision) co_return;
    metadata_.GetLoop().CountEvent("controller.tombstones_trimmed");
  }
  listed_keys_.emplace();
  for (const KeyValue& entry : page->entries) listed_keys_->insert(entry.key);
  next_pass_time_ = metadata_.GetLoop().GetTime() + retention_;
}

}  // namespace walbd
