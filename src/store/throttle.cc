#include "store/throttle.h"

#include <algorithm>
#include <cmath>

#include "protocol/writer_messages.h"

namespace walbd {
namespace {

constexpr double kStartFill = 0.3;
constexpr double kTargetFill = 0.6;
constexpr double kStopFill = 0.85;
constexpr double kMaxSlowdown = 16;
// The flush rate is averaged while half of the space below kStopFill is admitted, within these
// fractions of the journal.
constexpr double kMinRateMemory = 1.0 / 32;
constexpr double kMaxRateMemory = 1.0 / 8;
// A delay of the flusher that has no recent precedent lowers the flush rate by at most this
// fraction.
constexpr double kMaxRateChangePerStall = 1.0 / 8;
// Admissions may run this far ahead of the rate, so that they share journal writes and headers.
constexpr int64_t kBurstBlocks = 64;
constexpr Duration kMinBurstTime = 1ms;
constexpr Duration kMaxBurstTime = 10ms;
// The virtual time moves by up to one entry, so a quiet replica needs that much credit.
constexpr int64_t kMaxCreditBlocks = kMaxEntryBlocks;
// Replicas with credit may run this far ahead of the rate, all together.
constexpr int64_t kMaxDebtBlocks = 2 * kMaxCreditBlocks;
// Shared among the delayed replicas.
constexpr uint32_t kTotalWindowBlocks = 8192;
constexpr uint64_t kMaxDeletionReserveSize = 8 * kMiB;

uint64_t GetDeletionReserveSize(uint64_t journal_size) {
  return std::min(journal_size / 32, kMaxDeletionReserveSize);
}

// Returns the flush rate over the admitted rate.
double ComputeSlowdown(double fill) {
  if (fill <= kTargetFill)
    return std::max(fill - kStartFill, 0.0) / (kTargetFill + kStartFill - fill);
  const double excess = (fill - kTargetFill) / (kStopFill - kTargetFill);
  return 1 / std::max(1 - 0.15 * excess - 0.85 * std::pow(excess, 8), 1 / kMaxSlowdown);
}

Duration ComputeBurstTime(Duration block_time) {
  return std::clamp(kBurstBlocks * block_time, kMinBurstTime, kMaxBurstTime);
}

}  // namespace

Throttle::Throttle(EventLoop& loop, const Journal& journal, uint64_t journal_size)
    : loop_(loop),
      journal_(journal),
      journal_size_(journal_size),
      grant_timer_(loop, [this] { GrantTurns(); }) {}

// The rest of the journal takes the admitted entry and control records.
uint64_t Throttle::GetAdmissibleSize() const {
  const uint64_t limit = journal_size_ / 8 * 7;
  return limit - std::min(limit, journal_.GetHead() - journal_.GetTail());
}

bool Throttle::FitsInReserve(uint32_t cost) const {
  return journal_.GetHead() + cost * kBlockSize - journal_.GetTail() < journal_size_ / 16 * 15;
}

bool Throttle::HasSpaceForAttach() const {
  return journal_.GetHead() - journal_.GetTail() <
         journal_size_ - GetDeletionReserveSize(journal_size_);
}

bool Throttle::HasSpaceForDamageRecord() const {
  return journal_.GetHead() - journal_.GetTail() <
         journal_size_ - GetDeletionReserveSize(journal_size_) / 2;
}

double Throttle::GetFill() const {
  const uint64_t size = journal_.GetHead() - std::max(journal_.GetTail(), flush_position_);
  return static_cast<double>(size) / static_cast<double>(journal_size_);
}

Duration Throttle::GetBlockTime() const {
  const double fill = GetFill();
  if (fill <= kStartFill) return Duration::zero();
  const double flush_block_seconds = flush_seconds_ / flushed_blocks_;
  // The admissible space has to last for as long again as no space has been freed.
  const double stall_block_seconds = ToSeconds(loop_.GetTime() - stall_start_time_) * kBlockSize /
                                     static_cast<double>(GetAdmissibleSize() + 1);
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
      std::clamp(stall_block_seconds, ComputeSlowdown(fill) * flush_block_seconds,
                 kMaxSlowdown * flush_block_seconds)));
}

