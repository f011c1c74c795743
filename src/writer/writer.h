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
#include "writer/volume.h"

namespace walbd {

// What a session does with the ownership record. Only a kServe session takes requests.
enum class AttachPurpose : uint8_t {
  kServe,
  kRegisterDestination,  // Records `vm` as the destination of the open handover.
  kRelease,              // Ends the record of `vm`.
  kRevoke,               // Ends the record, and fences the VM or the plain client that has it.
};

// Whether the first write of a handover's destination waits until the source VM has reported a
// switchover or has lost its attachment. Without a report, the source may have resumed and written.
enum class SwitchoverRule : uint8_t {
  kNone,
  kRequiredIfConnected,  // A source that reports switchovers cannot do so while it has no session.
  kRequired,
};

// The callbacks run from the event loop. on_attached and on_stopped may destroy the writer.
struct WriterOptions {
  VolumeLayout layout;  // Valid.
  AttachMode mode = AttachMode::kClient;
  std::string owner_name;  // Shown to other sessions that are refused.
  // The virtual machine that this session serves. The attach records it on the replicas, and no
  // other client session attaches until that record ends. Absent for a plain client.
  std::optional<VmIdentity> vm;
  // `vm` has been served before, so the session attaches only if the record still names it.
  bool resumes_attachment = false;
  // `vm` may be a migrated or restored guest, whose caches may be outdated. It attaches only as the
  // destination of a handover that is not complete, and never by a takeover.
  bool requires_handover = false;
  // A plain client cannot be the source of `vm`, so the registration as a destination fences one.
  bool excludes_plain_source = false;
  // If present, the only handover that `vm` may be the destination of, or 0 for none.
  std::optional<uint64_t> handover_generation;
  // `vm` has missed no write while this is the record's `last_writer_session_id`. Until that
  // changes, `resumes_attachment` does not keep it from a free volume.
  std::optional<uint64_t> known_writer_session_id;
  SwitchoverRule switchover_rule = SwitchoverRule::kNone;
  bool has_waiting_write = false;  // kRegisterDestination records that `switchover_rule` holds one.
  // The waiting write proves that the source was stopped while the log ended at this seq. If only
  // epoch starts follow it, kRegisterDestination records a switchover.
  std::optional<uint64_t> source_inactive_seq;
  bool is_read_only = false;  // Until AllowWrites. See Writer::GetLastWriterSessionId.
  bool serves_read_only_vms = false;
  // The cluster may have a process of release 0.2, which drops the ownership record's extensions.
  bool may_lose_record_extensions = false;
  // The cluster is known to have left kFirstFormatVersion, even if no member's store has.
  bool has_cluster_switched = false;
  // kRelease fences the destination of this handover, which would otherwise succeed `vm`.
  uint64_t fenced_handover_generation = 0;
  MigrationStep migration_step = MigrationStep::kNone;  // Until an attach has committed it.
  // See OwnershipRecord::HasUnsyncedLog. If absent, the attach keeps the record's value.
  std::optional<bool> has_unsynced_log;
  // A kMaintenance session continues while the members that no client has claimed form a quorum.
  bool ignores_minority_claims = false;
  AttachPurpose purpose = AttachPurpose::kServe;
  std::optional<std::string> revoked_gateway_name;  // Limits kRevoke to the VMs of one gateway.

  // The first attach has committed. Requests may be submitted from now on. Without a quorum the
  // writer keeps trying, and neither callback runs.
  Callback<> on_attached;
  // The writer has stopped for good. With kConflict, another client has the volume (the message
  // names it) or has written to it since. With kPermissionDenied, a new session would be refused
  // too: `vm` has lost the volume, or the gateway has no grant. Outstanding requests never
  // complete. The owner closes its client connections and destroys the writer.
  Callback<Error> on_stopped;
  // Optional. The replicas' record names `vm`. It runs before on_attached, or later for a
  // handover's destination and in a cluster that does not keep records yet.
  Callback<> on_attachment_recorded;
  // Optional. Whether there is proof that a VM which the record names with this session's
  // `owner_name` has exited. The session then replaces that record.
  std::move_only_function<bool(const VmIdentity&)> is_vm_gone;
  // Optional. Members do not know their replicas, so the layout may be outdated or the volume
  // deleted. It runs at most once a second. The owner looks the volume up and calls UpdateLayout.
  std::move_only_function<void()> on_layout_doubtful;
  // Optional. GetLayout has changed. It may also run inside UpdateLayout.
  std::move_only_function<void()> on_layout_changed;
  // Optional. Whether an outstanding write is from a connection that its client has closed. The
  // write may still wait above the writer, for a rate limit.
  std::move_only_function<bool()> has_abandoned_request;
  // Optional, as a pair. The network can delay a close. Once poll_client_probes returns true,
  // has_abandoned_request and all later writes reflect every close before start_client_probes.
  std::move_only_function<void()> start_client_probes;
  std::move_only_function<bool()> poll_client_probes;
};

// One session of a volume: orders its writes, replicates them and serves its reads. It attaches
// again by itself after losing its epoch, and follows layout changes. While it is attached, lagging
// members catch up. Destroying it releases the volume. `client` outlives it.
class Writer : public Volume {
 public:
  // A kClient session of a handover's destination starts in standby: see standby_writer.h.
  static std::unique_ptr<Writer> Create(StoreClient& client, WriterOptions options);

  virtual const VolumeLayout& GetLayout() const = 0;
  // `layout` is valid. It is ignored unless it supersedes the present one.
  virtual void UpdateLayout(const VolumeLayout& layout) = 0;
  // Ends the record of the session's VM, which has exited or unplugged the disk. It may be called
  // once, in any state. Outstanding requests are dropped, none may follow, and on_attached and
  // on_stopped no longer run. `done` runs when the record does not name the VM, or the gateway has
  // no grant, and may destroy the writer. Destroying the writer without this call keeps the record.
  virtual void EndAttachment(Callback<> done) = 0;
  // Changes whenever a client session without `is_read_only` attaches. Valid after on_attached. It
  // is 0 while the volume has no ownership record.
  virtual uint64_t GetLastWriterSessionId() const = 0;
  // Returns a committed seq that every later read reflects, if the session knows one.
  virtual std::optional<uint64_t> GetCommitSeq() const { return std::nullopt; }
  // Fails if the last known ownership record would stop the session after AllowWrites. Valid after
  // on_attached.
  virtual Status CheckWritesAllowed() { return {}; }
  // Clears `is_read_only`. No later write takes effect before the replicas know that.
  virtual void AllowWrites() = 0;
  // Describes what outstanding requests are waiting for, for a slow-request log line.
  virtual std::string DescribeState() const = 0;
  // The most committed entries that one voter has not reported as durable. It ignores a voter that
  // has reported nothing to this session.
  virtual uint64_t CountLaggingEntries() const = 0;
  // Sends `activity` to the members that follow the writer.
  virtual void ReportActivity(const VolumeActivity& activity) = 0;
};

}  // namespace walbd
