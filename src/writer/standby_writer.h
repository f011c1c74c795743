#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>
#include <vector>

#include "base/backoff.h"
#include "base/task.h"
#include "writer/ancestor_reader.h"
#include "writer/direct_writer.h"
#include "writer/quorum_reader.h"

namespace walbd {

// A session that can serve reads without an epoch, beside the session that has one. A subclass
// decides when it moves between its three states:
//
//   standby    Reads go to the replicas that follow another writer (quorum_reader.h). If there is
//              none, a maintenance writer provides one, and yields to any client. Writes wait.
//   attaching  A DirectWriter tries to commit an epoch. All requests wait.
//   owner      That writer serves all requests.
class StandbyWriter : public Writer {
 public:
  const VolumeLayout& GetLayout() const override { return layout_; }
  void UpdateLayout(const VolumeLayout& layout) override;
  RefusalReason GetRefusalReason() const override { return refusal_reason_; }
  std::string DescribeState() const override;
  uint64_t CountLaggingEntries() const override;
  void ReportActivity(const VolumeActivity& activity) override;

  uint64_t GetSize() const override { return layout_.size_bytes; }
  bool PollSize(TimePoint time) override;
  void Read(uint64_t offset, uint64_t size, Callback<Result<BufferList>> done) override;
  void Write(uint64_t offset, Buffer data, Callback<Status> done) override;
  void WriteZeroes(uint64_t offset, uint64_t size, Callback<Status> done) override;
  void GetAllocation(uint64_t offset, uint64_t size,
                     Callback<std::vector<AllocationExtent>> done) override;

 protected:
  // The subclass calls EnterStandby or StartAttach next.
  StandbyWriter(StoreClient& client, WriterOptions options);

  // A quorum has answered in standby, so `sample` has a record. Returns whether the session may
  // read. It must not change the state, but may call ScheduleUpdate.
  virtual bool ApplySample(const QuorumSample& sample) = 0;
  // Whether a read counts only if ApplySample also accepts a sample that starts after it.
  virtual bool MustConfirmReads() const = 0;
  // Whether EnterStandby may follow BecomeOwner. Such a session gets no writes.
  virtual bool MayReturnToStandby() const { return false; }
  // The next three run from the event loop, and may change the state or call Stop.
  virtual void Update() = 0;  // The layout has changed, a write waits, or ScheduleUpdate has run.
  virtual void OnSessionAttached() = 0;
  virtual void OnSessionStopped(Error error) = 0;

  const WriterOptions& GetOptions() const { return options_; }
  bool IsInStandby() const { return state_ == State::kStandby; }
  bool IsOwner() const { return state_ == State::kOwner; }
  bool HasWaitingWrites() const { return !waiting_writes_.empty(); }
  DirectWriter* GetSession() const { return session_.get(); }  // Null in standby.
  void ScheduleUpdate() { update_timer_.Defer(); }

  void EnterStandby();
  // Adds the layout, the gateway's name and the optional callbacks.
  DirectWriterOptions CompleteOptions(DirectWriterOptions options);
  void StartAttach(DirectWriterOptions options);
  void BecomeOwner();
  // Schedules on_attached, unless it has run.
  void ReportAttached();
  // Neither on_attached nor on_stopped runs afterwards.
  void SuppressCallbacks();
  // Also drops all requests and the session.
  void Close();
  // Closes, and runs on_stopped, which may destroy this object.
  void Stop(Error error, RefusalReason reason = RefusalReason::kNone);

  StoreClient& client_;
  EventLoop& loop_;

 private:
  enum class State : uint8_t { kStandby, kAttaching, kOwner, kClosed };

  // A read or an allocation query, which starts again after each change of the state.
  struct PendingRead {
    uint64_t offset = 0;
    uint64_t size = 0;
    Callback<Result<BufferList>> on_data;
    Callback<std::vector<AllocationExtent>> on_allocation;
  };

  void ChangeState(State state);
  void OnUpdateTimer();
  void AddRead(PendingRead read);
  void StartRead(uint64_t read_id);
  void CompleteRead(uint64_t read_id, Result<BufferList> data);
  void CompleteAllocationQuery(uint64_t read_id, std::vector<AllocationExtent> extents);
  Task<> ReadBesideOwner(uint64_t read_id, uint64_t offset, uint64_t size);
  // Fails with kUnavailable if the read must start again.
  Task<Result<Buffer>> ReadConfirmed(QuorumSample sample, uint64_t offset, uint64_t size);
  Task<> ReportAllocated(uint64_t read_id, uint64_t size);
  void StartMaintenanceWriter();
  void QueueWrite(Callback<> submit);
  bool AcceptSample(const QuorumSample& sample);
  Task<> PollReplicas();
  Task<> CheckForUndoneResize();
  Task<> SampleSize();

  Callback<> on_attached_;
  Callback<Error> on_stopped_;
  const WriterOptions options_;
  VolumeLayout layout_;
  State state_ = State::kAttaching;
  RefusalReason refusal_reason_ = RefusalReason::kNone;
  bool is_resize_undone_ = false;
  std::optional<TimePoint> size_sample_time_;  // The start of the last successful SampleSize.
  std::unique_ptr<DirectWriter> session_;
  std::unique_ptr<DirectWriter> maintenance_writer_;
  absl::btree_map<uint64_t, PendingRead> reads_;
  uint64_t next_read_id_ = 0;
  Backoff read_backoff_{1ms, 200ms};
  std::vector<Callback<>> waiting_writes_;
  Timer attached_timer_;
  Timer update_timer_;
  std::unique_ptr<AncestorReader> ancestors_;  // Null until a clone is read in standby.
  TaskGroup standby_tasks_;
  TaskGroup size_task_;
  TaskGroup resize_check_task_;
};

}  // namespace walbd
