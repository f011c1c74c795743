#include "node/split_schedule.h"

#include <spdlog/spdlog.h>

#include <vector>

#include "metadata/catalog.h"
#include "node/damaged_store.h"

namespace walbd {
namespace {

// The mean time between the attempts of all nodes, each of which surveys every store.
constexpr Duration kRestartSpacing = 5s;

}  // namespace

Task<> WaitUntilStoreMayRestart(StoreClient& client, KeyValueStore& metadata, uint64_t store_id) {
  EventLoop& loop = client.GetLoop();
  Catalog catalog(metadata);
  while (true) {
    co_await Sleep(loop, kRestartSpacing);
    const Result<std::vector<Registered<NodeRecord>>> nodes = co_await catalog.ListNodes();
    if (!nodes) continue;
    const uint64_t max_delay_ns = kRestartSpacing.count() * nodes->size();
    co_await Sleep(loop, Duration(loop.GenerateRandom() % (max_delay_ns + 1)));
    const Status redundant = co_await CheckStoreIsRedundant(client, metadata, store_id);
    if (redundant) co_return;
    spdlog::debug("store {:016x} is not split yet: {}", store_id, redundant.error().message);
  }
}

}  // namespace walbd
