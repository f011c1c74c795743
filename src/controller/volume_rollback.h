#pragma once

// A rollback writes the blocks that have changed since a snapshot back, as an ordinary client, so
// newer snapshots keep their content. The layout's Rollback keeps every other client out from
// before the first write until after the last, and a controller finishes one that is interrupted.
// The functions have the contract of controller/admin.h.

#include <cstdint>
#include <functional>
#include <string>

#include "controller/admin.h"
#include "controller/settings_update.h"

namespace walbd {

// Gives the volume the content of its snapshot, and a new version, which outdates every saved
// guest. Returns the bytes that it has written or discarded. It may also replace an interrupted
// rollback. Fails with kConflict while the volume is attached, or has an open handover.
Task<Result<uint64_t>> RollBackVolume(ClusterAccess cluster, std::string name,
                                      std::string snapshot_name);

// Gives an attached session `layout`, and succeeds once the session has an epoch under that. No
// other client has then attached since the session's first epoch.
using SessionCheck = std::function<Task<Status>(VolumeLayout layout)>;

struct RollbackStart {
  std::string volume_name;
  uint64_t volume_id = 0;
  uint64_t id = 0;  // The session has attached with it.
  uint64_t snapshot_id = 0;
  SettingsEditor prepare;  // It runs in each of the two changes of the record.
  SessionCheck confirm_session;
};

// Records a Rollback, which a controller finishes if the caller dies. A client may attach at any
// time before the replicas have the record, and the rollback must not discard its writes. So a
// first record only keeps new clients out, the session then confirms that it is still the last
// client, and a second record names the snapshot. The caller gives its session the returned layout.
Task<Result<VolumeLayout>> BeginRollback(ClusterAccess cluster, RollbackStart start);

// Finishes the rollback of `layout`, or cancels it if it is not confirmed. Fails with kConflict
// while another process is running it.
Task<Status> ResumeRollback(ClusterAccess cluster, VolumeLayout layout);

// Ends a rollback that cannot finish. The volume keeps a mix of its old content and the snapshot's.
Task<Status> AbandonRollback(ClusterAccess cluster, std::string name);

}  // namespace walbd
