#pragma once

// Two running nodes must not have one name: each would replace the other's record, and the
// controller would treat the stores that are no longer listed as lost. A record with an address in
// common is the same node's, from before a restart. Any other holds the name for as long as its
// lease lasts.

#include <functional>

#include "base/result.h"
#include "base/task.h"
#include "metadata/key_value_store.h"
#include "metadata/records.h"

namespace walbd {

// `entry` is the node key of `record`'s name. Fails with kAlreadyExists if another node holds it.
Task<Status> CheckNodeName(KeyValueStore& store, NodeRecord record, KeyValue entry);

// Fails with kAlreadyExists if a store that `record` would unlist answers at one of the addresses
// of `record`. That address then belongs to the other node.
Task<Status> CheckNodeAddresses(KeyValueStore& store, NodeRecord record);

using NameCheck = std::function<Task<Status>()>;

// Repeats `check` for as long as etcd is unreachable, and while it fails with kAlreadyExists until
// the lease of a process that has exited must have ended.
Task<Status> WaitUntilNameIsFree(EventLoop& loop, NameCheck check);

// Fails with kAlreadyExists if another node renews its lease on `record`'s name, or answers for a
// store that `record` would unlist. It waits for as long as etcd is unreachable.
Task<Status> WaitUntilNodeNameIsFree(KeyValueStore& store, NodeRecord record);

}  // namespace walbd
