#include "replica/store_context.h"

#include <algorithm>

namespace walbd {

StoreContext::StoreContext(EventLoop& loop, Store& store, const ReplicaOptions& options,
                           const StoreRun& run)
    : loop_(loop),
      store_(store),
      layout_key_(options.layout_key),
      run_(run),
      peers_(loop, store.GetIdentity().cluster_id),
      background_(loop, run.budget, store.GetShardCount()),
      loop_meter_(loop.GetTime()),
      flusher_meter_(loop.GetTime()),
      ingress_meter_(loop.GetTime()) {}

uint8_t StoreContext::GetUtilizationPercent() {
  const TimePoint now = loop_.GetTime();
  return std::max(loop_meter_.SamplePercent(now, [this] { return loop_.GetBusyTime(); }),
                  flusher_meter_.SamplePercent(
                      now, [this] { return Duration(store_.GetStatistics().flusher_busy_ns); }));
}

}  // namespace walbd
