#include "gateway/export.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace walbd {
namespace {

constexpr Duration kMaxRetryDelay = 200ms;

}  // namespace

Export::Export(EventLoop& loop, const WriterFactory& create_writer, VolumeLayout layout,
               Callbacks callbacks)
    : loop_(loop),
      create_writer_(create_writer),
      layout_(std::move(layout)),
      callbacks_(std::move(callbacks)),
      attach_timer_(loop, [this] { CreateWriter(); }),
      update_timer_(loop, [this] { Update(); }),
      drain_timer_(loop, [this] {
        loop_.CountEvent("gateway.drain_timeout");
        Abort({ErrorCode::kTimeout,
               fmt::format("requests of closed connections did not complete within {} s",
                           kDrainTimeout / 1s)});
      }) {}

void Export::AddHandle(uint64_t handle_id, Callback<Result<ExportInfo>> on_attached) {
  handles_.emplace(handle_id,
                   Handle{std::move(on_attached), loop_.GetTime() + kAttachRetryTimeout});
  if (!writer_) CreateWriter();
  drain_timer_.Stop();
  update_timer_.Defer();
}

void Export::RemoveHandle(uint64_t handle_id) {
  handles_.erase(handle_id);
  update_timer_.Defer();
}

void Export::AddConnection(uint64_t handle_id, std::unique_ptr<Stream> stream,
                           ConnectionFactory create_connection) {
  if (handles_.erase(handle_id) == 0) return;
  WALBD_CHECK(is_attached_);
  for (const Connection& existing : connections_) existing.connection->OnConnectionAdded();
  connections_.push_back({create_connection({loop_, *writer_, *this}, std::move(stream))});
  for (const Connection& entry : connections_) entry.connection->CloseIfPeerClosed();
  update_timer_.Defer();
}

void Export::UpdateLayout(const VolumeLayout& layout) {
  if (layout.generation <= layout_.generation) return;
  layout_ = layout;
  if (writer_) writer_->UpdateLayout(layout);
}

void Export::CloseConnections() {
  for (const Connection& entry : connections_) entry.connection->Close();
}

void Export::Abort(const Error& error) {
  spdlog::warn("volume {}: ending the session: {}", layout_.name, error.message);
  writer_.reset();
  is_attached_ = false;
  attach_timer_.Stop();
  connections_.clear();
  FailHandles(error, TimePoint::max());
  update_timer_.Defer();
}

void Export::OnSlowRequest(const std::string& description) {
  loop_.CountEvent("gateway.slow_request");
  spdlog::warn("volume {}: {}; {}", layout_.name, description, writer_->DescribeState());
}

void Export::CreateWriter() {
  attach_timer_.Stop();
  WriterOptions options;
  options.layout = layout_;
  options.on_attached = [this] {
    spdlog::info("volume {}: attached", layout_.name);
    is_attached_ = true;
    update_timer_.Defer();
  };
  options.on_stopped = [this](const Error& error) {
    if (is_attached_) {
      loop_.CountEvent("gateway.session_lost");
      Abort(Error(error));
    } else {
      OnAttachRefused(Error(error));
    }
  };
  options.on_layout_doubtful = [this] { callbacks_.on_layout_doubtful(); };
  writer_ = create_writer_(std::move(options));
}

void Export::OnAttachRefused(const Error& error) {
  loop_.CountEvent("gateway.attach_refused");
  writer_.reset();
  FailHandles(error, loop_.GetTime());
  // The random part separates gateways that compete for the volume.
  attach_timer_.Start(retry_delay_ / 2 + Duration(loop_.GenerateRandom() % retry_delay_.count()));
  retry_delay_ = std::min(2 * retry_delay_, kMaxRetryDelay);
  update_timer_.Defer();
}

void Export::FailHandles(const Error& error, TimePoint deadline) {
  // Deadlines increase with the handle id.
  while (!handles_.empty() && handles_.begin()->second.retry_deadline <= deadline) {
    Handle handle = std::move(handles_.extract(handles_.begin()).mapped());
    if (handle.on_attached) handle.on_attached(std::unexpected(error));
  }
}

void Export::Update() {
  for (auto& [handle_id, handle] : handles_) {
    if (!is_attached_ || !handle.on_attached) continue;
    std::exchange(handle.on_attached, nullptr)(ExportInfo{.size_bytes = writer_->GetSize()});
  }
  std::erase_if(connections_, [](const Connection& entry) {
    return entry.connection->IsClosed() && entry.connection->GetOutstandingCount() == 0;
  });
  StartConnections();

  const auto is_open = [](const Connection& entry) { return !entry.connection->IsClosed(); };
  if (!handles_.empty() || std::ranges::any_of(connections_, is_open)) return;
  if (!connections_.empty()) {
    if (!drain_timer_.IsPending()) drain_timer_.Start(kDrainTimeout);
    return;
  }
  if (is_attached_) spdlog::info("volume {}: detached", layout_.name);
  std::exchange(callbacks_.on_finished, nullptr)();
}

void Export::StartConnections() {
  const bool has_closed_connection = std::ranges::any_of(
      connections_, [](const Connection& entry) { return entry.connection->IsClosed(); });
  for (Connection& entry : connections_) {
    if (entry.is_started) continue;
    if (has_closed_connection) {
      loop_.CountEvent("gateway.wait_for_closed_connection");
      return;
    }
    entry.is_started = true;
    entry.connection->Start();
  }
}

}  // namespace walbd
