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
  // A label that the disk has not run with declares that it was restored from a backup.
  std::string restore_label;
  std::string device_class;  // See VolumeSettings::device_class.
};

struct NodeOptions {
  std::string name;
  std::string rack;
  std::vector<NodeStoreOptions> stores;
  StoreOptions store{.max_shard_count =
                         kMaxShardCount};  // `published_progress` is fetched from etcd.
  ReplicaOptions replica;
  bool volatile_cache = false;
  // Its content changes when the hypervisor restores or clones this machine. It may be missing.
  std::string generation_id_file = "/sys/firmware/qemu_fw_cfg/by_name/etc/vmgenid_guid/raw";
};

}  // namespace walbd
