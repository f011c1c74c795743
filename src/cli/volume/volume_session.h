#pragma once

#include <functional>
#include <memory>
#include <string>

#include "cli/cluster_client.h"
#include "cli/volume/background_loop_runner.h"
#include "writer/writer.h"

namespace walbd {

// A command's own attachment of a volume, which needs no gateway. Its methods block. Destroying it
// releases the volume and drops the callbacks of outstanding requests.
class VolumeSession {
 public:
  // `client` outlives it.
  explicit VolumeSession(ClusterClient& client);

  // Fails with kConflict if another session or a recorded VM has the volume.
  Status Attach(const VolumeLayout& layout, const std::string& owner_name, bool is_read_only,
                uint64_t rollback_id = 0);
  // Valid after Attach.
  Writer& GetWriter() { return *writer_; }

  // Succeeds if no other session has written to the volume since Attach.
  Task<Status> ConfirmOwnership();

  // Every request's callback calls this.
  void OnRequestDone(const Status& status);
  // Handles events, at least once, until `predicate` is true. Fails after a failed request, the
  // loss of the volume, or an interruption. It reports a stall on stderr.
  Status WaitUntil(const std::function<bool()>& predicate);
  // Keeps the volume while `function` blocks, as BackgroundLoopRunner does. Valid after Attach.
  auto RunBlocking(auto function) { return background_runner_->RunBlocking(std::move(function)); }

 private:
  Task<> HandleEventsUntil(const std::function<bool()>& predicate);
  Task<> RefreshLayout();

  ClusterClient& client_;
  Status status_;
  bool is_attached_ = false;
  Condition changed_;
  std::unique_ptr<Writer> writer_;
  TaskGroup tasks_;
  std::unique_ptr<BackgroundLoopRunner> background_runner_;
};

}  // namespace walbd
