#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <queue>
#include <vector>

#include "base/backoff.h"
#include "base/result.h"
#include "load_generator/block_client.h"
#include "load_generator/volume_checker.h"

namespace walbd::bench {

enum class Phase : uint8_t { kConnect, kPrefill, kLoad, kReadBack };

// The state that all threads share. The fields that are not atomic change only between phases.
struct RunState {
  const Workload& workload;
  const DataGenerator generator;
  const size_t volume_count;

  Phase phase = Phase::kConnect;
  TimePoint measurement_start = TimePoint::max();
  std::atomic<TimePoint> phase_end = TimePoint::max();  // No request is started after it.
  std::atomic<bool> is_aborted = false;
};

class VolumeDriver;

// The state that the volumes of one thread share.
struct ThreadState {
  struct Timer {
    TimePoint deadline;
    VolumeDriver* driver = nullptr;

    bool operator<(const Timer& other) const { return deadline > other.deadline; }
  };

  RandomEngine random;
  Poller poller{FileDescriptor(epoll_create1(EPOLL_CLOEXEC))};
  std::priority_queue<Timer> timers;  // The earliest is on top. Each volume has at most one.
  Statistics statistics;
  Status status;  // The first failure.
  uint64_t completed_request_count = 0;
  uint64_t completed_bytes = 0;
};

// Issues one volume's requests, records their latency, and resends them after a reconnect.
class VolumeDriver final : public BlockClient::Observer {
 public:
  // The references must outlive the driver.
  VolumeDriver(RunState& run, ThreadState& thread, const Target& target, uint64_t volume_index);

  // Valid after Phase::kConnect.
  uint64_t GetSpanBytes() const { return span_bytes_; }
  // Allocates the state that depends on the volume's size. Required before the later phases.
  void AllocateState();

  // Sets the volume's share of the paced rate, between phases.
  void SetRate(double rate) { rate_ = rate; }
  void BeginPhase(TimePoint now);
  bool IsPhaseComplete(TimePoint now) const;
  // Counts the requests that were due before `end` in an open loop and that were not sent.
  double EstimateUnsentRequestCount(TimePoint end) const;

  // Connects, checks the timeout and starts bursts. It is called every few milliseconds.
  void OnTick(TimePoint now);
  void OnTimer(TimePoint now);

  void OnConnected(uint64_t size_bytes) override;
  void OnCompleted(uint32_t slot, ByteSpan data) override;
  void OnDisconnected(Error error) override;
  void OnFailed(Error error) override;

 private:
  enum class ConnectionState : uint8_t { kDisconnected, kConnecting, kConnected };

  struct Slot {
    Request request;
    TimePoint intended_time;
    bool is_in_flight = false;
  };

  void IssueRequests(TimePoint now);
  void IssueScanRequests(TimePoint now);
  void IssueSampleReads(TimePoint now);
  void IssueLoadRequests(TimePoint now);
  // Returns the time from which the next request's latency counts, if one is due.
  std::optional<TimePoint> TakeDueRequest(TimePoint now);
  Duration DrawInterarrivalTime();
  bool IsBursting(TimePoint now) const;
  void StartRequest(ByteRange range, bool is_read, TimePoint intended_time, TimePoint now);
  void QueueRequest(uint32_t slot);
  void RecordCompletion(const Slot& slot, TimePoint now);
  size_t GetInFlightCount() const { return slots_.size() - free_slots_.size(); }

  RunState& run_;
  ThreadState& thread_;
  const Target& target_;
  uint64_t volume_index_;
  double rate_ = 0;

  ConnectionState connection_state_ = ConnectionState::kDisconnected;
  Error last_connection_error_;
  // Thousands of volumes that retried on every tick would take the CPU from a restarting gateway.
  Backoff connect_backoff_{10ms, 320ms};
  TimePoint next_connect_time_;
  uint64_t span_bytes_ = 0;  // 0 until the first connection is established.
  std::unique_ptr<VolumeChecker> checker_;
  std::unique_ptr<OffsetGenerator> offsets_;

  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slots_;
  TimePoint last_progress_time_;  // The last completion, or the end of the last idle period.
  TimePoint next_arrival_time_;
  bool has_timer_ = false;
  uint64_t scanned_bytes_ = 0;  // Of a prefill or a read-back.
  uint64_t scan_total_bytes_ = 0;

  std::unique_ptr<BlockClient> client_;
};

}  // namespace walbd::bench
