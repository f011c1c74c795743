#include "gateway/export.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace walbd {
namespace {

constexpr Duration kRefusedWriterPollInterval = 50ms;
constexpr Duration kCatchUpPollInterval = 1ms;
constexpr Duration kCatchUpProgressTimeout = 50ms;
constexpr Duration kCatchUpTimeout = Export::kAttachRetryTimeout / 4;

}  // namespace

Export::Views::Views(Export& volume_export)
    : owner(volume_export),
      restricted(owner.loop_, *owner.writer_,
                 owner.rate_limits_->LoadBuckets(owner.layout_.volume_id)),
      read_only(owner.loop_, restricted),
      announced_size_bytes(owner.writer_->GetSize()) {
  restricted.SetWriteCondition([&conditions = owner.vm_conditions_](TimePoint now) {
    return !conditions.may_write || conditions.may_write(now);
  });
  read_only.ApplySettings({.is_read_only = true});
}

Export::Views::~Views() {
  owner.rate_limits_->SaveBuckets(owner.layout_.volume_id, restricted.GetBuckets(),
                                  owner.loop_.GetTime());
}

Export::Export(EventLoop& loop, const WriterFactory& create_writer, MemoryBudget& memory_budget,
               std::shared_ptr<RateLimitCache> rate_limits, VolumeLayout layout,
               SessionClients clients, Callbacks callbacks)
    : loop_(loop),
      create_writer_(create_writer),
      rate_limits_(std::move(rate_limits)),
      layout_(std::move(layout)),
      clients_(clients),
      callbacks_(std::move(callbacks)),
      meter_(loop, [this](VolumeActivity& activity) { ReportActivity(activity); }),
      memory_(memory_budget),
      attach_timer_(loop, [this] { CreateWriter(); }),
      update_timer_(loop, [this] { Update(); }),
      drain_timer_(loop, [this] {
        loop_.CountEvent("gateway.drain_timeout");
        Abort({ErrorCode::kTimeout,
               fmt::format("{} did not complete within {} s",
                           is_ending_record_ ? "the detach" : "requests of closed connections",
                           kDrainTimeout / 1s)});
      }) {}

void Export::EndAttachment(Callback<Status> done) {
  WALBD_CHECK(clients_.vm && !on_attachment_ended_);
  on_attachment_ended_ = std::move(done);
  attach_timer_.Stop();
  CloseConnections();
  FailHandles({ErrorCode::kConflict, fmt::format("the VM has released volume {}", layout_.name)},
              TimePoint::max());
  drain_timer_.StartOrKeepEarlier(kDrainTimeout);
  update_timer_.Defer();
}

void Export::AddHandle(uint64_t handle_id, bool is_read_only, bool is_observer,
                       Callback<Result<ExportInfo>> on_attached) {
  if (CountClients() >= kMaxConnectionCount) {
    loop_.CountEvent("gateway.connection_limit");
    on_attached(MakeError(ErrorCode::kConflict,
                          "volume {} already has the maximum of {} connections", layout_.name,
                          kMaxConnectionCount));
    return;
  }
  // Update applies the volume's setting, because the attach may bring a newer one than etcd's.
  if (!views_ && !is_read_only && !layout_.settings.is_read_only) AllowWrites();
  handles_.emplace(handle_id, Handle{std::move(on_attached), loop_.GetTime() + kAttachRetryTimeout,
                                     is_read_only, is_observer});
  if (!writer_) CreateWriter();
  drain_timer_.Stop();
  catch_up_.reset();
  update_timer_.Defer();
}

void Export::AllowWrites() {
  if (!std::exchange(has_had_writable_handle_, true) && writer_) writer_->AllowWrites();
}

void Export::RemoveHandle(uint64_t handle_id) {
  handles_.erase(handle_id);
  update_timer_.Defer();
}

