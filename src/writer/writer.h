#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/result.h"
#include "protocol/attachment.h"
#include "protocol/layout.h"
#include "protocol/store_client.h"
#include "protocol/writer_messages.h"
#include "writer/ancestor_access.h"
#include "writer/ownership_request.h"
#include "writer/retention_account.h"
#include "writer/volume.h"

namespace walbd {

using VmExitPredicate = std::move_only_function<bool(const VmIdentity&) const>;

// A writer never changes its options. The callbacks run from the event loop. on_attached and
// on_stopped run at most once, and may destroy the writer, which therefore moves them out.
struct WriterOptions {
  VolumeLayout layout;  // Valid. See Writer::GetLayout for the current one.
  AttachMode mode = AttachMode::kClient;
  std::string owner_name;  // The gateway's name. It is shown to other sessions that are refused.
  // The VM or the named attachment that this session serves. Absent for a plain client. The attach
  // makes a VM a holder, which it remains after the session. Each holder has its own session, and
  // the sessions of one volume need not know of each other.
  std::optional<HolderRequest> holder;
  // If present, the session takes no requests, and on_attached reports that the change has
  // committed. `mode` is kClient: the command displaces other sessions as far as it needs to.
  std::optional<OwnershipCommand> command;
  // A plain client commits a new version with its attach. That saves its first write an epoch, and
  // outdates every saved guest even if the client then writes nothing.
  bool expects_writes = false;
  // A kMaintenance session continues while the members that no client has claimed form a quorum.
  bool ignores_minority_claims = false;
  uint64_t snapshot_id = 0;  // If not 0, the session reads that snapshot. See snapshot_volume.h.
  RetentionAccount* retention_account = nullptr;  // Optional. It outlives the writer.
  AncestorAccess ancestor_access;                 // For a clone.
  // If it is not 0, a plain session is admitted during the Rollback with this id.
  uint64_t rollback_id = 0;
  // The session reads a clone's holes as zeros, and its WriteZeroes makes blocks inherited again.
  bool ignores_ancestors = false;

  // Requests may be submitted from now on. Without a quorum the writer keeps trying, and neither
  // callback runs.
  Callback<> on_attached;
  // The writer has stopped for good. With kConflict, another client has the volume (the message
  // names it) or has written to it since. With kPermissionDenied, a new session would be refused
  // too: `holder` has lost the volume, or the gateway has no grant. Outstanding requests never
  // complete. The owner closes its client connections and destroys the writer.
  Callback<Error> on_stopped;
  // Required for a VM. It replaces the disk's saved GuestState, whose origin is then kKnown, and
  // runs `done` from the writer's event loop once that is durable. `done` is safe to run after the
  // writer's destruction, and an error stops the session. A writer has one call outstanding, and
  // the calls of successive writers must take effect in order.
  //
  // The writer saves the volume's version before it serves the guest's first read, and a new
  // version before it commits it. So the saved state is current whenever the gateway crashes.
  std::move_only_function<void(const GuestState&, Callback<Status> done) const> save_guest;
  // Optional. Whether there is proof that a VM which the record names with this session's
  // `owner_name` has exited. The session then removes that holder.
  VmExitPredicate is_vm_gone;
  // Optional. Members do not know their replicas, so the layout may be outdated or the volume
  // deleted. It runs at most once a second. The owner looks the volume up and calls UpdateLayout.
  std::move_only_function<void() const> on_layout_refresh_needed;
  // Optional. GetLayout has changed. It may also run inside UpdateLayout.
  std::move_only_function<void() const> on_layout_changed;
  // Optional. Whether no client of the session may write. At a handover's destination, such a plain
  // session stops when another session starts to write.
  std::move_only_function<bool() const> has_only_readers;
  // Optional. Whether an outstanding write is from a connection that its client has closed. The
  // write may still wait above the writer, for a rate limit.
  std::move_only_function<bool() const> has_abandoned_request;
  // Optional, as a pair. The network can delay a close. Once poll_client_probes returns true,
  // has_abandoned_request and all later writes reflect every close before start_client_probes.
  std::move_only_function<void() const> start_client_probes;
  std::move_only_function<bool() const> poll_client_probes;
};

// One session of a volume: orders its writes, replicates them and serves its reads. It attaches
// again by itself after losing its epoch, and follows layout changes. While it is attached, lagging
// members catch up. Destroying it releases the volume. `client` outlives it.
class Writer : public Volume {
 public:
  // See holder_writer.h for a session with `options.holder`, and handover_writer.h for that of a
  // plain client at a handover's destination.
  static std::unique_ptr<Writer> Create(StoreClient& client, WriterOptions options);

  virtual const VolumeLayout& GetLayout() const = 0;
  // `layout` is valid. It is ignored unless it supersedes the present one.
  virtual void UpdateLayout(const VolumeLayout& layout) = 0;
  // The reason for the error that on_stopped has reported.
  virtual RefusalReason GetRefusalReason() const = 0;

  // The session's id and that of the client session before it, which are never 0. Valid after
  // on_attached. Both return nothing if the session can serve requests without an epoch.
  virtual std::optional<uint64_t> GetSessionId() const { return std::nullopt; }
  virtual std::optional<uint64_t> GetPreviousSessionId() const { return std::nullopt; }

  // Whether the record names the session's holder as read-only. Valid after on_attached.
  virtual bool IsReadOnlyHolder() const { return false; }

  // That of the session's holder, or 0 if the record names none. Valid after on_attached.
  virtual uint64_t GetAttachmentId() const { return 0; }

  // The next four functions require `holder`, and may be called in any state.

  // Whether the last record that the session has seen names its VM.
  virtual bool IsHolder() const { return false; }
  // Gives the holder its guest's state, which the caller has already saved with `origin`, kKnown or
  // kLoaded. Later requests wait for the join. `on_joined` runs when the guest is admitted, and
  // on_stopped if it is refused. Without a quorum neither runs.
  // NOLINTNEXTLINE(*value-param)
  virtual void LoadGuest(GuestState /*guest*/, GuestOrigin /*origin*/, Callback<> /*on_joined*/) {}
  // Returns the state that goes into a migration or a saved state. The next write commits a version
  // that the result does not contain.
  virtual GuestState SaveGuest() { return {}; }
  // Removes the VM, which has exited or unplugged the disk, from the holders. It may be called
  // once. Outstanding requests are dropped, none may follow, and on_attached and on_stopped no
  // longer run. `done` runs when the record does not name the VM, or the gateway has no grant, and
  // may destroy the writer. Destroying the writer without this call keeps the holder.
  virtual void EndAttachment(Callback<> /*done*/) {}

  // Describes what outstanding requests are waiting for, for a slow-request log line.
  virtual std::string DescribeState() const = 0;
  // The most committed entries that one voter has not reported as durable. It ignores a voter that
  // has reported nothing to this session.
  virtual uint64_t CountLaggingEntries() const = 0;
  // Sends `activity` to the members that follow the writer.
  virtual void ReportActivity(const VolumeActivity& activity) = 0;
};

}  // namespace walbd
