#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "replica/replica_options.h"
#include "store/store.h"

namespace walbd {

// One disk of a node.
struct NodeStoreOptions {
  std::string path;
  std::optional<uint64_t> create_size;                   // Of the sparse file, if it is missing.
  uint64_t journal_size = FormatOptions().journal_size;  // Applies when the store is formatted.
  std::string listen_address;
  std::string advertised_address;
};

struct NodeOptions {
  std::string name;
  std::string rack;
  std::vector<NodeStoreOptions> stores;
  StoreOptions store;  // `published_progress` is fetched from etcd.
  ReplicaOptions replica;
  bool volatile_cache = false;
};

}  // namespace walbd
