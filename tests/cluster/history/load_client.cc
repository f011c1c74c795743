#include "tests/cluster/history/load_client.h"

#include <algorithm>
#include <cstdio>
#include <fstream>
#include <memory>
#include <optional>
#include <random>
#include <string_view>
#include <thread>

#include "base/check.h"
#include "tests/cluster/history/history.h"
#include "tests/cluster/history/nbd_transport.h"
#include "tests/cluster/history/sector_pattern.h"
#include "tests/cluster/history/vhost_user_transport.h"
#include "tests/cluster/history/workload.h"

namespace walbd::history {
namespace {

constexpr std::string_view kVhostUserScheme = "vhost-user:";
constexpr int64_t kProgressIntervalNs = 50'000'000;
constexpr std::chrono::milliseconds kReconnectDelay(50);
constexpr uint64_t kNoScan = ~uint64_t{0};

int64_t GetTimeNs() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

bool HasElapsed(int64_t start_ns, double seconds) {
  return GetTimeNs() - start_ns >= seconds * 1e9;
}

class LoadClient {
 public:
  LoadClient(const LoadOptions& options, const volatile std::sig_atomic_t& stop_requested)
      : options_(options), stop_requested_(stop_requested), slots_(options.queue_depth) {}

  Status Run() {
    history_.open(options_.history_path, std::ios::binary | std::ios::app);
    if (options_.scan_only) scan_sector_ = 0;
    for (size_t uri_index = 0; history_.good() && !ShouldStop();) {
      if (!transport_) {
        Status status = CreateTransport(options_.uris[uri_index++ % options_.uris.size()]);
        if (!status) return status;
      }
      last_reply_ns_ = GetTimeNs();
      const Result<uint64_t> size_bytes = transport_->Connect();
      if (size_bytes) {
        if (Status status = SetVolumeSize(*size_bytes); !status) return status;
        ++session_count_;
        const bool was_closed_by_server = !RunSession();
        if (was_closed_by_server || options_.scan_only) scan_sector_ = 0;
        Disconnect();
      } else {
        ReportError(size_bytes.error());
        Disconnect();
        PrintProgress();
        std::this_thread::sleep_for(kReconnectDelay);
      }
    }
    DestroyTransport();
    PrintProgress();
    if (!history_.flush()) {
      return MakeError(ErrorCode::kIo, "cannot write {}", options_.history_path);
    }
    if (options_.scan_only && !is_scan_complete_) {
      return MakeError(ErrorCode::kTimeout, "the scan did not finish: {}", last_error_);
    }
    return {};
  }

 private:
  struct Slot {
    bool is_outstanding = false;
    Request request;
    uint64_t value = kZeroValue;
    int64_t start_ns = 0;
    std::vector<Request> holes;  // The result of kFindHoles.
  };

  bool ShouldStop() const {
    return stop_requested_ != 0 || is_scan_complete_ ||
           HasElapsed(start_ns_, options_.duration_seconds);
  }

  bool ShouldKeepWaiting() {
    if (GetTimeNs() - last_progress_ns_ >= kProgressIntervalNs) PrintProgress();
    return !ShouldStop() && !HasElapsed(last_reply_ns_, options_.timeout_seconds);
  }

  void ReportError(const Error& error) {
    if (last_error_ == error.message) return;
    last_error_ = error.message;
    fmt::print(stderr, "{:.6f} {}: {}\n", GetTimeNs() / 1e9, uri_, last_error_);
  }

  Status CreateTransport(const std::string& uri) {
    uri_ = uri;
    Transport::Options options{
        .slot_count = slots_.size(),
        .connection_count = options_.connection_count,
        .should_keep_waiting = std::bind_front(&LoadClient::ShouldKeepWaiting, this),
        .on_completion = std::bind_front(&LoadClient::FinishRequest, this),
        .on_hole = [this](size_t slot_index, uint64_t first_sector, uint64_t sector_count) {
          slots_[slot_index].holes.push_back({RequestType::kFindHoles, first_sector, sector_count});
        }};
    if (!uri.starts_with(kVhostUserScheme)) {
      transport_ = CreateNbdTransport(uri, std::move(options));
      return {};
    }
    auto transport =
        CreateVhostUserTransport(uri.substr(kVhostUserScheme.size()), std::move(options));
    if (!transport) return std::unexpected(transport.error());
    transport_ = std::move(*transport);
    return {};
  }

