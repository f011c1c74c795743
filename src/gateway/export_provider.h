#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "gateway/device_record.h"
#include "gateway/export_connection.h"
#include "gateway/export_name.h"
#include "protocol/layout.h"

namespace walbd {

struct ExportInfo {
  uint64_t size_bytes = 0;
  // For the front end to advertise. The volume itself fails writes with kReadOnly.
  bool is_read_only = false;
  bool has_single_connection = false;  // A new connection of the client closes the previous one.
  VolumeLayout layout;
  // Of an attached export: 0 if its session has a holder, and else Writer::GetPreviousSessionId.
  std::optional<uint64_t> previous_plain_session_id;
  uint64_t attachment_id = 0;  // Of an attached export. See Writer::GetAttachmentId.
};

// What a VM that has lost its volume gets instead. See nbd::FencedResponder.
struct FencedExport {
  ExportInfo info;
  bool fails_requests = false;
};

struct ExportClient {
  std::string export_name;  // Untrusted. See ExportName.
  uint32_t process_id = 0;  // See Stream::GetPeerProcessId.
  bool is_vhost_user = false;
  bool has_completed_requests = false;  // Some back end has served its guest's device before.
};

inline ExportInfo DescribeExport(const VolumeLayout& layout, const ExportName& name) {
  return {.size_bytes = layout.size_bytes,
          .is_read_only = name.IsReadOnly() || layout.settings.is_read_only,
          .has_single_connection =
              name.is_single || (name.volume_id != 0 && name.access != ExportAccess::kLive),
          .layout = layout};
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
  // volume, returns what to serve instead.
  virtual std::optional<FencedExport> AdmitFencedVm(const ExportClient& /*client*/) { return {}; }
  // Reports a connection of `client` that has closed before ExportHandle::Serve.
  virtual void OnDisconnected(const ExportClient& /*client*/, Disconnection /*disconnection*/) {}

  // The remaining functions are for vhost-user clients, whose export names are valid.

  // Precedes the connection's first message. The record may be null.
  virtual Result<std::unique_ptr<DeviceRecord>> OpenDeviceRecord(const ExportClient& /*client*/) {
    return nullptr;
  }
  // Reports that a device has begun its handshake. `info` is from GetInfo. An error refuses it.
  virtual Status AddDevice(const ExportClient& /*client*/, const ExportInfo& /*info*/) {
    return {};
  }
  // Whether the device should have a session although none of its queues has started.
  virtual bool AttachesWhileStopped(const ExportClient& /*client*/) const { return false; }
};

}  // namespace walbd
