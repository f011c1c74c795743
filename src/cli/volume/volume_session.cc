#include "cli/volume/volume_session.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "cli/volume/interruption.h"
#include "controller/clone_admin.h"
#include "gateway/export.h"
#include "metadata/catalog.h"

namespace walbd {
namespace {

constexpr Duration kSessionPollInterval = 50ms;
constexpr Duration kStallReportInterval = 10s;

}  // namespace

VolumeSession::VolumeSession(ClusterClient& client) : client_(client), changed_(client.GetLoop()) {}

Status VolumeSession::Attach(const VolumeLayout& layout, const std::string& owner_name,
                             bool is_read_only, uint64_t rollback_id) {
  UringLoop& loop = client_.GetLoop();
  Result<std::unique_ptr<BackgroundLoopRunner>> runner = BackgroundLoopRunner::Start(loop);
  if (!runner) return std::unexpected(runner.error());
  background_runner_ = std::move(*runner);
  const TimePoint retry_deadline = loop.GetTime() + Export::kAttachRetryTimeout;
  // The stores require a named gateway's owner name to be the name in its certificate.
  const PeerIdentity& identity = tls::GetProcessCredentials()->GetIdentity();
  while (true) {
    WriterOptions options{.layout = layout,
                          .owner_name = identity.IsNamedGateway() ? identity.name : owner_name,
                          .expects_writes = !is_read_only};
    options.ancestor_access.find_layout = MakeLayoutLookup(client_.GetAccess().metadata);
    options.rollback_id = rollback_id;
    options.on_attached = [this] {
      is_attached_ = true;
      changed_.NotifyAll();
    };
    options.on_stopped = [this](const Error& error) { OnRequestDone(std::unexpected(error)); };
    options.on_layout_refresh_needed = [this] {
      if (tasks_.GetTaskCount() == 0) tasks_.Spawn(RefreshLayout());
    };
    status_ = {};
    writer_ = Writer::Create(client_.GetAccess().stores, std::move(options));
    Status status = WaitUntil([this] { return is_attached_; });
    if (status || is_attached_ || status.error().code != ErrorCode::kConflict ||
        loop.GetTime() >= retry_deadline) {
      return status;
    }
    loop.RunTask(Sleep(loop, kSessionPollInterval));
  }
}

// A read confirms the epoch with a quorum, and a writer that has lost the volume stops instead.
Task<Status> VolumeSession::ConfirmOwnership() {
  const auto is_read = std::make_shared<bool>();
  writer_->Read(0, kBlockSize, [this, is_read](const Result<BufferList>& data) {
    *is_read = true;
    OnRequestDone(data ? Status() : std::unexpected(data.error()));
  });
  const std::function<bool()> is_done = [is_read] { return *is_read; };
  co_await HandleEventsUntil(is_done);
  co_return status_;
}

void VolumeSession::OnRequestDone(const Status& status) {
  if (status_) status_ = status;
  changed_.NotifyAll();
}

Status VolumeSession::WaitUntil(const std::function<bool()>& predicate) {
  client_.GetLoop().RunTask(HandleEventsUntil(predicate));
  return status_;
}

Task<> VolumeSession::HandleEventsUntil(const std::function<bool()>& predicate) {
  EventLoop& loop = client_.GetLoop();
  co_await Sleep(loop, Duration::zero());
  TimePoint report_time = loop.GetTime() + kStallReportInterval;
  while (status_ && (status_ = CheckInterruption()) && !predicate()) {
    co_await changed_.Wait(kSessionPollInterval);
    if (loop.GetTime() < report_time) continue;
    report_time += kStallReportInterval;
    spdlog::warn("waiting for volume {}: {}", writer_->GetLayout().name, writer_->DescribeState());
  }
}

Task<> VolumeSession::RefreshLayout() {
  Catalog catalog(client_.GetAccess().metadata);
  const VolumeLayout layout = writer_->GetLayout();
  const Result<VolumeRecord> record = co_await catalog.GetVolume(layout.name);
  if (record) writer_->UpdateLayout(record->layout);
  const Result<bool> is_deleted = co_await catalog.HasTombstone(layout.volume_id);
  if (!is_deleted.value_or(false)) co_return;
  OnRequestDone(MakeError(ErrorCode::kNotFound, "volume {} was deleted", layout.name));
}

}  // namespace walbd