bool Throttle::TryAdmit(ThrottleAccount& account, uint32_t cost) {
  if (account.is_waiting_) return false;
  const TimePoint now = loop_.GetTime();
  if (GetFill() <= kStartFill) stall_start_time_ = now;
  const Duration block_time = GetBlockTime();
  const Duration burst_time = ComputeBurstTime(block_time);
  account.virtual_time_ = std::max(account.virtual_time_, virtual_time_ - kMaxCreditBlocks);
  const bool is_below_share =
      account.virtual_time_ + cost <= virtual_time_ &&
      next_admission_time_ <= now + burst_time + kMaxDebtBlocks * block_time;
  const bool has_turn = granted_account_ == &account || is_below_share ||
                        (waiting_.empty() && next_admission_time_ <= now + burst_time);
  if (has_turn && HasSpace()) {
    if (granted_account_ == &account) granted_account_ = nullptr;
    if (waiting_.empty()) virtual_time_ = std::max(virtual_time_, account.virtual_time_);
    account.virtual_time_ += cost;
    admitted_blocks_ += cost;
    load_sample_blocks_ += cost;
    next_admission_time_ = std::max(next_admission_time_, now) + cost * block_time;
    return true;
  }
  if (waiting_.empty() && granted_account_ == nullptr) waiting_since_ = now;
  account.is_waiting_ = true;
  waiting_.emplace(std::pair(account.virtual_time_, account.replica_id_), &account);
  if (!grant_timer_.IsPending()) grant_timer_.Defer();
  return false;
}

void Throttle::GrantTurns() {
  const TimePoint now = loop_.GetTime();
  if (waiting_.empty()) return;
  loop_.CountEvent(HasSpace() ? "store.throttled" : "store.journal_full");
  total_delay_ += now - std::exchange(waiting_since_, now);
  const Duration burst_time = ComputeBurstTime(GetBlockTime());
  while (!waiting_.empty() && HasSpace() && next_admission_time_ <= now + burst_time) {
    ThrottleAccount& account = *waiting_.extract(waiting_.begin()).mapped();
    account.is_waiting_ = false;
    virtual_time_ = std::max(virtual_time_, account.virtual_time_);
    granted_account_ = &account;
    if (account.observer_ != nullptr) account.observer_->OnAdmissionReady();
    granted_account_ = nullptr;
  }
  grant_timer_.Stop();
  if (!waiting_.empty() && HasSpace())
    grant_timer_.Start(next_admission_time_ - now - burst_time / 2);
}

void Throttle::Remove(ThrottleAccount& account) {
  if (std::exchange(account.is_waiting_, false))
    waiting_.erase({account.virtual_time_, account.replica_id_});
}

uint32_t Throttle::GetWindowBlocks() const {
  return std::clamp<uint32_t>(kTotalWindowBlocks / (waiting_.size() + 1), kMaxEntryBlocks,
                              kMaxUnstableBlocks / 2);
}

uint8_t Throttle::SampleFlusherLoadPercent() {
  const TimePoint now = loop_.GetTime();
  if (now < load_sample_end_time_) return flusher_load_percent_;
  load_sample_end_time_ = now + kLoadPeriod - loop_.GetUnixTime() % kLoadPeriod;
  const std::chrono::duration<double> elapsed = now - std::exchange(load_sample_time_, now);
  // The rounds of a flusher that keeps up are small and inefficient, and understate its capacity.
  const double block_seconds = std::min(saturated_block_seconds_, flush_seconds_ / flushed_blocks_);
  const auto block_count = static_cast<double>(std::exchange(load_sample_blocks_, 0));
  const double percent = 100 * block_count * block_seconds / elapsed.count();
  flusher_load_percent_ = static_cast<uint8_t>(std::min(percent, 255.0));
  return flusher_load_percent_;
}

void Throttle::RecordFlush(uint64_t position, double block_count, Duration duration) {
  flush_position_ = position;
  if (block_count == 0) return;
  const double journal_blocks = static_cast<double>(journal_size_) / kBlockSize;
  // Only a delay that recurs predicts the next rounds. Counting a single stall in full would slow
  // the writes just when the flusher has recovered.
  const double max_seconds =
      std::max(2 * longest_report_seconds_,
               flush_seconds_ * (2 * block_count / flushed_blocks_ + kMaxRateChangePerStall));
  longest_report_seconds_ =
      std::max(ToSeconds(duration), longest_report_seconds_ *
                                        std::exp(-block_count / (kMaxRateMemory * journal_blocks)));
  const double memory = std::clamp((kStopFill - GetFill()) / 2, kMinRateMemory, kMaxRateMemory);
  const double decay = std::exp(-static_cast<double>(std::exchange(admitted_blocks_, 0)) /
                                (memory * journal_blocks));
  flushed_blocks_ = decay * flushed_blocks_ + block_count;
  flush_seconds_ = decay * flush_seconds_ + std::min(ToSeconds(duration), max_seconds);
  if (GetFill() > kStartFill) saturated_block_seconds_ = flush_seconds_ / flushed_blocks_;
}

void Throttle::OnSpaceFreed() {
  stall_start_time_ = loop_.GetTime();
  // A debt that was run up at a far lower rate must not outlast the shortage.
  const Duration block_time = GetBlockTime();
  next_admission_time_ =
      std::min(next_admission_time_,
               loop_.GetTime() + ComputeBurstTime(block_time) + 2 * kMaxDebtBlocks * block_time);
  if (!waiting_.empty()) grant_timer_.Defer();
}

}  // namespace walbd
