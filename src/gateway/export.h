#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/backoff.h"
#include "gateway/export_connection.h"
#include "gateway/export_provider.h"
#include "gateway/guest_record.h"
#include "gateway/restricted_volume.h"
#include "writer/writer.h"

namespace walbd {

// Completes the options with the gateway's identity and creates the writer.
using WriterFactory = std::function<std::unique_ptr<Writer>(WriterOptions)>;

// The clients that share a session. By default they are all the plain clients of the volume.
struct SessionClients {
  // The next three identify a VM's disk.
  std::optional<VmIdentity> vm;
  uint8_t disk_number = 0;
  bool is_read_only = false;
  std::string attachment_name;
  uint64_t snapshot_id = 0;  // The clients read that snapshot.

  bool HasHolder() const { return vm || !attachment_name.empty(); }
  auto operator<=>(const SessionClients&) const = default;
};

// How one client uses a session.
struct ClientAccess {
  bool is_read_only = false;
  bool is_observer = false;  // It reads beside the session's holder, and is not that holder.
  // Its connection closes the earlier ones that have this flag, unless either is read-only.
  bool is_exclusive = false;
};

struct ExportSample {
  std::string volume_name;
  ClientTotals totals;
  uint64_t outstanding_count = 0;
  uint64_t lag_entry_count = 0;  // See Writer::CountLaggingEntries.
  std::string stall_cause;       // Empty unless an attach or a request has waited kStallThreshold.
};

// One session of a volume on one thread: a writer and the client connections that share it. The
// session lasts while it has a handle or an open connection, and then for up to kDrainTimeout
// while closed connections have outstanding requests, and briefly while a replica is catching up.
//
// Invariant (R11): a connection starts only when no closed connection has an outstanding request,
// and every connection that its client closed before the new one arrived is closed. So a write of
// an old connection cannot land over a write of its replacement.
class Export : private ExportConnection::Owner {
 public:
  struct Callbacks {
    // The session has ended. The callback destroys the export.
    Callback<> on_finished;
    // See WriterOptions::on_layout_refresh_needed.
    std::move_only_function<void()> on_layout_refresh_needed;
    LayoutLookup find_layout;  // See AncestorAccess.
  };

  // How long a refused attach is retried: the previous owner's release may still be in transit.
  static constexpr Duration kAttachRetryTimeout = 2s;
  static constexpr Duration kDrainTimeout = 10s;
  static constexpr Duration kStallThreshold = 5s;
  // Of handles and open connections. Closed connections do not count, so that a client can replace
  // its own: by the invariant, the replacements buffer no requests until those have drained.
  static constexpr size_t kMaxConnectionCount = 256;

  // `create_writer` and `memory_budget` outlive the export. The caller adds a handle or ends the
  // attachment next.
  Export(EventLoop& loop, const WriterFactory& create_writer, MemoryBudget& memory_budget,
         std::shared_ptr<RateLimitCache> rate_limits, VolumeLayout layout, SessionClients clients,
         Callbacks callbacks);

  // A VM's session needs it before any other call. A named attachment's session keeps only that of
  // an incoming VM, whose requests then wait from the arrival of its token until LoadGuest.
  void SetGuestRecord(std::shared_ptr<GuestRecord> guest);
  // Passes the state that a token has left in `guest` to the writer, if there is one. `done` runs
  // when the guest is admitted or refused, possibly inside this call.
  void LoadGuest(const std::shared_ptr<GuestRecord>& guest, Callback<Status> done);
  // Reads without a rate limit, as an ImageReader does. `done` is dropped if the writer stops.
  void ReadVolume(uint64_t offset, uint64_t size, Callback<std::string> done);
  // See Writer::SaveGuest. Returns nothing if there is no writer.
  std::optional<GuestState> SaveGuest();
  // Whether the writer is attached, and will serve a new connection.
  bool IsServing() const { return views_ && !on_attachment_ended_; }
  // Closes every connection, ends the VM's record and then the session. No handle may be added.
  // `done` runs within kDrainTimeout.
  void EndAttachment(Callback<Status> done);