void Export::AddConnection(uint64_t handle_id, std::unique_ptr<Stream> stream,
                           ConnectionFactory create_connection,
                           std::unique_ptr<CloseNotifier> notifier) {
  const auto handle = handles_.extract(handle_id);
  if (!handle) return;
  WALBD_CHECK(views_.has_value());
  const bool is_read_only = handle.mapped().is_read_only;
  const bool is_observer = handle.mapped().is_observer;
  auto volume = std::make_unique<RestrictedVolume::ClientView>(
      views_->restricted, is_read_only ? views_->read_only : views_->restricted, is_observer);
  for (const Connection& existing : connections_) existing.connection->OnConnectionAdded();
  std::unique_ptr<ExportConnection> connection =
      create_connection({loop_, *volume, *this, meter_, memory_}, std::move(stream));
  volume->SetRevocationCheck(std::bind_front(&ExportConnection::IsRevoked, connection.get()));
  connections_.push_back({std::move(connection), is_read_only, std::move(volume), is_observer});
  connections_.back().connection->SetCloseNotifier(std::move(notifier));
  for (const Connection& entry : connections_) entry.connection->CloseIfPeerClosed();
  update_timer_.Defer();
}

void Export::UpdateLayout(const VolumeLayout& layout) {
  if (!layout.Supersedes(layout_)) return;
  layout_ = layout;
  if (views_) views_->restricted.ApplySettings(layout_.settings);  // Before the next write.
  if (writer_) writer_->UpdateLayout(layout);
  update_timer_.Defer();
}

void Export::CloseConnections() {
  for (const Connection& entry : connections_) entry.connection->Close();
}

void Export::Abort(const Error& error) {
  spdlog::warn("volume {}: ending the session: {}", layout_.name, error.message);
  views_.reset();
  writer_.reset();
  attach_timer_.Stop();
  connections_.clear();
  FailHandles(error, TimePoint::max());
  is_attachment_recorded_ = is_ending_record_ = false;
  if (on_attachment_ended_) std::exchange(on_attachment_ended_, nullptr)(std::unexpected(error));
  update_timer_.Defer();
}

ExportSample Export::GetSample() const {
  ExportSample sample{.volume_name = layout_.name,
                      .totals = meter_.GetTotals(),
                      .lag_entry_count = writer_ ? writer_->CountLaggingEntries() : 0};
  for (const Connection& entry : connections_) {
    sample.outstanding_count += entry.connection->GetOutstandingCount();
  }
  if (IsStalled()) sample.stall_cause = writer_->DescribeState();
  return sample;
}

bool Export::IsStalled() const {
  if (!writer_) return false;
  const TimePoint max_start_time = loop_.GetTime() - kStallThreshold;
  if (!views_) {
    return !handles_.empty() &&
           handles_.begin()->second.retry_deadline - kAttachRetryTimeout < max_start_time;
  }
  return views_->restricted.GetQueuedCount() == 0 &&
         std::ranges::any_of(connections_, [&](const Connection& entry) {
           return entry.connection->HasRequestOlderThan(max_start_time);
         });
}

size_t Export::CountClients() const {
  const auto is_open = [](const Connection& entry) { return !entry.connection->IsClosed(); };
  return handles_.size() + std::ranges::count_if(connections_, is_open);
}

size_t Export::CountWritableConnections() const {
  return std::ranges::count_if(connections_, [](const Connection& entry) {
    return !entry.is_read_only && !entry.connection->IsClosed() &&
           !entry.connection->HasPeerClosed();
  });
}

void Export::ReportActivity(VolumeActivity& activity) {
  if (!writer_) return;
  const ExportSample sample = GetSample();
  activity.outstanding_count = sample.outstanding_count;
  activity.lag_entry_count = sample.lag_entry_count;
  writer_->ReportActivity(activity);
}

void Export::OnSlowRequest(const std::string& description) {
  loop_.CountEvent("gateway.slow_request");
  const size_t throttled_count = views_ ? views_->restricted.GetQueuedCount() : 0;
  spdlog::warn(
      "volume {}: {}; {}{}", layout_.name, description,
      throttled_count > 0 ? fmt::format("{} wait for its rate limit; ", throttled_count) : "",
      writer_->DescribeState());
}

