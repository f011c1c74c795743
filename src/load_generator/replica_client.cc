#include "load_generator/replica_client.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "base/checksum.h"
#include "io/uring_loop.h"
#include "protocol/validation.h"
#include "writer/member_session.h"

namespace walbd::bench {
namespace {

constexpr uint64_t kReplicaEpoch = 1;
// As in a writer that has writes outstanding.
constexpr Duration kMarksDelay = 10ms;

// A UringLoop that runs inside the callbacks of a worker's Poller.
class NestedLoop {
 public:
  NestedLoop(Poller& poller, std::unique_ptr<UringLoop> loop)
      : loop_(std::move(loop)), registration_(poller, [this](uint32_t /*events*/) {
          loop_->CollectEvents(Duration::zero());
          loop_->HandleEvents();
        }) {}

  Status Register() { return registration_.SetEvents(loop_->GetDescriptor(), EPOLLIN); }
  UringLoop& GetLoop() const { return *loop_; }

 private:
  std::unique_ptr<UringLoop> loop_;
  Poller::Registration registration_;
};

}  // namespace

class ReplicaLoops {
 public:
  // The clients own the loop, because it must not outlive `poller`.
  Result<std::shared_ptr<NestedLoop>> GetLoop(Poller& poller) {
    if (std::shared_ptr<NestedLoop> existing = loops_[&poller].lock()) return existing;
    Result<std::unique_ptr<UringLoop>> loop = UringLoop::Create();
    if (!loop) return std::unexpected(loop.error());
    auto nested = std::make_shared<NestedLoop>(poller, std::move(*loop));
    if (Status status = nested->Register(); !status) return std::unexpected(status.error());
    loops_[&poller] = nested;
    return nested;
  }

 private:
  std::map<Poller*, std::weak_ptr<NestedLoop>> loops_;
};

namespace {

class ReplicaClient final : public BlockClient, private MemberSession::Handler {
 public:
  ReplicaClient(std::shared_ptr<NestedLoop> loop, uint64_t cluster_id, VolumeLayout layout,
                const Member& member, Observer& observer)
      : nested_loop_(std::move(loop)),
        loop_(nested_loop_->GetLoop()),
        layout_(std::move(layout)),
        observer_(observer),
        epoch_{.epoch = kReplicaEpoch,
               .first_seq = 1,
               .session_id = loop_.GenerateRandom(),
               .generation = layout_.generation},
        stores_(loop_, cluster_id),
        session_(stores_, member, 0, *this) {}

  void Connect() override {
    window_.StartEpoch({.position = {.epoch = epoch_.epoch, .seq = epoch_.first_seq},
                        .kind = EntryKind::kEpochStart,
                        .session_id = epoch_.session_id,
                        .generation = epoch_.generation},
                       loop_.GetTime());
    session_.Attach({.epoch = epoch_.epoch,
                     .session_id = epoch_.session_id,
                     .owner_name = "bench",
                     .layout = layout_});
    loop_.HandleEvents();
  }

  void QueueRead(uint32_t slot, ByteRange range) override {
    const ReadRequest request{
        .read_id = slot, .commit_seq = marks_.commit_seq, .blocks = ConvertToBlocks(range)};
    reads_.emplace(slot, request);
    if (session_.IsFollowing()) session_.SendRead(request);
  }

  std::span<uint8_t> QueueWrite(uint32_t slot, ByteRange range) override {
    PushFilledWrite();
    filled_write_ = {slot, ConvertToBlocks(range), Buffer::Allocate(range.size)};
    return filled_write_->payload.span();
  }

  void SendQueued() override {
    SendEntries();
    loop_.HandleEvents();
  }

 private:
  struct Write {
    uint32_t slot = 0;
    BlockRange blocks;
    Buffer payload;
  };

  static BlockRange ConvertToBlocks(ByteRange range) {
    return {range.offset / kBlockSize, static_cast<uint32_t>(range.size / kBlockSize)};
  }

  void PushFilledWrite() {
    if (!filled_write_) return;
    const Write write = *std::exchange(filled_write_, std::nullopt);
    for (uint32_t index = 0; index < write.blocks.count;) {
      const uint32_t count = std::min(write.blocks.count - index, kMaxEntryBlocks);
      LogEntry entry{.blocks = {write.blocks.first + index, count},
                     .payload = write.payload.Slice(index * kBlockSize, count * kBlockSize)};
      for (size_t offset = 0; offset < entry.payload.size(); offset += kBlockSize) {
        entry.checksums.push_back(ComputeBlockChecksum(entry.payload.data() + offset));
      }
      index += count;
      Callback<Status> done;
      if (index == write.blocks.count) {
        done = [this, slot = write.slot](const Status&) { observer_.OnCompleted(slot, {}); };
      }
      window_.Push(std::move(entry), std::move(done));
      window_.NumberNext(epoch_.epoch, loop_.GetTime());
    }
  }

  void SendEntries() {
    PushFilledWrite();
    session_.SendEntries(window_, marks_);
    if (session_.HasStaleMarks(marks_) &&
        session_.GetMarksTime() <= loop_.GetTime() - kMarksDelay) {
      session_.SendMarks(marks_);
    }
  }

