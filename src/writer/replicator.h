#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "io/event_loop.h"
#include "writer/attacher.h"
#include "writer/bulk_window.h"
#include "writer/commit_window.h"
#include "writer/direct_writer.h"
#include "writer/log_window.h"
#include "writer/member_session.h"
#include "writer/ownership_proposer.h"
#include "writer/read_dispatcher.h"
#include "writer/send_batcher.h"
#include "writer/sequential_write_tracker.h"
#include "writer/space_gate.h"
#include "writer/third_copy_delay.h"
#include "writer/witness_keeper.h"
#include "writer/write_pacer.h"

namespace walbd {

// Bounds the work that one entry or one allocation query causes in a store.
inline constexpr uint64_t kMaxRangeBlocks = kGiB / kBlockSize;

// A volume of whole blocks: numbers entries, sends them to every member and commits them by quorum.
//
// Overlapping entries take effect in the order of the Append calls, and others too unless the
// SpaceGate or a window holds one. Only an entry of the writer's own epoch
// commits by counting. After attaching again, the entries that were waiting for a quorum are sent
// again in order, except those that the adopted log holds. Its history may be too short to show
// which. The blocks then pass through older values, so reads wait until the resent entries commit.
class Replicator : private MemberSession::Handler, private Attacher::Handler {
 public:
  Replicator(StoreClient& client, DirectWriterOptions options);
  ~Replicator() override { Close(); }

  // Releases the replicas for good. Outstanding requests never complete.
  void Close();
  const VolumeLayout& GetLayout() const { return layout_; }
  void UpdateLayout(const VolumeLayout& layout);
  // See DirectWriter for these four.
  const OwnershipProposer& GetOwnership() const { return ownership_; }
  bool HasYieldedToClient() const { return attacher_.HasYieldedToClient(); }
  void AllowWrites(std::optional<VolumeVersion> version);
  void GiveUpVersion();
  std::string DescribeState() const;
  uint64_t CountLaggingEntries() const;
  void ReportActivity(const VolumeActivity& activity);

  // `entry` is a write or zero entry without a position. See LogWindow::Push. The session stops
  // if the volume is read-only before the entry is sent.
  void Append(LogEntry&& entry, Callback<Status>&& done, bool is_patch = false) {
    if (watch_) watch_->RecordWrite(entry.blocks);
    if (sequential_writes_) sequential_writes_->RecordAppend(entry);
    window_.Push(std::move(entry), std::move(done), is_patch, loop_.GetTime());
    send_timer_.Defer();
  }
  // Until EndWatch, records the entries for `blocks` that a read which starts now may miss.
  void WatchWrites(BlockRange blocks) { window_.RecordWrites(watch_.emplace(blocks)); }
  WriteWatch EndWatch() { return std::exchange(watch_, std::nullopt).value(); }
  // Appends writes that give holes of a clone their inherited content, from the callback of the
  // read that has shown those holes. They need no version, and the volume may be read-only.
  // `entries` is not empty, and has at most kMaxReadBlocks blocks.
  void AppendCopies(std::vector<LogEntry> entries, Callback<Status> done);
  // The size into which a larger write is split.
  uint32_t GetPieceBlocks() const { return bulk_window_.GetPieceBlocks(kMaxEntryBlocks); }
  // Returns the content of `block` after every Append so far, if that is known without a read.
  std::optional<Buffer> FindBlock(uint64_t block) const { return window_.FindBlock(block); }
  ReadDispatcher& GetReads() { return reads_; }

 private:
  void OnAttachEvent(MemberSession& member) override;
  void OnProgress(MemberSession& member) override;
  void OnReadReply(MemberSession& member, Message& reply) override {
    reads_.OnReply(member, reply);
  }
  void OnSettingsChanged(const VolumeLayout& layout) override;
  void OnAttachStarted() override { reads_.SetEnabled(false); }
  Status CheckResend(bool follows_other_writer, bool is_adopted_count_known) override;
  void OnLogAdopted(const EpochHistory& epochs, size_t adopted_count) override;
  void OnNewerLayout(const VolumeLayout& layout) override { UpdateLayout(layout); }
  void OnAttached() override;
  void OnStopped(Error error) override;
  void OnLayoutRefreshNeeded() override;
  uint64_t GetEndedSessionId() const override { return witness_.GetEndedSessionId(); }
  std::vector<LogPosition> ListWitnessedCommits() const override {
    return witness_.ListWitnessedCommits();
  }
  const LogMarks& GetMarks() const override { return marks_; }
  const LogWindow& GetWindow() const override { return window_; }

  void CreateSessions();
  static bool IsReadOnly(const VolumeLayout& layout);
  Error MakeReadOnlyError() const;
  void AdvanceCommit();
  void OnSendTimer();
  void SendEntries();
  void NumberMarker();
  void NumberEntries();
  // Returns the index of the unnumbered entry that goes next, and the blocks that the windows allow
  // from it on. Returns nullopt if every entry must wait.
  std::optional<std::pair<size_t, uint64_t>> SelectNextEntry();
  // Reports the entries up to `commit_seq`, which are about to complete, to the windows.
  void RecordCommits(uint64_t commit_seq);
  void StartPacingPhase(TimePoint now);
  bool IsLagging(const MemberSession& member, TimePoint now);
  void TrimWindow();
  void LimitRetention();
  void SendCatchUp(MemberSession& member);
  void SendStaleMarks();

  StoreClient& client_;
  EventLoop& loop_;
  Callback<> on_attached_;
  Callback<Error> on_stopped_;
  const DirectWriterOptions options_;
  VolumeLayout layout_;
  LogWindow window_;
  LogMarks marks_;
  std::optional<WriteWatch> watch_;
  uint64_t marker_generation_ = 0;  // Of the last marker that the session has appended.
  // The resent entries overlap, and a maintenance writer may have served reads of them.
  bool is_resend_exposed_ = false;
  WritePacer pacer_{loop_.GetTime()};
  bool has_paced_in_phase_ = false;
  MemberSessions members_;
  BulkWindow bulk_window_{loop_, members_, [this] { OnSendTimer(); }};
  CommitWindow commit_window_;
  std::unique_ptr<SequentialWriteTracker> sequential_writes_;  // Null until a window has been full.
  SpaceGate space_gate_{loop_, layout_, members_, window_, [this] { OnSendTimer(); }};
  WitnessKeeper witness_{client_, members_};
  ThirdCopyDelay third_copy_delay_;
  SendBatcher batcher_{loop_, [this] {
                         send_timer_.Defer();
                         reads_.ScheduleDispatch();
                       }};
  ReadDispatcher reads_;
  OwnershipProposer ownership_;
  Attacher attacher_;
  Timer send_timer_;
  Timer marks_timer_;
  // See SnapshotSettings::hold_duration_ms.
  Timer hold_timer_{loop_, [this] { send_timer_.Defer(); }};
};

}  // namespace walbd
