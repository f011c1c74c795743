#include "writer/standby_writer.h"

#include <algorithm>
#include <utility>

#include "protocol/block_reader.h"

namespace walbd {
namespace {

// No replica pushes layouts or records to a session without a claim.
constexpr Duration kStandbyPollInterval = 1s;

}  // namespace

StandbyWriter::StandbyWriter(StoreClient& client, WriterOptions options)
    : client_(client),
      loop_(client.GetLoop()),
      on_attached_(std::exchange(options.on_attached, nullptr)),
      on_stopped_(std::exchange(options.on_stopped, nullptr)),
      options_(std::move(options)),
      layout_(options_.layout),
      attached_timer_(loop_, [this] { std::exchange(on_attached_, nullptr)(); }),
      update_timer_(loop_, [this] { OnUpdateTimer(); }) {}

void StandbyWriter::UpdateLayout(const VolumeLayout& layout) {
  if (!layout.Supersedes(layout_)) return;
  layout_ = layout;
  if (session_) session_->UpdateLayout(layout_);
  if (maintenance_writer_) maintenance_writer_->UpdateLayout(layout_);
  ScheduleUpdate();
  if (options_.on_layout_changed) options_.on_layout_changed();
}

std::string StandbyWriter::DescribeState() const {
  if (IsOwner()) return session_->DescribeState();
  if (session_) return "taking the volume over: " + session_->DescribeState();
  return "standby: " +
         (maintenance_writer_ ? maintenance_writer_->DescribeState() : "reading beside the owner");
}

uint64_t StandbyWriter::CountLaggingEntries() const {
  return IsOwner() ? session_->CountLaggingEntries() : 0;
}

void StandbyWriter::ReportActivity(const VolumeActivity& activity) {
  if (IsOwner()) session_->ReportActivity(activity);
}

bool StandbyWriter::PollSize(TimePoint time) {
  if (IsOwner() || size_sample_time_ >= time) return true;
  if (size_task_.GetTaskCount() == 0) size_task_.Spawn(SampleSize());
  return false;
}

void StandbyWriter::Read(uint64_t offset, uint64_t size, Callback<Result<BufferList>> done) {
  if (IsOwner() && !MayReturnToStandby()) return session_->Read(offset, size, std::move(done));
  AddRead({.offset = offset, .size = size, .on_data = std::move(done)});
}

void StandbyWriter::GetAllocation(uint64_t offset, uint64_t size,
                                  Callback<std::vector<AllocationExtent>> done) {
  AddRead({.offset = offset, .size = size, .on_allocation = std::move(done)});
}

void StandbyWriter::Write(uint64_t offset, Buffer data, Callback<Status> done) {
  if (IsOwner()) return session_->Write(offset, std::move(data), std::move(done));
  QueueWrite([this, offset, data = std::move(data), done = std::move(done)]() mutable {
    session_->Write(offset, std::move(data), std::move(done));
  });
}

void StandbyWriter::WriteZeroes(uint64_t offset, uint64_t size, Callback<Status> done) {
  if (IsOwner()) return session_->WriteZeroes(offset, size, std::move(done));
  QueueWrite([this, offset, size, done = std::move(done)]() mutable {
    session_->WriteZeroes(offset, size, std::move(done));
  });
}

void StandbyWriter::QueueWrite(Callback<> submit) {
  waiting_writes_.push_back(std::move(submit));
  ScheduleUpdate();
}

void StandbyWriter::ChangeState(State state) {
  state_ = state;
  standby_tasks_.CancelAll();
  maintenance_writer_.reset();
  if (state != State::kOwner) session_.reset();
}

void StandbyWriter::EnterStandby() {
  loop_.CountEvent("writer.standby");
  ChangeState(State::kStandby);
  standby_tasks_.Spawn(PollReplicas());
  for (const auto& [read_id, read] : reads_) StartRead(read_id);
}

DirectWriterOptions StandbyWriter::CompleteOptions(DirectWriterOptions options) {
  options.layout = layout_;
  options.owner_name = options_.owner_name;
  options.retention_account = options_.retention_account;
  options.ancestor_access = options_.ancestor_access;
  options.is_vm_gone = [this](const VmIdentity& vm) {
    return options_.is_vm_gone && options_.is_vm_gone(vm);
  };
  options.on_layout_refresh_needed = [this] {
    if (options_.on_layout_refresh_needed) options_.on_layout_refresh_needed();
  };
  options.on_layout_changed = [this] {
    UpdateLayout(VolumeLayout((session_ ? session_ : maintenance_writer_)->GetLayout()));
  };
  return options;
}

void StandbyWriter::StartAttach(DirectWriterOptions options) {
  ChangeState(State::kAttaching);
  options.on_attached = [this] { OnSessionAttached(); };
  options.on_stopped = [this](Error error) { OnSessionStopped(std::move(error)); };
  session_ = DirectWriter::Create(client_, CompleteOptions(std::move(options)));
}

void StandbyWriter::BecomeOwner() {
  ChangeState(State::kOwner);
  for (const auto& [read_id, read] : reads_) StartRead(read_id);
  for (Callback<>& submit : std::exchange(waiting_writes_, {})) submit();
}

void StandbyWriter::ReportAttached() {
  if (on_attached_) attached_timer_.Defer();
}

void StandbyWriter::SuppressCallbacks() {
  on_attached_ = nullptr;
  on_stopped_ = nullptr;
  attached_timer_.Stop();
}

void StandbyWriter::Close() {
  SuppressCallbacks();
  ChangeState(State::kClosed);
  reads_.clear();
  waiting_writes_.clear();
  size_task_.CancelAll();
  resize_check_task_.CancelAll();
}

void StandbyWriter::Stop(Error error, RefusalReason reason) {
  Callback<Error> on_stopped = std::move(on_stopped_);
  refusal_reason_ = reason;
  Close();
  if (on_stopped) on_stopped(std::move(error));
}

void StandbyWriter::OnUpdateTimer() {
  if (state_ == State::kClosed) return;
  if (!is_resize_undone_ || !IsInStandby()) return Update();
  // Clients may have requests beyond the members' size, so only a new session can use their layout.
  Stop({ErrorCode::kConflict,
        fmt::format("the resize of volume {} to {} bytes was undone, as by a restore of etcd",
                    layout_.name, GetSize())});
}

void StandbyWriter::AddRead(PendingRead read) {
  reads_.emplace(next_read_id_, std::move(read));
  StartRead(next_read_id_++);
}

void StandbyWriter::StartRead(uint64_t read_id) {
  const PendingRead& read = reads_.at(read_id);
  if (IsInStandby()) {
    standby_tasks_.Spawn(read.on_data ? ReadBesideOwner(read_id, read.offset, read.size)
                                      : ReportAllocated(read_id, read.size));
  } else if (IsOwner() && read.on_data) {
    session_->Read(read.offset, read.size,
                   std::bind_front(&StandbyWriter::CompleteRead, this, read_id));
  } else if (IsOwner()) {
    session_->GetAllocation(
        read.offset, read.size,
        std::bind_front(&StandbyWriter::CompleteAllocationQuery, this, read_id));
  }
}

// Every attempt starts after the read has arrived, so the first answer is a correct one.
void StandbyWriter::CompleteRead(uint64_t read_id, Result<BufferList> data) {
  read_backoff_.Reset();
  if (auto read = reads_.extract(read_id)) read.mapped().on_data(std::move(data));
}

void StandbyWriter::CompleteAllocationQuery(uint64_t read_id,
                                            std::vector<AllocationExtent> extents) {
  if (auto read = reads_.extract(read_id)) read.mapped().on_allocation(std::move(extents));
}

// It is always correct to report no hole.
Task<> StandbyWriter::ReportAllocated(uint64_t read_id, uint64_t size) {
  loop_.CountEvent("writer.local_allocation_reply");
  co_await Sleep(loop_, Duration::zero());
  CompleteAllocationQuery(read_id, {{.size = size, .is_hole = false}});
}

Task<> StandbyWriter::ReadBesideOwner(uint64_t read_id, uint64_t offset, uint64_t size) {
  for (TimePoint damage_deadline = TimePoint::max();;) {
    const bool had_parent = layout_.settings.clone.HasParent();
    const QuorumSample sample = co_await SampleQuorum(client_, layout_);
    // The barrier of a sample from before the end of a flatten may lack its last copies.
    const bool may_read = AcceptSample(sample) && had_parent == layout_.settings.clone.HasParent();
    if (may_read && sample.barrier_seq) {
      Result<Buffer> data = co_await ReadConfirmed(sample, offset, size);
      const bool is_damaged = !data && data.error().code == ErrorCode::kCorruption;
      if (is_damaged) {
        damage_deadline = std::min(damage_deadline, loop_.GetTime() + kDamageRetryPeriod);
      }
      if (data || (is_damaged && loop_.GetTime() >= damage_deadline)) {
        loop_.CountEvent("writer.read_beside_owner");
        CompleteRead(read_id, data ? Result<BufferList>(BufferList{std::move(*data)})
                                   : std::unexpected(std::move(data.error())));
        co_return;
      }
    }
    co_await Sleep(loop_, read_backoff_.TakeDelay());
    if (!sample.barrier_seq && !sample.newer_layout && !maintenance_writer_) {
      StartMaintenanceWriter();
    }
  }
}

Task<Result<Buffer>> StandbyWriter::ReadConfirmed(QuorumSample sample, uint64_t offset,
                                                  uint64_t size) {
  const auto unconfirmed = std::unexpected(Error{ErrorCode::kUnavailable, "unconfirmed"});
  const bool had_parent = layout_.settings.clone.HasParent();
  const uint64_t first_offset = RoundDown(offset, kBlockSize);
  std::vector<BlockRange> holes;
  Result<Buffer> data = co_await ReadAfterBarrier(
      client_, sample, first_offset, RoundUp(offset + size, kBlockSize) - first_offset, holes);
  if (!data) co_return data;
  // After the end of a flatten, which the next sample would show, a hole may be a discard.
  const bool inherits = had_parent && !holes.empty();
  if (inherits || MustConfirmReads()) {
    const QuorumSample next_sample = co_await SampleQuorum(client_, layout_);
    if (!AcceptSample(next_sample)) co_return unconfirmed;
  }
  if (inherits) {
    if (!ancestors_)
      ancestors_ = std::make_unique<AncestorReader>(client_, layout_, options_.ancestor_access);
    const Result<bool> is_filled =
        co_await ancestors_->FillHoles(first_offset / kBlockSize, *data, holes);
    if (!is_filled) co_return std::unexpected(is_filled.error());
    if (!*is_filled) co_return unconfirmed;
  }
  co_return data->Slice(offset - first_offset, size);
}

void StandbyWriter::StartMaintenanceWriter() {
  loop_.CountEvent("writer.standby_maintenance");
  DirectWriterOptions options;
  options.mode = AttachMode::kMaintenance;
  options.ignores_minority_claims = true;
  options.on_stopped = [this](Error error) {
    if (error.code == ErrorCode::kPermissionDenied) return Stop(std::move(error));
    maintenance_writer_.reset();
  };
  maintenance_writer_ = DirectWriter::Create(client_, CompleteOptions(std::move(options)));
}

bool StandbyWriter::AcceptSample(const QuorumSample& sample) {
  if (sample.newer_layout) UpdateLayout(*sample.newer_layout);
  return sample.ownership && ApplySample(sample);
}

Task<> StandbyWriter::PollReplicas() {
  for (Backoff write_backoff(2ms, 100ms);;) {
    const QuorumSample sample = co_await SampleQuorum(client_, layout_);
    AcceptSample(sample);
    if (sample.newer_layout && sample.newer_layout->size_bytes >= GetSize()) continue;
    if (!sample.ownership && resize_check_task_.GetTaskCount() == 0) {
      resize_check_task_.Spawn(CheckForUndoneResize());
    }
    const bool is_urgent = HasWaitingWrites() && sample.ownership;
    co_await Sleep(loop_, is_urgent ? write_backoff.TakeDelay() : kStandbyPollInterval);
    if (!sample.ownership && options_.on_layout_refresh_needed) options_.on_layout_refresh_needed();
  }
}

Task<> StandbyWriter::CheckForUndoneResize() {
  const uint64_t generation = layout_.generation;
  const bool is_undone = co_await IsResizeUndone(client_, layout_);
  if (!is_undone || generation != layout_.generation) co_return;
  is_resize_undone_ = true;
  ScheduleUpdate();
}

Task<> StandbyWriter::SampleSize() {
  const TimePoint start_time = loop_.GetTime();
  const QuorumSample sample = co_await SampleQuorum(client_, layout_);
  if (sample.newer_layout) {
    UpdateLayout(*sample.newer_layout);
  } else if (sample.ownership) {
    size_sample_time_ = start_time;
  } else {
    co_await Sleep(loop_, kStandbyPollInterval);
  }
}

}  // namespace walbd
