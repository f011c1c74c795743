#pragma once

// Decides whether a disk may act as its store id, of which copies may exist, and claims that id in
// etcd (metadata/store_holder.h). The first row that applies decides:
//
//   The holder answers as this store                                           refused
//   The holder is this node, at one of its addresses or with this very device  admitted
//   etcd has no record, and the disk names this node or nobody                 admitted
//   The disk names this node, and has run since etcd's record (a restore)      admitted
//   The disk is behind the published progress                                  refused
//   The disk has the clean stop of the holder's last run                       admitted
//   The holder has this node's name, and ran release 0.1 on a Unix socket      admitted
//   Otherwise                                                                  refused
//
// An admitted disk may still be an old copy in the holder's place. Store::Open detects that if the
// published progress shows it. Otherwise MayBeCopy decides whether its replicas start unverified.

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "io/device.h"
#include "io/host_identity.h"
#include "metadata/store_holder.h"

namespace walbd {

// The holder as a disk records it, from format version 2 on.
struct DiskHolder {
  std::string node_name;
  std::string address;
  uint64_t adoption_count = 0;
  FileIdentity file;
  uint64_t machine_generation = 0;  // A hash of the hypervisor's generation id, or 0 if unknown.
  std::string restore_label;        // See NodeStoreOptions.

  bool operator==(const DiskHolder&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.node_name, self.address, self.adoption_count);
  }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(1, self.file);
    visit(200, self.machine_generation);
    visit(201, self.restore_label);
  }
};

struct StoreClaimant {
  std::string node_name;
  // Of all the node's stores, because a reboot may permute the names of its devices.
  std::vector<std::string> node_addresses;
  StoreAddress store;
  std::string device_id;  // See StoreClaim.
  bool is_new_store = false;
};

struct StoreAdmission {
  StoreClaim claim;
  StoreProgress published_progress;
  std::string refusal;  // If it is not empty, nothing was claimed.
  // The refusal concerns the whole node, whose record would replace the holder's.
  bool has_holder_name = false;
};

// Writes nothing to `device`, and waits for as long as etcd is unreachable. It fails with
// kCorruption if the store is damaged and etcd has no record of it, and with kUnsupported if that
// record is unreadable.
Task<Result<StoreAdmission>> AdmitStore(StoreClient& peers, KeyValueStore& metadata, Device& device,
                                        StoreClaimant claimant);

// Whether a disk that last ran as `recorded`, and now starts as `current` under `claim`, may be a
// copy of one that has acknowledged more. A restart after a crash or a power cut is not.
bool MayBeCopy(const DiskHolder& recorded, const DiskHolder& current, const StoreClaim& claim,
               uint64_t replica_id_sum, const std::vector<std::string>& node_addresses);

}  // namespace walbd
