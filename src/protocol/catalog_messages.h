#pragma once

// What a store keeps about the catalog in etcd, and the requests that read and extend it. All of it
// needs kFeatureFormatVersion. See metadata/catalog_epoch.h.

#include <cstdint>
#include <vector>

#include "protocol/admin_messages.h"
#include "protocol/format_version.h"

namespace walbd {

// A point in the history of the catalog. The id is 0 before the first epoch.
struct CatalogEpoch {
  uint64_t id = 0;  // Random, so that two histories with one number differ.
  uint64_t number = 0;
  uint64_t confirmation_number = 0;  // Of the last epoch that a confirmation has opened.
  // Of the nodes that were registered.
  uint64_t node_count = 0;
  uint64_t node_name_digest = 0;
  // Random. It changes with each forced recovery whose layout may have reached no former voter.
  uint64_t hidden_recovery_id = 0;

  bool operator==(const CatalogEpoch&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.id, self.number, self.confirmation_number, self.node_count, self.node_name_digest);
  }
  static void VisitExtensions(auto& self, auto& visit) { visit(1, self.hidden_recovery_id); }
};

// A store's copy of the tombstone of a deleted volume.
struct StoredTombstone {
  uint64_t volume_id = 0;
  uint64_t max_generation = 0;  // See Tombstone in metadata/catalog.h.
  uint64_t last_seq = 0;        // The highest commit seq that the deletion has seen.

  bool operator==(const StoredTombstone&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.volume_id, self.max_generation, self.last_seq);
  }
};

// What a store or a gateway has seen in etcd, and expects to find there again.
struct WitnessedHistory {
  CatalogEpoch epoch;
  // Of tombstones. A check that finds them all in etcd keeps only the latest.
  std::vector<uint64_t> volume_ids;

  bool operator==(const WitnessedHistory&) const = default;
  static void VisitFields(auto& self, auto& visit) { visit(self.epoch, self.volume_ids); }
};

// It is also the value of StoreProperty::kCatalogWitness.
struct GetWitnessReply {
  WitnessedHistory history;
  std::vector<StoredTombstone> tombstones;  // The oldest is first.

  bool operator==(const GetWitnessReply&) const = default;
  static void VisitFields(auto& self, auto& visit) { visit(self.history, self.tombstones); }
};

struct GetWitnessRequest {
  using Reply = GetWitnessReply;

  static void VisitFields(auto& /*self*/, auto& /*visit*/) {}
};

// Saves a copy of a tombstone that etcd has. It deletes no replica.
struct SaveTombstoneRequest {
  using Reply = DoneReply;
  StoredTombstone tombstone;

  static void VisitFields(auto& self, auto& visit) { visit(self.tombstone); }
};

}  // namespace walbd
