#include "gateway/export.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

namespace walbd {
namespace {

constexpr Duration kCatchUpPollInterval = 1ms;
constexpr Duration kCatchUpProgressTimeout = 50ms;
constexpr Duration kCatchUpTimeout = Export::kAttachRetryTimeout / 4;
constexpr Duration kCatchUpTimeoutBeforeRestart = 5ms;  // Clients wait meanwhile.
constexpr Duration kSavePollInterval = 500us;

bool IsExclusiveWriter(ClientAccess access) { return access.is_exclusive && !access.is_read_only; }

}  // namespace

Export::Views::Views(Export& volume_export)
    : owner(volume_export),
      restricted(owner.loop_, *owner.writer_,
                 owner.rate_limits_->LoadBuckets(owner.layout_.volume_id)),
      read_only(owner.loop_, restricted),
      announced_size_bytes(owner.writer_->GetSize()) {
  owner.ApplyHoldCondition(restricted);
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
      clients_(std::move(clients)),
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

void Export::SetGuestRecord(std::shared_ptr<GuestRecord> guest) {
  if (!clients_.vm && guest->GetRequest().origin != GuestOrigin::kIncoming) return;
  guest_ = std::move(guest);
  if (clients_.vm) return;
  is_awaiting_token_ = true;
  if (views_) ApplyHoldCondition(views_->restricted);
}

// In post-copy, the relay lets the guest run if the gateway is too slow to answer its `Load`.
void Export::ApplyHoldCondition(RestrictedVolume& volume) {
  if (!is_awaiting_token_) return;
  volume.SetHoldCondition([this] { return is_awaiting_token_ && guest_->HasTokenArrived(); });
}

void Export::LoadGuest(const std::shared_ptr<GuestRecord>& guest, Callback<Status> done) {
  if (guest == guest_) is_awaiting_token_ = false;
  HolderRequest request = guest->GetRequest();
  if (!clients_.vm && request.origin != GuestOrigin::kLoaded) return done({});
  FinishLoad({});
  if (!writer_ || on_attachment_ended_) return done({});
  on_guest_loaded_ = std::move(done);
  if (request.origin == GuestOrigin::kKnown || request.origin == GuestOrigin::kLoaded) {
    writer_->LoadGuest(request.guest, request.origin, [this, guest, state = request.guest] {
      // Only the writer of a VM's own session saves the admitted state.
      FinishLoad(clients_.vm ? Status() : guest->SaveGuest(state));
    });
  } else if (request.origin == GuestOrigin::kIncoming) {
    FinishLoad({});  // The session of a vhost-user disk, which has no connection.
  } else {
    Abort({ErrorCode::kPermissionDenied,
           fmt::format("the migrated or restored guest has no record of using volume {}",
                       layout_.name)});
  }
}

void Export::ReadVolume(uint64_t offset, uint64_t size, Callback<std::string> done) {
  if (!views_ || CountClients() == 0 || size == 0 || offset >= writer_->GetSize()) return done({});
  size = std::min({size, writer_->GetSize() - offset, kMaxRequestSize});
  writer_->Read(offset, size, [done = std::move(done)](Result<BufferList> data) mutable {
    std::string bytes;
    for (const Buffer& buffer : data.value_or(BufferList())) {
      bytes.append(reinterpret_cast<const char*>(buffer.data()), buffer.size());
    }
    done(std::move(bytes));
  });
}

void Export::FinishLoad(Status status) {
  if (on_guest_loaded_) std::exchange(on_guest_loaded_, nullptr)(std::move(status));
}

std::optional<GuestState> Export::SaveGuest() {
  return writer_ ? std::optional(writer_->SaveGuest()) : std::nullopt;
}

void Export::AddHandle(uint64_t handle_id, ClientAccess access,
                       Callback<Result<ExportInfo>> on_attached) {
  if (CountClients() >= kMaxConnectionCount) {
    loop_.CountEvent("gateway.connection_limit");
    on_attached(MakeError(ErrorCode::kConflict,
                          "volume {} already has the maximum of {} connections", layout_.name,
                          kMaxConnectionCount));
    return;
  }
  handles_.emplace(handle_id,
                   Handle{std::move(on_attached), loop_.GetTime() + kAttachRetryTimeout, access});
  if (!writer_) CreateWriter();
  drain_timer_.Stop();
  catch_up_.reset();
  update_timer_.Defer();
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
  const ClientAccess access = handle.mapped().access;
  auto volume = std::make_unique<RestrictedVolume::ClientView>(
      views_->restricted, access.is_read_only ? views_->read_only : views_->restricted);
  for (const Connection& existing : connections_) {
    if (IsExclusiveWriter(access) && IsExclusiveWriter(existing.access)) {
      existing.connection->Close();
    }
    existing.connection->OnConnectionAdded();
  }
  std::unique_ptr<ExportConnection> connection =
      create_connection({loop_, *volume, *this, meter_, memory_}, std::move(stream));
  volume->SetRevocationCheck(std::bind_front(&ExportConnection::IsRevoked, connection.get()));
  connections_.push_back({std::move(connection), access, std::move(volume)});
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

void Export::SaveConnections(std::function<void(SavedConnection)> on_saved) {
  on_connection_saved_ = std::move(on_saved);
  for (const Connection& entry : connections_) entry.connection->Suspend();
  update_timer_.Defer();
}

void Export::SaveDrainedConnections() {
  for (const Connection& entry : connections_) {
    if (entry.connection->IsClosed()) continue;
    if (!entry.connection->CanSave()) {
      update_timer_.StartOrKeepEarlier(kSavePollInterval);
      continue;
    }
    const std::optional<uint64_t> session_id = clients_.HasHolder() ? 0 : writer_->GetSessionId();
    Result<SavedConnection> saved =
        session_id ? entry.connection->Save()
                   : MakeError(ErrorCode::kUnsupported, "its session began during a handover");
    entry.connection->Close();
    if (!saved) {
      spdlog::info("volume {}: the restart closes a connection: {}", layout_.name,
                   saved.error().message);
      continue;
    }
    saved->session = {.volume_id = layout_.volume_id,
                      .size_bytes = writer_->GetSize(),
                      .plain_session_id = session_id.value_or(0),
                      .is_read_only = entry.access.is_read_only};
    on_connection_saved_(std::move(*saved));
  }
}

void Export::Abort(const Error& error) {
  spdlog::warn("volume {}: ending the session: {}", layout_.name, error.message);
  views_.reset();
  writer_.reset();
  attach_timer_.Stop();
  connections_.clear();
  FailHandles(error, TimePoint::max());
  FinishLoad(std::unexpected(error));
  is_ending_record_ = false;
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
  options.snapshot_id = clients_.snapshot_id;
  options.retention_account = &memory_;
  options.ancestor_access.find_layout = callbacks_.find_layout;
  if (clients_.vm) {
    options.holder = guest_->GetRequest();
    is_awaiting_token_ = options.holder->origin == GuestOrigin::kIncoming;
    options.save_guest = [this](GuestState guest, Callback<Status> done) {
      is_awaiting_token_ = false;  // The VM has joined.
      done(guest_->SaveGuest(std::move(guest)));
    };
  } else if (clients_.HasHolder()) {
    options.holder = HolderRequest{.name = clients_.attachment_name};
  }
  options.on_attached = [this] {
    spdlog::info("volume {}: attached", layout_.name);
    views_.emplace(*this);
    update_timer_.Defer();
  };
  options.on_stopped = [this](const Error& error) { OnWriterStopped(Error(error)); };
  options.on_layout_refresh_needed = [this] { callbacks_.on_layout_refresh_needed(); };
  options.on_layout_changed = [this] { UpdateLayout(writer_->GetLayout()); };
  options.has_only_readers = [this] {
    const auto is_reader = [](const auto& client) { return client.access.is_read_only; };
    return std::ranges::all_of(std::views::values(handles_), is_reader) &&
           std::ranges::all_of(connections_, is_reader);
  };
  options.has_abandoned_request = [this] {
    return std::ranges::any_of(connections_, [](const Connection& entry) {
      // After NBD_CMD_DISC, a connection stays open although its client has closed it.
      return !entry.access.is_read_only && entry.connection->HasOutstandingWrite() &&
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

void Export::OnWriterStopped(const Error& error) {
  const RefusalReason reason = writer_->GetRefusalReason();
  if (clients_.vm) guest_->RecordRefusal(reason);
  if (views_) {
    loop_.CountEvent("gateway.session_lost");
    return Abort(error);
  }
  loop_.CountEvent("gateway.attach_refused");
  writer_.reset();
  const bool is_final = reason != RefusalReason::kNone && error.code != ErrorCode::kConflict;
  FailHandles(error, is_final ? TimePoint::max() : loop_.GetTime());
  FinishLoad(std::unexpected(error));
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
  for (auto& [handle_id, handle] : handles_) {
    if (!handle.on_attached) continue;
    ExportInfo info = DescribeExport(layout_, {});
    if (clients_.snapshot_id != 0) info.size_bytes = writer_->GetSize();
    // A connection that was advertised as read-only stays so if the volume becomes writable.
    info.is_read_only |= handle.access.is_read_only || writer_->IsReadOnlyHolder();
    info.has_single_connection = handle.access.is_exclusive;
    info.previous_plain_session_id = clients_.HasHolder() ? 0 : writer_->GetPreviousSessionId();
    info.attachment_id = writer_->GetAttachmentId();
    handle.access.is_read_only = info.is_read_only;
    std::exchange(handle.on_attached, nullptr)(info);
  }
}

void Export::ApplyLayout() {
  if (!views_) return;
  views_->restricted.ApplySettings(layout_.settings);
  if (clients_.snapshot_id != 0) return;
  if (std::exchange(views_->announced_size_bytes, layout_.size_bytes) == layout_.size_bytes) return;
  spdlog::info("volume {}: grown to {} bytes", layout_.name, layout_.size_bytes);
  for (const Connection& entry : connections_) {
    if (!entry.connection->IsClosed()) entry.connection->OnSizeChanged();
  }
}

void Export::CancelAbandonedRequests() {
  for (const Connection& entry : connections_) {
    if (entry.connection->IsClosed() && (clients_.vm || entry.access.is_read_only)) {
      entry.volume->CancelQueuedRequests();
    }
  }
}

void Export::Update() {
  ApplyLayout();
  if (views_) {
    views_->restricted.SetLimitsSuspended(
        on_connection_saved_ || std::ranges::any_of(connections_, &ExportConnection::IsInSwitchover,
                                                    &Connection::connection));
  }
  if (on_connection_saved_) SaveDrainedConnections();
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
  FinishLoad({});
  if (views_) spdlog::info("volume {}: detached", layout_.name);
  on_attachment_ended_ ? EndRecord() : std::exchange(callbacks_.on_finished, nullptr)();
}

void Export::EndRecord() {
  is_ending_record_ = true;
  views_.reset();
  if (guest_->GetRequest().is_last_reader) writer_.reset();  // It has the request of its start.
  if (!writer_) CreateWriter();
  writer_->EndAttachment([this] {
    writer_.reset();
    drain_timer_.Stop();
    is_ending_record_ = false;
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
  const Duration timeout = on_connection_saved_ ? kCatchUpTimeoutBeforeRestart : kCatchUpTimeout;
  return lag_entry_count > 0 && now < catch_up_->progress_time + kCatchUpProgressTimeout &&
         now < catch_up_->start_time + timeout;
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
