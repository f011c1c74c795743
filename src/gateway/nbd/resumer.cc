#include "gateway/nbd/resumer.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/codec.h"
#include "gateway/nbd/connection.h"
#include "gateway/nbd/saved_state.h"
#include "io/local_peer.h"
#include "io/uring_loop.h"

namespace walbd::nbd {
namespace {

std::string ParseVolumeName(const std::string& export_name) {
  return ExportName::Parse(export_name).value_or(ExportName()).volume_name;
}

Status CheckSessionContinues(const SavedSession& saved, const ExportInfo& info) {
  if (info.layout.volume_id != saved.volume_id || info.size_bytes < saved.size_bytes ||
      info.is_read_only != saved.is_read_only) {
    return MakeError(ErrorCode::kConflict, "the volume's id, size or read-only setting differs");
  }
  if (info.previous_plain_session_id != saved.plain_session_id) {
    return MakeError(ErrorCode::kConflict, "another session has attached the volume");
  }
  return {};
}

}  // namespace

void Resumer::ResumeConnection(SavedConnection saved) {
  tasks_.Spawn(RunResumption(std::move(saved)));
}

Task<> Resumer::WaitForSavedConnections(std::string export_name) {
  const std::string volume_name = ParseVolumeName(export_name);
  while (pending_volume_names_.contains(volume_name)) co_await resumption_finished_.Wait();
}

Task<> Resumer::WaitUntilResumed(Duration timeout) {
  const TimePoint deadline = loop_.GetTime() + timeout;
  while (!pending_volume_names_.empty() && loop_.GetTime() < deadline) {
    co_await resumption_finished_.Wait(deadline - loop_.GetTime());
  }
}

Task<> Resumer::RunResumption(SavedConnection saved) {
  const std::string volume_name = ParseVolumeName(saved.export_name);
  pending_volume_names_.insert(volume_name);
  const Status status = co_await OpenAndServe(saved);
  loop_.CountEvent(status ? "nbd.connection_resumed" : "nbd.resumption_failed");
  if (!status) {
    spdlog::warn("volume {}: closing an NBD connection after the restart: {}", volume_name,
                 status.error().message);
  }
  pending_volume_names_.erase(pending_volume_names_.find(volume_name));
  resumption_finished_.NotifyAll();
}

Task<Status> Resumer::OpenAndServe(SavedConnection& saved) {
  SavedNbdState state;
  if (saved.descriptors.size() != 1 || !Decode(saved.front_end_state, state)) {
    co_return MakeError(ErrorCode::kCorruption, "its saved state is malformed");
  }
  const ExportClient client{saved.export_name, GetPeerProcessId(saved.descriptors.front())};
  const Result<std::unique_ptr<ExportHandle>> handle = co_await provider_.Open(client);
  if (!handle) co_return std::unexpected(handle.error());
  const Status continues = CheckSessionContinues(saved.session, (*handle)->GetInfo());
  if (!continues) co_return continues;
  DetachedStream detached{.socket = std::move(saved.descriptors.front()),
                          .unconsumed_bytes = std::move(state.unconsumed_bytes),
                          .unsent_bytes = std::move(state.unsent_bytes)};
  (*handle)->Serve(nullptr, [detached = std::move(detached), features = state.features,
                             name = saved.export_name](const ExportConnection::Context& context,
                                                       std::unique_ptr<Stream>) mutable {
    std::unique_ptr<Stream> stream =
        dynamic_cast<UringLoop&>(context.loop).AdoptStream(std::move(detached));
    return std::make_unique<Connection>(context, std::move(stream), name, features);
  });
  co_return Status();
}

}  // namespace walbd::nbd
