#include "replica/replayer.h"

#include <algorithm>
#include <list>
#include <utility>

#include "protocol/format_version.h"
#include "protocol/validation.h"

namespace walbd {
namespace {

constexpr Duration kRetryDelay = 10ms;
constexpr size_t kMaxPendingFetchCount = 16;

}  // namespace

void Replayer::CatchUp(uint64_t through_seq, std::vector<uint64_t> source_replica_ids) {
  core_.overruns.RecordLag(core_.loop.GetTime());
  through_seq_ = through_seq;
  source_replica_ids_ = std::move(source_replica_ids);
  if (tasks_.GetTaskCount() == 0) tasks_.Spawn(Replay());
}

Task<> Replayer::Replay() {
  fetch_timeout_.Reset();
  was_throttled_ = !queue_.IsEmpty();
  lag_sample_ = SampleLag();
  Backoff retry_delay(kRetryDelay, kFetchTimeout);
  while (queue_.GetLastPosition().seq < through_seq_) {
    if (core_.is_resetting || queue_.GetQueuedCost() > kMaxReadBlocks) {
      co_await core_.changed.Wait();
      continue;
    }
    const bool has_advanced = co_await FetchFromAnySource();
    if (has_advanced) {
      CheckLagGrowth();
      retry_delay.Reset();
      if (CanPipeline() && !core_.is_resetting) co_await RunPipeline();
      continue;
    }
    co_await Sleep(core_.loop, retry_delay.TakeDelay());
  }
}

Replayer::LagSample Replayer::SampleLag() const {
  return {core_.loop.GetTime(),
          core_.known_commit_seq - std::min(core_.known_commit_seq, queue_.GetLastPosition().seq)};
}

void Replayer::CheckLagGrowth() {
  const LagSample sample = SampleLag();
  if (sample.time - lag_sample_.time < kLagSamplePeriod) return;
  if (sample.entry_count > lag_sample_.entry_count) RecordOverrun();
  lag_sample_ = sample;
}

void Replayer::RecordOverrun() {
  core_.loop.CountEvent("replica.overrun");
  core_.overruns.RecordOverrun(core_.loop.GetTime());
}

bool Replayer::CanPipeline() const {
  return core_.context.GetStore().GetFormatVersion() >= kFeatureFormatVersion;
}

uint32_t Replayer::GetBatchEntryCount() const {
  const uint64_t batch_blocks =
      core_.context.GetBackground().GetBatchBlocks(BackgroundWork::kFetch);
  return static_cast<uint32_t>(std::max<uint64_t>(batch_blocks / mean_entry_blocks_, 1));
}

std::vector<uint64_t> Replayer::ListSources() const {
  std::vector<uint64_t> source_ids = source_replica_ids_;
  std::ranges::stable_partition(source_ids,
                                [this](uint64_t id) { return !failed_source_ids_.contains(id); });
  return source_ids;
}

Task<Result<FetchEntriesReply>> Replayer::Fetch(FetchEntriesRequest request, Duration timeout,
                                                StoreClient::TimeoutStart timeout_start) {
  const Member* source = core_.metadata.layout.FindMember(request.replica_id);
  if (source == nullptr) co_return MakeError(ErrorCode::kNotFound, "the source is not a member");
  request.writer_epoch = writer_epoch_;
  co_return co_await core_.context.GetPeers().Call(source->store, request, timeout, timeout_start);
}

Task<Result<FetchEntriesReply>> Replayer::FetchNext(uint64_t source_id, Duration timeout) {
  return Fetch({.replica_id = source_id,
                .after_seq = queue_.GetLastPosition().seq,
                .max_entry_count = CanPipeline() ? GetBatchEntryCount() : 0},
               timeout, StoreClient::TimeoutStart::kRequest);
}

Task<> Replayer::RunPendingFetch(PendingFetch& fetch) {
  const auto entry_count = static_cast<uint32_t>(fetch.through_seq - fetch.after_seq);
  const BackgroundScheduler::Permit permit = co_await core_.context.GetBackground().Acquire(
      BackgroundWork::kFetch,
      std::min<uint64_t>(entry_count * mean_entry_blocks_, kMaxReadBlocks) * kBlockSize, this);
  const std::vector<uint64_t> source_ids = ListSources();
  fetch.source_id = source_ids.empty() ? 0 : source_ids.front();
  const FetchEntriesRequest request{
      .replica_id = fetch.source_id, .after_seq = fetch.after_seq, .max_entry_count = entry_count};
  // The replies of all replays from one store share a queue.
  fetch.reply = co_await Fetch(request, kFetchTimeout, StoreClient::TimeoutStart::kLastTransfer);
  core_.changed.NotifyAll();
}

Task<> Replayer::RunPipeline() {
  std::list<PendingFetch> fetches;
  TaskGroup tasks;
  while (true) {
    const uint64_t last_seq = queue_.GetLastPosition().seq;
    if (last_seq >= through_seq_) co_return;
    // A reply is short if its entries are larger than the earlier ones.
    if (!fetches.empty() && fetches.front().after_seq > last_seq) {
      core_.loop.CountEvent("replica.replay_gap_fetched");
      tasks.Spawn(RunPendingFetch(fetches.emplace_front(last_seq, fetches.front().after_seq)));
    }
    uint64_t seq = std::max(last_seq, fetches.empty() ? 0 : fetches.back().through_seq);
    while (seq < through_seq_ && fetches.size() < kMaxPendingFetchCount &&
           queue_.GetQueuedCost() + (seq - last_seq) * mean_entry_blocks_ <
               core_.log.GetWindowBlocks()) {
      const uint64_t end_seq = std::min(seq + GetBatchEntryCount(), through_seq_);
      tasks.Spawn(RunPendingFetch(fetches.emplace_back(std::exchange(seq, end_seq), end_seq)));
    }
    if (fetches.empty() || !fetches.front().reply) {
      co_await core_.changed.Wait();
      continue;
    }
    PendingFetch& fetch = fetches.front();
    if (fetch.through_seq > last_seq && !(*fetch.reply && PushEntries(**fetch.reply))) {
      failed_source_ids_.insert(fetch.source_id);
      co_return;
    }
    fetches.pop_front();
    CheckLagGrowth();
  }
}

Task<bool> Replayer::FetchFromAnySource() {
  const std::vector<uint64_t> source_ids = ListSources();
  const uint64_t after_seq = queue_.GetLastPosition().seq;
  uint64_t offering_source_id = 0;
  bool has_timed_out = false;
  for (const uint64_t source_id : source_ids) {
    // Once a resync is on offer, a source that is slow to answer is not worth waiting for.
    Result<FetchEntriesReply> reply = co_await FetchNext(
        source_id, offering_source_id != 0 ? kFetchTimeout : fetch_timeout_.GetDelay());
    if (queue_.GetLastPosition().seq != after_seq) co_return true;  // The writer supplied it.
    has_timed_out = has_timed_out || (!reply && reply.error().code == ErrorCode::kTimeout);
    if (reply && PushEntries(*reply)) {
      failed_source_ids_.erase(source_id);
      co_return true;
    }
    failed_source_ids_.insert(source_id);
    if (reply && offering_source_id == 0 && IsValidResyncOffer(*reply))
      offering_source_id = source_id;
  }
  if (offering_source_id == 0) {
    if (has_timed_out) fetch_timeout_.Increase();
    co_return false;
  }
  failed_source_ids_.erase(offering_source_id);
  co_return co_await StartResync(offering_source_id);
}

// The offer is requested again, because the source keeps freeing entries: a resync that started at
// the seq of an offer from before the wait for the other sources could not follow the log from it.
Task<bool> Replayer::StartResync(uint64_t source_id) {
  if (core_.loop.GetTime() < next_resync_time_) co_return false;
  const uint64_t after_seq = queue_.GetLastPosition().seq;
  Result<FetchEntriesReply> offer = co_await FetchNext(source_id, fetch_timeout_.GetDelay());
  if (queue_.GetLastPosition().seq != after_seq) co_return true;
  if (!offer || !IsValidResyncOffer(*offer) || !queue_.IsEmpty()) co_return false;
  if (!core_.IsResyncing()) resync_interval_.Reset();
  next_resync_time_ = core_.loop.GetTime() + resync_interval_.TakeDelay();
  // The first resync of an epoch or connection may be the result of an outage. If the previous one
  // ended and the store was not throttled, the bottleneck is the path from the writer.
  if (std::exchange(has_started_resync_, true) && (core_.IsResyncing() || was_throttled_)) {
    RecordOverrun();
  }
  lag_sample_ = SampleLag();
  resyncer_.Start(offer->commit_seq, std::move(offer->epochs), source_id);
  co_return true;
}

bool Replayer::PushEntries(FetchEntriesReply& reply) {
  const uint64_t previous_seq = queue_.GetLastPosition().seq;
  if (reply.entries.empty()) return false;
  queue_.Commit(reply.commit_seq);
  mean_entry_blocks_ = std::max<uint64_t>(
      DivideRoundingUp(reply.payload.size() / kBlockSize, reply.entries.size()), 1);
  size_t offset = 0;
  for (LogEntry& entry : reply.entries) {
    const size_t size =
        std::min(entry.checksums.size() * kBlockSize, reply.payload.size() - offset);
    entry.payload = reply.payload.Slice(offset, size);
    offset += size;
    if (!queue_.Push(std::move(entry))) break;
  }
  if (queue_.GetLastPosition().seq == previous_seq) return false;
  core_.loop.CountEvent("replica.entries_replayed");
  return true;
}

bool Replayer::IsValidResyncOffer(const FetchEntriesReply& reply) const {
  const LogPosition last_position = queue_.GetLastPosition();
  return reply.is_freed && reply.can_resync && reply.commit_seq > last_position.seq &&
         reply.commit_seq <= kMaxLogCounter && !reply.epochs.empty() &&
         IsValidHistory(reply.epochs) && reply.epochs.back().first_seq <= reply.commit_seq &&
         reply.epochs.back().epoch >= last_position.epoch &&
         reply.epochs.back().epoch <= writer_epoch_;
}

}  // namespace walbd