  Status SetVolumeSize(uint64_t size_bytes) {
    const uint64_t block_count = size_bytes / kSectorSize / kSectorsPerBlock;
    if (block_count < kMinVolumeBlocks || block_count > UINT32_MAX) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the volume has {} bytes; expected at least 1 MiB and under 16 TiB",
                       size_bytes);
    }
    if (sector_count_ == block_count * kSectorsPerBlock) return {};
    sector_count_ = block_count * kSectorsPerBlock;
    workload_.emplace(block_count, options_.workload, next_write_id_);
    return {};
  }

  // Returns false if the server closed a connection.
  bool RunSession() {
    const int64_t session_start_ns = GetTimeNs();
    while (ShouldKeepWaiting()) {
      Status status = SubmitRequests();
      if (status) status = transport_->Poll();
      if (!status) {
        ReportError(status.error());
        return false;
      }
      if (scan_sector_ == kNoScan &&
          HasElapsed(session_start_ns, options_.reconnect_interval_seconds)) {
        break;
      }
    }
    return true;
  }

  Status SubmitRequests() {
    for (size_t index = 0; index < slots_.size(); ++index) {
      if (slots_[index].is_outstanding) continue;
      const std::optional<Request> request = ChooseRequest();
      if (!request) break;
      slots_[index].request = *request;
      StartRequest(index);
      if (Status status = transport_->Submit(index, *request); !status) return status;
    }
    return {};
  }

  std::optional<Request> ChooseRequest() {
    if (scan_sector_ < sector_count_) {
      const uint64_t count = std::min(kMediumRequestSectors, sector_count_ - scan_sector_);
      return Request{RequestType::kRead, std::exchange(scan_sector_, scan_sector_ + count), count};
    }
    if (scan_sector_ != kNoScan) {
      if (std::ranges::any_of(slots_, &Slot::is_outstanding)) return std::nullopt;
      is_scan_complete_ = options_.scan_only;
      if (is_scan_complete_) return std::nullopt;
      scan_sector_ = kNoScan;
    }
    while (true) {
      const Request request = workload_->ChooseRequest();
      if (request.type != RequestType::kFindHoles || transport_->CanFindHoles()) return request;
    }
  }

  void StartRequest(size_t slot_index) {
    Slot& slot = slots_[slot_index];
    slot.is_outstanding = true;
    slot.value = kZeroValue;
    slot.holes.clear();
    if (slot.request.type == RequestType::kWrite) {
      slot.value =
          next_write_id_++ | (options_.workload.has_crc_collisions ? kCrcCollisionFlag : 0);
      const std::span<Sector> payload = transport_->GetBuffer(slot_index);
      for (uint64_t index = 0; index < slot.request.sector_count; ++index) {
        payload[index] = EncodeSector(slot.value, slot.request.first_sector + index);
      }
    }
    // Unique start times keep the events of different reads apart.
    slot.start_ns = last_start_ns_ = std::max(GetTimeNs(), last_start_ns_ + 1);
  }

  // A write that the next server executes again may already have taken effect. Its second execution
  // gets a new value, so that the history has two writes that each take effect at most once.
  void Disconnect() {
    if (!transport_->CanResume()) return DestroyTransport();
    for (const size_t slot_index : AbandonRequests()) StartRequest(slot_index);
  }

  void DestroyTransport() {
    transport_.reset();
    AbandonRequests();
  }

  // Returns the indexes of the slots that were outstanding.
  std::vector<size_t> AbandonRequests() {
    std::vector<size_t> slot_indexes;
    for (size_t index = 0; index < slots_.size(); ++index) {
      if (!slots_[index].is_outstanding) continue;
      FinishRequest(index, Outcome::kAbandoned);
      slot_indexes.push_back(index);
    }
    return slot_indexes;
  }

