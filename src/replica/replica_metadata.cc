#include "replica/replica_metadata.h"

#include "base/codec.h"
#include "store/store.h"

namespace walbd {

Task<> MarkReplicasUnverified(Store& store) {
  ReplicaLog* last_log = nullptr;
  for (ReplicaLog* log : store.GetReplicas()) {
    ReplicaMetadata metadata;
    if (!Decode(log->GetMetadata(), metadata)) continue;  // The server refuses to start.
    metadata.is_unverified = true;
    log->SetMetadata(Encode(metadata));
    last_log = log;
  }
  if (last_log == nullptr) co_return;
  Future<> durable;
  last_log->WhenDurable(durable.MakeCallback());
  co_await durable;
}

}  // namespace walbd