  // `on_attached` runs from the event loop. If it reports an error, the handle has been removed.
  // At kMaxConnectionCount it runs inside this call, with kConflict.
  void AddHandle(uint64_t handle_id, ClientAccess access, Callback<Result<ExportInfo>> on_attached);
  // Both ignore an unknown `handle_id`. AddConnection also removes the handle.
  void RemoveHandle(uint64_t handle_id);
  void AddConnection(uint64_t handle_id, std::unique_ptr<Stream> stream,
                     ConnectionFactory create_connection, std::unique_ptr<CloseNotifier> notifier);

  const VolumeLayout& GetLayout() const { return layout_; }
  // Ignores a layout that is not newer.
  void UpdateLayout(const VolumeLayout& layout);
  // Closes every connection. Their outstanding requests may still complete.
  void CloseConnections();
  // Suspends every connection, and once its requests have completed passes it to `on_saved` and
  // closes it. No connection may be added afterwards.
  void SaveConnections(std::function<void(SavedConnection)> on_saved);
  // Destroys the writer, closes every connection without replies and fails the waiting handles.
  void Abort(const Error& error);

  ExportSample GetSample() const;

 private:
  struct Handle {
    Callback<Result<ExportInfo>> on_attached;  // Null once it has run.
    TimePoint retry_deadline;
    ClientAccess access;
  };

  // The writer, as the connections see it.
  struct Views {
    explicit Views(Export& volume_export);
    ~Views();

    Export& owner;
    RestrictedVolume restricted;  // By the volume's settings.
    RestrictedVolume read_only;   // Fails the writes of read-only handles.
    uint64_t announced_size_bytes = 0;
  };

  struct Connection {
    std::unique_ptr<ExportConnection> connection;
    ClientAccess access;
    std::unique_ptr<RestrictedVolume::ClientView> volume;
    bool is_started = false;
  };

  // The wait for the slowest replica, after the last connection has gone.
  struct CatchUp {
    uint64_t lag_entry_count = 0;
    TimePoint start_time;
    TimePoint progress_time;
  };

  void OnConnectionStateChanged() override { update_timer_.Defer(); }
  void OnSlowRequest(const std::string& description) override;

  // Returns the number of handles and open connections.
  size_t CountClients() const;
  // A wait for the rate limit is no stall.
  bool IsStalled() const;
  void ReportActivity(VolumeActivity& activity);
  void ApplyHoldCondition(RestrictedVolume& volume);
  void CreateWriter();
  void OnWriterStopped(const Error& error);
  void FinishLoad(Status status);
  // Removes the handles whose retry deadline is at most `deadline`.
  void FailHandles(const Error& error, TimePoint deadline);
  // Runs the `on_attached` of the waiting handles. Requires `views_`.
  void CompleteHandles();
  void ApplyLayout();
  // Drops the queued requests of closed connections, which would keep the volume attached. Those of
  // a plain writer still run, because it may close its connection right after NBD_CMD_DISC.
  void CancelAbandonedRequests();
  void SaveDrainedConnections();
  void Update();
  bool ShouldWaitForReplicas();
  void EndRecord();
  // Starts the waiting connections if the invariant permits it.
  void StartConnections();

  EventLoop& loop_;
  const WriterFactory& create_writer_;
  const std::shared_ptr<RateLimitCache> rate_limits_;
  VolumeLayout layout_;
  const SessionClients clients_;
  Callbacks callbacks_;
  std::shared_ptr<GuestRecord> guest_;  // See SetGuestRecord. It may be null.
  bool is_awaiting_token_ = false;      // The writer serves the reads of an incoming VM unchecked.
  Callback<Status> on_guest_loaded_;    // Set while LoadGuest runs.
  Callback<Status> on_attachment_ended_;                      // Set while EndAttachment runs.
  std::function<void(SavedConnection)> on_connection_saved_;  // Set by SaveConnections.
  bool is_ending_record_ = false;
  absl::btree_map<uint64_t, Handle> handles_;
  ActivityMeter meter_;
  MemoryAccount memory_;
  std::vector<Connection> connections_;
  std::unique_ptr<Writer> writer_;  // Destroyed before the connections. Null between attempts.
  std::optional<Views> views_;      // Present while the writer is attached.
  std::optional<CatchUp> catch_up_;
  Backoff attach_backoff_{2ms, 200ms};
  Timer attach_timer_;
  Timer update_timer_;
  Timer drain_timer_;
};

}  // namespace walbd