void Export::CreateWriter() {
  attach_timer_.Stop();
  WriterOptions options;
  options.layout = layout_;
  options.vm = clients_.vm;
  options.is_read_only = !has_had_writable_handle_ && !clients_.vm;
  options.serves_read_only_vms = clients_.is_read_only;
  options.resumes_attachment = vm_conditions_.resumes_attachment;
  options.requires_handover = vm_conditions_.requires_handover;
  options.excludes_plain_source = vm_conditions_.excludes_plain_source;
  options.handover_generation = vm_conditions_.handover_generation;
  options.known_writer_session_id = vm_conditions_.known_writer_session_id;
  options.switchover_rule = vm_conditions_.switchover_rule;
  options.may_lose_record_extensions = vm_conditions_.may_lose_record_extensions;
  options.has_cluster_switched = vm_conditions_.has_cluster_switched;
  options.fenced_handover_generation = vm_conditions_.fenced_handover_generation;
  options.on_attachment_recorded = [this] {
    is_attachment_recorded_ = true;
    callbacks_.on_attachment_recorded();
  };
  options.on_attached = [this] {
    spdlog::info("volume {}: attached", layout_.name);
    views_.emplace(*this);
    update_timer_.Defer();
  };
  options.on_stopped = [this](const Error& error) {
    if (views_) {
      loop_.CountEvent("gateway.session_lost");
      Abort(Error(error));
    } else {
      OnAttachRefused(Error(error));
    }
  };
  options.on_layout_doubtful = [this] { callbacks_.on_layout_doubtful(); };
  options.on_layout_changed = [this] { UpdateLayout(writer_->GetLayout()); };
  options.has_abandoned_request = [this] {
    return std::ranges::any_of(connections_, [](const Connection& entry) {
      // After NBD_CMD_DISC, a connection stays open although its client has closed it.
      return !entry.is_read_only && entry.connection->HasOutstandingWrite() &&
             (entry.connection->IsClosed() || entry.connection->HasPeerClosed());
    });
  };
  options.start_client_probes = [this] {
    for (const Connection& entry : connections_) entry.connection->OnConnectionAdded();
  };
  options.poll_client_probes = [this] {
    return std::ranges::all_of(connections_, [](const Connection& entry) {
      return entry.connection->GetOutstandingCount() == 0 || entry.connection->PollPeerProbe();
    });
  };
  writer_ = create_writer_(std::move(options));
}

void Export::OnAttachRefused(const Error& error) {
  loop_.CountEvent("gateway.attach_refused");
  writer_.reset();
  FailHandles(error, loop_.GetTime());
  // The random part separates gateways that compete for the volume.
  const Duration delay = attach_backoff_.TakeDelay();
  if (!on_attachment_ended_) {
    attach_timer_.Start(delay / 2 + Duration(loop_.GenerateRandom() % delay.count()));
  }
  update_timer_.Defer();
}

void Export::FailHandles(const Error& error, TimePoint deadline) {
  // Deadlines increase with the handle id.
  while (!handles_.empty() && handles_.begin()->second.retry_deadline <= deadline) {
    Handle handle = std::move(handles_.extract(handles_.begin()).mapped());
    if (handle.on_attached) handle.on_attached(std::unexpected(error));
  }
}

void Export::CompleteHandles() {
  for (auto position = handles_.begin(); position != handles_.end();) {
    Handle& handle = position->second;
    if (!handle.on_attached) {
      ++position;
      continue;
    }
    ExportInfo info = DescribeExport(layout_, handle.is_read_only);
    const bool is_first_writer = !info.is_read_only && !has_had_writable_handle_ && !clients_.vm;
    if (Status allowed = is_first_writer ? writer_->CheckWritesAllowed() : Status(); !allowed) {
      if (loop_.GetTime() < handle.retry_deadline) {
        update_timer_.StartOrKeepEarlier(kRefusedWriterPollInterval);
        ++position;
      } else {
        Callback<Result<ExportInfo>> on_attached = std::move(handle.on_attached);
        position = handles_.erase(position);
        on_attached(std::unexpected(std::move(allowed.error())));
      }
      continue;
    }
    info.is_attachment_recorded = is_attachment_recorded_;
    info.last_writer_session_id = writer_->GetLastWriterSessionId();
    if (clients_.vm) info.writable_connection_count = CountWritableConnections();
    // A connection that was advertised as read-only stays so if the volume becomes writable.
    handle.is_read_only = info.is_read_only;
    if (!handle.is_read_only) AllowWrites();
    std::exchange(handle.on_attached, nullptr)(info);
    ++position;
  }
}