  // The session attaches again after it has lost its connection.
  void OnAttachEvent(MemberSession& /*member*/) override {
    if (session_.GetState() == MemberSession::State::kPromised) {
      must_resend_reads_ = true;
      session_.Follow({.marks = marks_,
                       .epochs = {epoch_},
                       .last_resent_seq = epoch_.first_seq,
                       .ownership = {.epoch = epoch_.epoch}});
    } else if (session_.GetRejection() != nullptr) {
      observer_.OnFailed({ErrorCode::kConflict, session_.Describe()});
    }
  }

  void OnProgress(MemberSession& /*member*/) override {
    const walbd::Progress& progress = session_.GetProgress();
    if (progress.durable_seq > window_.GetLastSeq()) {
      observer_.OnFailed({ErrorCode::kCorruption, "the replica acknowledged an unsent entry"});
      return;
    }
    const bool was_attached = marks_.commit_seq > 0;
    marks_ = {.commit_seq = std::max(marks_.commit_seq, progress.durable_seq),
              .released_seq = progress.stable_seq};
    if (std::exchange(must_resend_reads_, false)) {
      for (const auto& [slot, request] : reads_) session_.SendRead(request);
    }
    window_.CompleteThrough(marks_.commit_seq, loop_.GetTime());
    window_.TrimThrough(marks_.commit_seq);
    if (!was_attached && marks_.commit_seq > 0) observer_.OnConnected(layout_.size_bytes);
    SendEntries();
  }

  void OnReadReply(MemberSession& /*member*/, Message& message) override {
    const auto* reply = std::get_if<DataReply>(&message);
    const auto read = reply != nullptr ? reads_.find(reply->read_id) : reads_.end();
    if (read == reads_.end() || !IsValidBlockData(reply->data, read->second.blocks.count) ||
        !reply->data.damaged_indexes.empty()) {
      observer_.OnFailed({ErrorCode::kCorruption, "the replica did not serve a read"});
      return;
    }
    reads_.erase(read);
    session_.SendMarks(marks_, ++confirmation_round_);
    observer_.OnCompleted(static_cast<uint32_t>(reply->read_id), FillHoles(reply->data).span());
    SendEntries();
  }

  static Buffer FillHoles(const BlockData& data) {
    if (data.payload.size() == data.checksums.size() * kBlockSize) return data.payload;
    Buffer blocks = Buffer::AllocateZeroed(data.checksums.size() * kBlockSize);
    const uint8_t* source = data.payload.data();
    for (size_t index = 0; index < data.checksums.size(); ++index) {
      if (data.checksums[index] == kHoleChecksum) continue;
      std::copy_n(source, kBlockSize, blocks.data() + (index * kBlockSize));
      source += kBlockSize;
    }
    return blocks;
  }

  void OnSettingsChanged(const VolumeLayout& /*layout*/) override {}

  const std::shared_ptr<NestedLoop> nested_loop_;
  UringLoop& loop_;
  const VolumeLayout layout_;
  Observer& observer_;
  const EpochRecord epoch_;
  StoreClient stores_;  // One for each volume, so that no connection is shared.
  LogWindow window_;
  LogMarks marks_;
  MemberSession session_;
  std::optional<Write> filled_write_;      // The caller fills it before its next call.
  std::map<uint64_t, ReadRequest> reads_;  // Unanswered, by slot.
  bool must_resend_reads_ = false;
  uint64_t confirmation_round_ = 0;
};

// Reports that the event loop could not be created.
class FailedClient final : public BlockClient {
 public:
  FailedClient(Error error, Observer& observer) : error_(std::move(error)), observer_(observer) {}

  void Connect() override { observer_.OnFailed(error_); }
  void QueueRead(uint32_t /*slot*/, ByteRange /*range*/) override {}
  std::span<uint8_t> QueueWrite(uint32_t /*slot*/, ByteRange /*range*/) override { return {}; }
  void SendQueued() override {}

 private:
  Error error_;
  Observer& observer_;
};

}  // namespace

std::shared_ptr<ReplicaLoops> CreateReplicaLoops() { return std::make_shared<ReplicaLoops>(); }

Target CreateReplicaTarget(std::shared_ptr<ReplicaLoops> loops, uint64_t cluster_id,
                           VolumeLayout layout, Member member) {
  std::string name = layout.name;
  return {.name = std::move(name),
          .create_client = [loops = std::move(loops), cluster_id, layout = std::move(layout),
                            member = std::move(member)](
                               Poller& poller,
                               BlockClient::Observer& observer) -> std::unique_ptr<BlockClient> {
            Result<std::shared_ptr<NestedLoop>> loop = loops->GetLoop(poller);
            if (!loop) return std::make_unique<FailedClient>(loop.error(), observer);
            return std::make_unique<ReplicaClient>(std::move(*loop), cluster_id, layout, member,
                                                   observer);
          }};
}

}  // namespace walbd::bench
