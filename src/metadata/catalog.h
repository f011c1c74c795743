#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "metadata/key_value_store.h"
#include "metadata/records.h"
#include "protocol/catalog_messages.h"

namespace walbd {

// A record, and whether its process holds a lease.
template <typename Record>
struct Registered {
  Record record;
  bool is_live = false;
};

// The proof that a volume was deleted.
struct Tombstone {
  // A replica with a later layout shows that the volume was deleted by an outdated record. Releases
  // 0.1 and 0.2 record no generation.
  uint64_t max_generation = UINT64_MAX;
  Revision revision = 0;  // Of its key.
  // Set by RestoreTombstone: the volume could be written while etcd lacked its tombstone.
  std::optional<uint64_t> last_seq;
};

// A deletion whose tombstone too few stores have. A loss of etcd would undo it.
struct PendingDeletion {
  std::string volume_name;
  StoredTombstone tombstone;
};

// Returns nothing if `value`, of a key under keys::kPendingDeletionPrefix, is malformed.
std::optional<PendingDeletion> DecodePendingDeletion(const std::string& value);

// A rollback or an incremental import changes only the live blocks.
enum class LookupTarget : uint8_t { kLiveBlocks, kSnapshot };

// Returns the layout of `record`, or fails like Catalog::LookUpVolume.
Result<VolumeLayout> GetAttachableLayout(Result<VolumeRecord> record,
                                         LookupTarget target = LookupTarget::kLiveBlocks);

// Typed access to the records. It has no state of its own, and does not wait for etcd:
// kUnavailable and kTimeout mean that etcd is unreachable. It outlives the tasks that it returns.
class Catalog {
 public:
  explicit Catalog(KeyValueStore& store) : store_(store) {}

  // Creates the cluster record unless one exists. Returns the recorded id.
  Task<Result<uint64_t>> InitializeCluster(uint64_t cluster_id,
                                           uint32_t format_version = kFormatVersion);
  // Fails with kNotFound before InitializeCluster.
  Task<Result<uint64_t>> GetClusterId();
  Task<Result<uint32_t>> GetFormatVersion();
  // Whether the cluster has at least that format version. False before InitializeCluster.
  Task<Result<bool>> HasFormatVersion(uint32_t version);
  // Fails with kUnsupported, below that format version, and a message that names `feature` and what
  // holds the version back.
  Task<Status> RequireFormatVersion(uint32_t version, std::string feature);

  // Returns the layout to attach with. Fails with kInvalidArgument for a bad name, with kNotFound
  // for a volume that is absent or being created, and with kConflict during an import, a deletion
  // or a forced recovery.
  Task<Result<VolumeLayout>> LookUpVolume(std::string name,
                                          LookupTarget target = LookupTarget::kLiveBlocks);
  // Returns the record in any state. Fails with kInvalidArgument for a bad name, and with kNotFound
  // if no volume has the name. If etcd may have lost the record, the error is kUnavailable instead.
  Task<Result<VolumeRecord>> GetVolume(std::string name);
  // Returns nothing if etcd has no record of that name, which does not prove that no volume has it.
  Task<Result<std::optional<VolumeRecord>>> FindRecord(std::string name);
  Task<Result<VolumeLayout>> GetLayout(std::string name);
  // Lists are in ascending order of name. Volumes are listed in every state, and at one revision,
  // so that one which is being renamed appears exactly once.
  Task<Result<std::vector<VolumeRecord>>> ListVolumes();
  // Returns up to `max_count` records in the order of their keys, which is not that of their names.
  // They follow the key of `after_name`, unless that is empty.
  Task<Result<std::vector<VolumeRecord>>> ListVolumesAfter(const std::string& after_name,
                                                           uint32_t max_count);
  Task<Result<std::vector<Registered<NodeRecord>>>> ListNodes();
  Task<Result<std::vector<Registered<GatewayRecord>>>> ListGateways();
  Task<Result<std::vector<Registered<ProcessRecord>>>> ListControllers();
  // Fails with kNotFound unless the gateway has registered.
  Task<Result<GatewayRecord>> GetGateway(std::string name);
  // Returns the name of the elected controller, or nothing if there is none.
  Task<Result<std::optional<std::string>>> GetLeaderName();

  // The following fail with kConflict unless the key is still at `record.revision`. After a lost
  // reply they read the key to learn whether the change was applied. If another change has
  // replaced it by then, the result is kConflict too.

  // Returns `record` with its new revision. Revision 0 creates it. A rename also fails if the
  // new name is taken.
  Task<Result<VolumeRecord>> UpdateVolume(VolumeRecord record);
  // Commits `records` in one transaction. The new name of each is the previous name of another.
  Task<Status> ExchangeNames(std::vector<VolumeRecord> records);
  // UpdateVolume for a new name. It opens a catalog epoch, so a restore that undoes it is noticed.
  Task<Result<VolumeRecord>> RenameVolume(VolumeRecord record);
  // Deletes the record without a tombstone, so that its replicas are kept.
  Task<Status> DropRecord(VolumeRecord record);
  // Deletes the record and gives its volume id a tombstone. Its `max_generation` is the record's
  // generation plus `later_generation_count`. With `last_seq`, the deletion is pending.
  // `opens_epoch` is as for RenameVolume.
  Task<Status> RemoveVolume(VolumeRecord record, uint64_t later_generation_count = 0,
                            std::optional<uint64_t> last_seq = std::nullopt,
                            bool opens_epoch = false);
  // Writes a tombstone that etcd has lost, and deletes `record` unless it is null.
  Task<Status> RestoreTombstone(StoredTombstone tombstone, const VolumeRecord* record);

  Task<Result<std::vector<PendingDeletion>>> ListPendingDeletions();
  Task<Status> EndPendingDeletion(uint64_t volume_id);

  // A tombstone is the only proof that a volume's replicas may be deleted. An absent record proves
  // nothing, because etcd may have lost its data.
  Task<Result<bool>> HasTombstone(uint64_t volume_id);
  Task<Result<std::optional<Tombstone>>> FindTombstone(uint64_t volume_id);
  // By volume id.
  Task<Result<std::map<uint64_t, Tombstone>>> ListTombstones();
  // Removes the tombstone, and makes the stores' copies of it void. Fails with kConflict unless its
  // key is still at `revision`, which is 0 for a tombstone that only stores have.
  Task<Status> VoidTombstone(uint64_t volume_id, Revision revision);
  // Maps the volume id of each voided tombstone to whether an operator has accepted the volume.
  Task<Result<std::map<uint64_t, bool>>> ListVoidedTombstones();
  Task<Status> AcceptVoidedTombstone(uint64_t volume_id);

  // Returns the progress last published for a store by any node, or nothing for a new store.
  Task<Result<std::optional<StoreProgress>>> GetPublishedProgress(uint64_t store_id);

 private:
  Task<Result<ClusterRecord>> GetCluster();

  KeyValueStore& store_;
};

}  // namespace walbd
