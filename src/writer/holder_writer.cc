#include "writer/holder_writer.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "io/lifetime.h"
#include "writer/standby_writer.h"

namespace walbd {
namespace {

// Bounds a guest's state if its gateway keeps crashing before it can commit a version.
constexpr size_t kMaxGuestVersionCount = 8;

class HolderWriter final : public StandbyWriter {
 public:
  HolderWriter(StoreClient& client, WriterOptions options)
      : StandbyWriter(client, std::move(options)),
        request_(GetOptions().holder.value_or(HolderRequest())) {
    WALBD_CHECK(!request_.vm || (request_.guest.attachment_id != 0 && GetOptions().save_guest));
    Attach();
  }

  void UpdateLayout(const VolumeLayout& layout) override {
    if (leave_writer_) leave_writer_->UpdateLayout(layout);
    StandbyWriter::UpdateLayout(layout);
  }

  bool IsHolder() const override { return own_.has_value(); }
  bool IsReadOnlyHolder() const override { return own_ && own_->is_read_only; }

  uint64_t GetAttachmentId() const override { return own_ ? own_->attachment_id : 0; }

  void LoadGuest(GuestState guest, GuestOrigin origin, Callback<> on_joined) override {
    on_joined_ = std::move(on_joined);
    loaded_guest_ = std::move(guest);
    loaded_origin_ = origin;
    ScheduleUpdate();
  }

  GuestState SaveGuest() override {
    new_version_.reset();
    if (DirectWriter* session = GetSession()) session->GiveUpVersion();
    ScheduleUpdate();
    return loaded_guest_.value_or(request_.guest);
  }

  // Close is deferred, because the caller may be a callback of the session that Close destroys.
  void EndAttachment(Callback<> done) override {
    SuppressCallbacks();
    on_joined_ = nullptr;
    on_left_ = std::move(done);
    leave_timer_.Defer();
  }

  std::string DescribeState() const override {
    if (leave_writer_) return "leaving: " + leave_writer_->DescribeState();
    if (is_saving_) return "saving the guest's state";
    if (!IsInStandby() || !HasWaitingWrites()) return StandbyWriter::DescribeState();
    return own_ ? "a write waits until the source of an unverified handover has stopped"
                : "a write waits for the guest's state, which QEMU's dbus-vmstate object delivers";
  }

 private:
  bool IsIncoming() const { return request_.origin == GuestOrigin::kIncoming && !loaded_guest_; }
  bool MayWrite() const { return own_ && !own_->is_read_only && !own_->waits_for_predecessor; }
  bool MustConfirmReads() const override { return !IsIncoming(); }
  bool MayReturnToStandby() const override { return own_ ? own_->is_read_only : true; }

  bool ApplySample(const QuorumSample& sample) override {
    if (loaded_guest_) return false;
    const OwnershipRecord record = sample.ownership.value_or(OwnershipRecord());
    const Attachments attachments = record.GetAttachments();
    const Holder* own = FindOwnHolder(attachments, GetOptions().owner_name, request_);
    const bool is_unclaimed = !sample.has_client_session;
    bool may_read = true;
    if (IsIncoming()) {
      // A plain source keeps an unverified VM from joining until it disconnects.
      needs_attach_ |=
          is_unclaimed && attachments.holders.empty() &&
          HasUnverifiedAdmission(GetLayout().settings, attachments, GetOptions().owner_name);
    } else if (own != nullptr) {
      ApplyRecord(record);
      needs_attach_ |= is_unclaimed && MayKeepEpoch(attachments.holders, *own);
    } else {
      // The attach joins again, or finds the reason for the refusal.
      may_read = IsUnrecordedReader(record, GetOptions().owner_name, request_);
      needs_attach_ |= !may_read || (is_unclaimed && !record.attachments);
    }
    ScheduleUpdate();
    return may_read;
  }

  // `record` names the holder or admits it as an unrecorded reader, unless the VM is incoming.
  void ApplyRecord(const OwnershipRecord& record) {
    const Attachments attachments = record.GetAttachments();
    const Holder* own = FindOwnHolder(attachments, GetOptions().owner_name, request_);
    own_ = own != nullptr ? std::optional(*own) : std::nullopt;
    version_ = attachments.version;
    is_format_4_ = record.attachments.has_value();
    if (IsIncoming() && !own_) return;
    GuestState guest = request_.guest;
    if (own_) guest.attachment_id = own_->attachment_id;
    if (std::ranges::count(guest.versions, version_) == 0) {
      guest.versions = {version_};
      if (new_version_) guest.versions.push_back(*new_version_);
    }
    if (guest == request_.guest && request_.origin == GuestOrigin::kKnown) return;
    request_.guest = std::move(guest);
    request_.origin = GuestOrigin::kKnown;
    has_unsaved_guest_ = request_.vm.has_value();
  }

  // Each step waits until the guest's saved state is the one that the session relies on.
  void Update() override {
    if (is_saving_ || on_left_) return;
    if (loaded_guest_) {
      if (const auto applied = ApplyLoadedGuest(); !applied) {
        on_joined_ = nullptr;
        return Stop(applied.error().error, applied.error().reason);
      }
    }
    if (needs_version_ || (IsInStandby() && HasWaitingWrites() && MayWrite())) PrepareVersion();
    if (has_unsaved_guest_) return SaveGuestState();
    if (IsOwner()) {
      if (new_version_) GetSession()->AllowWrites(*std::exchange(new_version_, std::nullopt));
    } else if (IsInStandby()) {
      if (needs_attach_ || (HasWaitingWrites() && MayWrite())) return Attach();
    } else if (std::exchange(has_session_attached_, false)) {
      BecomeOwner();
    } else {
      return;
    }
    ReportAttached();
    if (on_joined_) std::exchange(on_joined_, nullptr)();
  }

