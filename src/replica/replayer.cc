#include "replica/replayer.h"

#include <algorithm>
#include <utility>

#include "protocol/validation.h"

namespace walbd {
namespace {

constexpr Duration kRetryDelay = 10ms;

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

Task<Result<FetchEntriesReply>> Replayer::Fetch(uint64_t source_id, Duration timeout) {
  const Member* source = core_.metadata.layout.FindMember(source_id);
  if (source == nullptr) co_return MakeError(ErrorCode::kNotFound, "the source is not a member");
  const FetchEntriesRequest request{.replica_id = source_id,
                                    .writer_epoch = writer_epoch_,
                                    .after_seq = queue_.GetLastPosition().seq};
  co_return co_await core_.context.GetPeers().Call(source->store, request, timeout);
}

Task<bool> Replayer::FetchFromAnySource() {
  std::vector<uint64_t> source_ids = source_replica_ids_;
  std::ranges::stable_partition(source_ids,
                                [this](uint64_t id) { return id == working_source_id_; });
  const uint64_t after_seq = queue_.GetLastPosition().seq;
  uint64_t offering_source_id = 0;
  bool has_timed_out = false;
  for (const uint64_t source_id : source_ids) {
    // Once a resync is on offer, a source that is slow to answer is not worth waiting for.
    Result<FetchEntriesReply> reply = co_await Fetch(
        source_id, offering_source_id != 0 ? kFetchTimeout : fetch_timeout_.GetDelay());
    if (queue_.GetLastPosition().seq != after_seq) co_return true;  // The writer supplied it.
    has_timed_out = has_timed_out || (!reply && reply.error().code == ErrorCode::kTimeout);
    if (!reply) continue;
    if (PushEntries(*reply)) {
      working_source_id_ = source_id;
      co_return true;
    }
    if (offering_source_id == 0 && IsValidResyncOffer(*reply)) offering_source_id = source_id;
  }
  if (offering_source_id == 0) {
    if (has_timed_out) fetch_timeout_.Increase();
    co_return false;
  }
  working_source_id_ = offering_source_id;
  co_return co_await StartResync(offering_source_id);
}

// The offer is requested again, because the source keeps freeing entries: a resync that started at
// the seq of an offer from before the wait for the other sources could not follow the log from it.
Task<bool> Replayer::StartResync(uint64_t source_id) {
  if (core_.loop.GetTime() < next_resync_time_) co_return false;
  const uint64_t after_seq = queue_.GetLastPosition().seq;
  Result<FetchEntriesReply> offer = co_await Fetch(source_id, fetch_timeout_.GetDelay());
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
  if (!reply.entries.empty()) queue_.Commit(reply.commit_seq);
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
