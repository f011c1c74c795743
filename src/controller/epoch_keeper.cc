#include "controller/epoch_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "controller/catalog_confirmation.h"

namespace walbd {
namespace {

// Every store saves each epoch. A delay that grows with the cluster bounds the rate of those
// writes while many nodes join.
constexpr Duration kEpochDelayPerNode = 2ms;
constexpr Duration kEpochRetryDelay = 1s;

}  // namespace

void EpochKeeper::OnNodesChanged() {
  if (record_task_.GetTaskCount() == 0) record_task_.Spawn(RecordNodes());
}

bool EpochKeeper::CanOpenEpoch() {
  return cache_.IsLoaded() && cache_.GetLossReports().empty() &&
         std::ranges::any_of(cache_.GetTopology().GetStores(), [](const auto& entry) {
           return entry.second.record.format_version >= kFeatureFormatVersion;
         });
}

Task<> EpochKeeper::RecordNodes() {
  EventLoop& loop = cluster_.stores.GetLoop();
  while (true) {
    co_await Sleep(loop, kEpochDelayPerNode * static_cast<int64_t>(cache_.GetNodeCount()));
    std::pair nodes(cache_.GetLoadCount(), cache_.ListNodeNames());
    if (nodes == recorded_nodes_ || !CanOpenEpoch()) co_return;
    const Status advanced = co_await AdvanceCatalogEpoch(cluster_.metadata, nodes.second);
    if (advanced) {
      recorded_nodes_ = std::move(nodes);
    } else {
      co_await Sleep(loop, kEpochRetryDelay);
    }
  }
}

Task<> EpochKeeper::TryConfirmCatalog(const Survey& survey) {
  if (cache_.GetLossReports().empty()) co_return;
  ConfirmationInputs inputs{cache_.GetLoadCount(), cache_.ListNodeNames(), cache_.GetLossReports()};
  for (const auto& [store_id, reply] : survey.replies) {
    if (reply) inputs.answering_store_ids.insert(store_id);
  }
  if (inputs == handled_inputs_) co_return;
  const Result<ConfirmationReport> report =
      co_await ConfirmCatalog(cluster_, /*ignores_absent_stores=*/false);
  if (!report) {
    spdlog::warn("cannot confirm the catalog yet: {}", report.error().message);
    co_return;
  }
  if (!report->absent_stores.empty()) {
    spdlog::warn("the catalog stays unconfirmed: {}. {}", report->absent_stores,
                 kConfirmationAdvice);
    // The confirmation's own survey may have missed a store that answered `survey`.
    if (ListSilentNodes(cache_.GetTopology(), survey) != report->silent_node_names) co_return;
  }
  handled_inputs_ = std::move(inputs);
}

}  // namespace walbd