  // An owner keeps its epoch, whose record decides, because other clients may have requests in it.
  std::expected<void, Refusal> ApplyLoadedGuest() {
    if (!request_.vm) loaded_guest_->attachment_id = request_.guest.attachment_id;
    request_.guest = *std::exchange(loaded_guest_, std::nullopt);
    request_.origin = loaded_origin_;
    new_version_.reset();
    has_unsaved_guest_ = false;
    if (!IsOwner()) {
      if (request_.origin == GuestOrigin::kLoaded) own_.reset();  // Only the attach can admit it.
      Attach();
      return {};
    }
    const OwnershipRecord& record = GetSession()->GetDecision().record;
    const OwnershipResult admitted = DecideOwnership(
        GetLayout(),
        {.gateway_name = GetOptions().owner_name, .holder = request_, .has_attached = true},
        {.record = record});
    if (!admitted) return std::unexpected(admitted.error());
    GetSession()->GiveUpVersion();
    ApplyRecord(record);
    // The query completes only if no command has fenced the owner since its last request.
    GetAllocation(
        0, kBlockSize,
        [this, on_joined = std::exchange(on_joined_, nullptr)](const auto& /*extents*/) mutable {
          if (!on_left_) on_joined_ = std::move(on_joined);
          ScheduleUpdate();
        });
    return {};
  }

  void PrepareVersion() {
    needs_version_ = false;
    if (!request_.vm || new_version_) return;
    std::vector<VolumeVersion>& versions = request_.guest.versions;
    // An owner's epoch has replaced every record that an unfinished attach may have left.
    if (IsOwner() || versions.size() >= kMaxGuestVersionCount) versions = {version_};
    new_version_ = versions.emplace_back(GenerateVersion(loop_, is_format_4_));
    has_unsaved_guest_ = true;
  }

  void SaveGuestState() {
    has_unsaved_guest_ = false;
    is_saving_ = true;
    GetOptions().save_guest(request_.guest, [this, observer = lifetime_.Observe()](Status status) {
      if (observer.expired()) return;
      save_status_ = std::move(status);
      saved_timer_.Defer();
    });
  }

  void OnGuestSaved() {
    is_saving_ = false;
    if (on_left_ || leave_writer_) return;
    if (save_status_) return ScheduleUpdate();
    Stop(save_status_.error());
  }

  void Attach() {
    needs_attach_ = has_session_attached_ = false;
    DirectWriterOptions options;
    options.holder = request_;
    options.expects_writes = HasWaitingWrites();
    options.new_version = std::exchange(new_version_, std::nullopt);
    options.on_version_needed = [this] {
      if (new_version_) return;
      needs_version_ = true;
      ScheduleUpdate();
    };
    options.on_epoch_committed = [this] {
      if (!IsOwner() || loaded_guest_) return;
      ApplyRecord(GetSession()->GetDecision().record);
      ScheduleUpdate();
    };
    StartAttach(std::move(options));
  }

  void OnSessionAttached() override {
    const OwnershipDecision& decision = GetSession()->GetDecision();
    if (!loaded_guest_) ApplyRecord(decision.record);
    has_session_attached_ = decision.keeps_epoch;
    if (!has_session_attached_) EnterStandby();
    ScheduleUpdate();
  }

  // An incoming VM and a read-only holder do not need the epoch, and their next sample shows
  // whether they may read.
  void OnSessionStopped(Error error) override {
    const RefusalReason reason = GetSession()->GetRefusalReason();
    if (loaded_guest_ && !IsOwner()) return;  // Update attaches again with that state.
    const bool is_admitted_reader = MayReturnToStandby() && (own_ || IsOwner());
    if (GetSession()->HasYieldedToClient() && (IsIncoming() || is_admitted_reader)) {
      has_session_attached_ = false;
      EnterStandby();
      return ScheduleUpdate();
    }
    on_joined_ = nullptr;
    Stop(std::move(error), reason);
  }

  // The command uses a new session, so that no write of the VM is resent after it has left.
  void Leave() {
    Close();
    DirectWriterOptions options;
    options.holder = request_;
    options.command = LeaveCommand();
    options.on_attached = [this] { FinishLeaving(); };
    options.on_stopped = [this](const Error& /*error*/) { FinishLeaving(); };
    options = CompleteOptions(std::move(options));
    options.on_layout_changed = nullptr;
    leave_writer_ = DirectWriter::Create(client_, std::move(options));
  }

  void FinishLeaving() {
    if (on_left_) std::exchange(on_left_, nullptr)();
  }

  HolderRequest request_;
  std::optional<GuestState> loaded_guest_;  // From LoadGuest until the next Update.
  GuestOrigin loaded_origin_ = GuestOrigin::kKnown;
  // These three are from the last record that has admitted the session.
  std::optional<Holder> own_;
  VolumeVersion version_;
  bool is_format_4_ = false;
  // In `request_.guest`, and not yet passed to a session.
  std::optional<VolumeVersion> new_version_;
  bool needs_version_ = false;         // A write waits in the owner's session.
  bool needs_attach_ = false;          // A sample has shown a reason to leave standby.
  bool has_session_attached_ = false;  // The state is still attaching.
  bool has_unsaved_guest_ = false;
  bool is_saving_ = false;
  Status save_status_;
  Callback<> on_joined_;
  Callback<> on_left_;
  std::unique_ptr<DirectWriter> leave_writer_;
  Timer saved_timer_{loop_, [this] { OnGuestSaved(); }};
  Timer leave_timer_{loop_, [this] { Leave(); }};
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Writer> CreateHolderWriter(StoreClient& client, WriterOptions options) {
  return std::make_unique<HolderWriter>(client, std::move(options));
}

}  // namespace walbd