void Export::ApplyLayout() {
  if (!views_) return;
  views_->restricted.ApplySettings(layout_.settings);
  if (std::exchange(views_->announced_size_bytes, layout_.size_bytes) == layout_.size_bytes) return;
  spdlog::info("volume {}: grown to {} bytes", layout_.name, layout_.size_bytes);
  for (const Connection& entry : connections_) {
    if (!entry.connection->IsClosed()) entry.connection->OnSizeChanged();
  }
}

void Export::CloseObserversIfAlone() {
  const auto is_observer = [](const auto& entry) { return entry.second.is_observer; };
  const auto is_observer_or_closed = [](const Connection& entry) {
    return entry.is_observer || entry.connection->IsClosed();
  };
  if (!clients_.is_read_only || CountClients() == 0 ||
      !std::ranges::all_of(handles_, is_observer) ||
      !std::ranges::all_of(connections_, is_observer_or_closed)) {
    return;
  }
  CloseConnections();
  FailHandles({ErrorCode::kConflict,
               fmt::format("the last read-only VM has closed volume {}", layout_.name)},
              TimePoint::max());
}

void Export::CancelAbandonedRequests() {
  for (const Connection& entry : connections_) {
    if (entry.connection->IsClosed() && (clients_.vm || entry.is_read_only)) {
      entry.volume->CancelQueuedRequests();
    }
  }
}

void Export::Update() {
  ApplyLayout();
  if (views_) {
    views_->restricted.SetLimitsSuspended(std::ranges::any_of(
        connections_, &ExportConnection::IsInSwitchover, &Connection::connection));
  }
  CloseObserversIfAlone();
  CancelAbandonedRequests();
  if (views_) CompleteHandles();
  std::erase_if(connections_, [](const Connection& entry) {
    return entry.connection->IsClosed() && entry.connection->GetOutstandingCount() == 0;
  });
  StartConnections();

  if (CountClients() > 0 || is_ending_record_) return;
  if (!connections_.empty()) {
    if (!drain_timer_.IsPending()) drain_timer_.Start(kDrainTimeout);
    return;
  }
  if (ShouldWaitForReplicas()) {
    update_timer_.Start(kCatchUpPollInterval);
    return;
  }
  if (views_) spdlog::info("volume {}: detached", layout_.name);
  on_attachment_ended_ ? EndRecord() : std::exchange(callbacks_.on_finished, nullptr)();
}

void Export::EndRecord() {
  is_ending_record_ = true;
  views_.reset();
  if (vm_conditions_.fenced_handover_generation != 0) writer_.reset();  // Its options lack that.
  if (!writer_) CreateWriter();
  writer_->EndAttachment([this] {
    writer_.reset();
    drain_timer_.Stop();
    is_attachment_recorded_ = is_ending_record_ = false;
    std::exchange(on_attachment_ended_, nullptr)({});
    update_timer_.Defer();
  });
}

// A replica discards the entries that it has not journaled when the session ends. The volume would
// then have two current replicas until the controller's next survey.
bool Export::ShouldWaitForReplicas() {
  const uint64_t lag_entry_count = views_ ? writer_->CountLaggingEntries() : 0;
  const TimePoint now = loop_.GetTime();
  if (!catch_up_) catch_up_ = {lag_entry_count, now, now};
  if (lag_entry_count < std::exchange(catch_up_->lag_entry_count, lag_entry_count)) {
    catch_up_->progress_time = now;
  }
  return lag_entry_count > 0 && now < catch_up_->progress_time + kCatchUpProgressTimeout &&
         now < catch_up_->start_time + kCatchUpTimeout;
}

void Export::StartConnections() {
  const bool has_closed_connection = std::ranges::any_of(connections_, [](const Connection& entry) {
    return entry.connection->IsClosed() || entry.connection->IsDraining();
  });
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