  void FinishRequest(size_t slot_index, Outcome outcome) {
    Slot& slot = slots_[slot_index];
    WALBD_CHECK(slot.is_outstanding);
    slot.is_outstanding = false;
    last_reply_ns_ = std::max(GetTimeNs(), slot.start_ns);
    const Request& request = slot.request;
    if (outcome != Outcome::kAcknowledged) return RecordEvents(slot, request, outcome, {});
    ++(request.IsRead() ? read_count_ : write_count_);
    if (request.type == RequestType::kWrite) written_bytes_ += request.sector_count * kSectorSize;
    if (request.type == RequestType::kFindHoles) {
      for (const Request& hole : slot.holes) RecordEvents(slot, hole, outcome, {});
    } else if (request.type == RequestType::kRead) {
      RecordEvents(slot, request, outcome, transport_->GetBuffer(slot_index));
    } else {
      RecordEvents(slot, request, outcome, {});
    }
  }

  // The sectors of `range` have the values in `received`, or `slot.value` if that is empty.
  void RecordEvents(const Slot& slot, const Request& range, Outcome outcome,
                    std::span<const Sector> received) {
    events_.clear();
    for (uint64_t index = 0; index < range.sector_count; ++index) {
      const uint64_t sector = range.first_sector + index;
      const uint64_t value = received.empty() ? slot.value : DecodeSector(received[index], sector);
      if (index > 0 && sector % kSectorsPerBlock != 0 && events_.back().value == value) {
        ++events_.back().sector_count;
        continue;
      }
      events_.push_back({.start_ns = slot.start_ns,
                         .end_ns = last_reply_ns_,
                         .value = value,
                         .block = static_cast<uint32_t>(sector / kSectorsPerBlock),
                         .first_sector = static_cast<uint8_t>(sector % kSectorsPerBlock),
                         .sector_count = 1,
                         .operation = range.IsRead() ? Operation::kRead : Operation::kWrite,
                         .outcome = outcome});
    }
    history_.write(reinterpret_cast<const char*>(events_.data()), events_.size() * sizeof(Event));
  }

  void PrintProgress() {
    last_progress_ns_ = GetTimeNs();
    int64_t oldest_start_ns = last_progress_ns_;
    for (const Slot& slot : slots_) {
      if (slot.is_outstanding) oldest_start_ns = std::min(oldest_start_ns, slot.start_ns);
    }
    fmt::print(R"({{"read_count": {}, "write_count": {}, "written_bytes": {}, )"
               R"("session_count": {}, "oldest_request_start_ns": {}}})"
               "\n",
               read_count_, write_count_, written_bytes_, session_count_, oldest_start_ns);
    std::fflush(stdout);
  }

  const LoadOptions& options_;
  const volatile std::sig_atomic_t& stop_requested_;
  std::ofstream history_;
  std::vector<Event> events_;
  std::vector<Slot> slots_;
  std::string uri_;  // Of `transport_`.
  std::unique_ptr<Transport> transport_;
  std::optional<Workload> workload_;
  uint64_t sector_count_ = 0;
  uint64_t scan_sector_ = kNoScan;
  bool is_scan_complete_ = false;
  // A random start keeps the ids of different runs and volumes distinct.
  uint64_t next_write_id_ = (uint64_t{std::random_device()()} << 31) + 1;
  std::string last_error_ = "the server did not reply";

  const int64_t start_ns_ = GetTimeNs();
  int64_t last_start_ns_ = 0;
  int64_t last_reply_ns_ = 0;
  int64_t last_progress_ns_ = 0;
  uint64_t read_count_ = 0;
  uint64_t write_count_ = 0;
  uint64_t written_bytes_ = 0;
  uint64_t session_count_ = 0;
};

}  // namespace

Status RunLoad(const LoadOptions& options, const volatile std::sig_atomic_t& stop_requested) {
  return LoadClient(options, stop_requested).Run();
}

}  // namespace walbd::history
