#include "writer/handover_writer.h"

#include <spdlog/spdlog.h>

#include <optional>
#include <utility>

#include "writer/standby_writer.h"

namespace walbd {
namespace {

constexpr Duration kProbePollInterval = 5ms;

class HandoverWriter final : public StandbyWriter {
 public:
  HandoverWriter(StoreClient& client, WriterOptions options)
      : StandbyWriter(client, std::move(options)), handover_(GetLayout().settings.handover) {
    EnterStandby();
  }

 private:
  bool MustConfirmReads() const override { return has_only_readers_; }
  bool HasHandoverEnded() const { return GetLayout().settings.handover != handover_; }
  // Whether the waiting writes needed the handover, which has ended.
  bool HasExpiredWrites() const {
    return HasHandoverEnded() && !is_ordinary_client_ && HasWaitingWrites();
  }

  bool ApplySample(const QuorumSample& sample) override {
    if (!HasWaitingWrites()) idle_position_ = sample.idle_position;
    ownership_ = sample.ownership;
    ScheduleUpdate();
    return CheckNoNewWriter(ownership_.value_or(OwnershipRecord())) && Decide();
  }

  // A session in standby has no claim that would keep a writer from a reader's volume.
  Status CheckNoNewWriter(const OwnershipRecord& record) {
    has_only_readers_ = GetOptions().has_only_readers && GetOptions().has_only_readers();
    if (!first_version_ || !has_only_readers_) first_version_ = record.GetVersion();
    if (first_version_ == record.GetVersion()) return {};
    return MakeError(ErrorCode::kConflict,
                     "a writer has attached volume {} beside this read-only session",
                     GetLayout().name);
  }

  OwnershipResult Decide() {
    OwnershipState state{.record = ownership_.value_or(OwnershipRecord())};
    state.exited_vms =
        ListExitedVms(state.record, GetOptions().owner_name, GetOptions().is_vm_gone);
    return DecideOwnership(GetLayout(), {.gateway_name = GetOptions().owner_name}, state);
  }

  void Update() override {
    if (IsOwner() || expiry_task_.GetTaskCount() > 0) return;
    if (HasExpiredWrites()) return HandleExpiredWrites();
    if (!IsInStandby()) return;
    if (HasHandoverEnded()) return LeaveStandby(AttachMode::kClient);
    if (HasWaitingWrites()) return LeaveStandby(AttachMode::kForced);
    if (!ownership_) return;
    if (Status same = CheckNoNewWriter(ownership_.value_or(OwnershipRecord())); !same)
      return Stop(std::move(same.error()));
    if (const OwnershipResult decision = Decide(); !decision) {
      return Stop(decision.error().error, decision.error().reason);
    }
    // No source is left to displace, so the claims decide between the gateway's sessions.
    if (ownership_.value_or(OwnershipRecord()).HasCompletedHandover(GetLayout().settings)) {
      return LeaveStandby(AttachMode::kClient);
    }
    ReportAttached();
  }

  void LeaveStandby(AttachMode mode) {
    if (StopIfWriteWasAbandoned()) return;
    is_ordinary_client_ = mode == AttachMode::kClient;
    loop_.CountEvent(is_ordinary_client_ ? "writer.attach_after_handover" : "writer.takeover");
    DirectWriterOptions options;
    options.mode = mode;
    options.expects_writes = GetOptions().expects_writes || HasWaitingWrites();
    StartAttach(std::move(options));
  }

  void HandleExpiredWrites() {
    probe_timer_.Stop();
    if (idle_position_) {
      if (!IsInStandby()) EnterStandby();
      return expiry_task_.Spawn(CheckExpiredWrites(*idle_position_));
    }
    loop_.CountEvent("writer.handover_ended_before_write");
    Stop({ErrorCode::kConflict,
          fmt::format("the handover of volume {} has ended", GetLayout().name)});
  }

  // If nothing has been written since before the waiting writes arrived, they are equivalent to
  // writes that arrive now, after the handover. The end of the handover may have started an epoch.
  Task<> CheckExpiredWrites(LogPosition earlier) {
    QuorumSample sample;
    for (Backoff backoff(2ms, 100ms); !sample.ownership;) {
      co_await Sleep(loop_, backoff.TakeDelay());
      sample = co_await SampleQuorum(client_, GetLayout());
      if (sample.newer_layout) UpdateLayout(*sample.newer_layout);
    }
    const std::optional<LogPosition> position = sample.idle_position;
    is_ordinary_client_ =
        position && position->seq == earlier.seq + (position->epoch == earlier.epoch ? 0 : 1);
    idle_position_.reset();
    ScheduleUpdate();
  }

  bool StopIfWriteWasAbandoned() {
    if (!GetOptions().has_abandoned_request || !GetOptions().has_abandoned_request()) return false;
    Stop({ErrorCode::kConflict, "a client closed its connection before the handover was complete"});
    return true;
  }

  void OnSessionAttached() override {
    if (HasExpiredWrites()) return HandleExpiredWrites();
    if (Status same = CheckNoNewWriter(GetSession()->GetDecision().record); !same) {
      return Stop(std::move(same.error()));
    }
    if (GetOptions().start_client_probes) GetOptions().start_client_probes();
    FinishAttach();
  }

  void FinishAttach() {
    if (GetOptions().poll_client_probes && !GetOptions().poll_client_probes()) {
      return probe_timer_.Start(kProbePollInterval);
    }
    if (StopIfWriteWasAbandoned()) return;
    if (!is_ordinary_client_) spdlog::info("volume {}: taken by handover", GetLayout().name);
    ReportAttached();
    BecomeOwner();
  }

  void OnSessionStopped(Error error) override {
    probe_timer_.Stop();
    Stop(std::move(error), GetSession()->GetRefusalReason());
  }

  const std::optional<Handover> handover_;      // That the session started under.
  bool is_ordinary_client_ = false;             // The session leaves standby without force.
  std::optional<OwnershipRecord> ownership_;    // Of the last sample.
  std::optional<LogPosition> idle_position_;    // Of the last sample before the first write.
  std::optional<VolumeVersion> first_version_;  // Since the session has had only readers.
  bool has_only_readers_ = false;
  Timer probe_timer_{loop_, [this] { FinishAttach(); }};
  TaskGroup expiry_task_;
};

}  // namespace

std::unique_ptr<Writer> CreateHandoverWriter(StoreClient& client, WriterOptions options) {
  return std::make_unique<HandoverWriter>(client, std::move(options));
}

}  // namespace walbd
