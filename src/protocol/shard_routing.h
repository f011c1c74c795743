#pragma once

// A store has one address, and each connection to it belongs to one of its shards
// (journal/shards.md). Every request may be sent on every connection.

#include <concepts>
#include <cstdint>

#include "protocol/admin_messages.h"
#include "protocol/writer_messages.h"

namespace walbd {

// Answers a ShardBoundRequest that was not executed. The client repeats the request on a connection
// whose Hello names `shard_index`. Only a store of kFeatureFormatVersion sends it.
struct ShardRedirect {
  uint8_t shard_index = 0;

  static void VisitFields(auto& self, auto& visit) { visit(self.shard_index); }
};

// The requests that start a writer's session or transfer blocks. Only a connection of the replica's
// shard serves them. The store forwards every other request between its shards.
template <typename T>
concept ShardBoundRequest =
    std::same_as<T, AttachRequest> || std::same_as<T, ListBlocksRequest> ||
    std::derived_from<T, ReadBlocksRequest> || std::same_as<T, FetchEntriesRequest>;

}  // namespace walbd
