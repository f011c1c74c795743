#include "replica/store_context.h"

namespace walbd {

StoreContext::StoreContext(EventLoop& loop, Store& store, const ReplicaOptions& options,
                           const StoreRun& run)
    : loop_(loop),
      store_(store),
      layout_key_(options.layout_key),
      address_(options.address),
      run_(run),
      peers_(loop, store.GetIdentity().cluster_id),
      background_(loop, run.budget, store.GetShardCount()) {}

}  // namespace walbd
