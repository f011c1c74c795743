#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "gateway/export_connection.h"
#include "gateway/export_name.h"
#include "protocol/layout.h"

namespace walbd {

struct ExportInfo {
  uint64_t size_bytes = 0;
  // For the front end to advertise. The volume itself fails writes with kReadOnly.
  bool is_read_only = false;
  bool has_open_handover = false;
  // Only ExportHandle::GetInfo sets the fields below.
  bool is_attachment_recorded = false;   // The replicas' record names the client's VM.
  uint64_t last_writer_session_id = 0;   // See Writer::GetLastWriterSessionId.
  size_t writable_connection_count = 0;  // Connections that the client's VM already has open.
};

struct ExportClient {
  std::string export_name;  // Untrusted. See ExportName.
  uint32_t process_id = 0;  // See Stream::GetPeerProcessId.
  bool is_vhost_user = false;
  bool has_completed_requests = false;  // Some back end has served its guest before.
  bool has_started_queues = false;      // If false, `has_completed_requests` is unknown.
  bool has_lost_pages = false;          // See vhost_user::Device::HasLostPages.
  // The volume of that name which a running read-only VM has read through this gateway, or 0.
  uint64_t read_only_vm_volume_id = 0;
};

inline ExportInfo DescribeExport(const VolumeLayout& layout, bool has_read_only_suffix) {
  return {.size_bytes = layout.size_bytes,
          .is_read_only = has_read_only_suffix || layout.settings.is_read_only,
          .has_open_handover = layout.settings.handover.has_value()};
}

// Whether `error` of ExportProvider::Open is a denial of access or an ownership conflict.
inline bool IsRefusal(const Error& error) {
  return error.code == ErrorCode::kConflict || error.code == ErrorCode::kPermissionDenied;
}

// Keeps a volume attached on behalf of a client that has no connection to it yet.
class ExportHandle {
 public:
  virtual ~ExportHandle() = default;

  virtual ExportInfo GetInfo() const = 0;
  // `on_closed` runs once, on the provider's thread: when the connection from Serve has closed and
  // has no outstanding request, or when it is certain that there will be none.
  virtual void SetCloseHandler(std::function<void(Disconnection)> on_closed) = 0;
  // Moves `stream` to the volume's thread, where `create_connection` runs. The stream is closed if
  // the volume has been detached meanwhile. It is called at most once, from a timer, with the
  // stream's receive paused. `stream` is null if `create_connection` has its own transport.
  virtual void Serve(std::unique_ptr<Stream> stream, ConnectionFactory create_connection) = 0;
};

// The volumes, as a front end sees them during negotiation. The provider outlives its tasks and
// handles.
class ExportProvider {
 public:
  virtual ~ExportProvider() = default;

  virtual Task<Result<std::vector<std::string>>> ListNames() = 0;
  // Does not attach the volume.
  virtual Task<Result<ExportInfo>> GetInfo(ExportClient client) = 0;
  // Resumes when the volume is attached, which takes as long as it has no quorum. Fails with
  // kConflict if another client has it, and with kPermissionDenied if this one may not.
  virtual Task<Result<std::unique_ptr<ExportHandle>>> Open(ExportClient client) = 0;
  // Follows a failed Open of an NBD client. If that is the reconnect of a VM that has lost the
  // volume, returns what to advertise on a connection that serves only flushes.
  virtual std::optional<ExportInfo> AdmitForFlushes(const ExportClient& /*client*/) { return {}; }
  // Whether `client` is a VM that the volume stays attached to, even while its queues are stopped.
  virtual bool HasAttachment(const ExportClient& /*client*/) const { return false; }
  // Whether an earlier client of `process_id` had ExportClient::has_lost_pages.
  virtual bool HasLostPages(uint32_t /*process_id*/) const { return false; }
  // Reports a connection of `client` that has closed before ExportHandle::Serve.
  virtual void OnDisconnected(const ExportClient& /*client*/, Disconnection /*disconnection*/) {}
};

}  // namespace walbd
