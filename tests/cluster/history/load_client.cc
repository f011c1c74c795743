#include "tests/cluster/history/load_client.h"

#include <libnbd.h>
#include <poll.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <fstream>
#include <memory>
#include <optional>
#include <random>
#include <thread>

#include "tests/cluster/history/history.h"
#include "tests/cluster/history/sector_pattern.h"
#include "tests/cluster/history/workload.h"

namespace walbd::history {
namespace {

constexpr int kPollTimeoutMs = 10;
constexpr int64_t kProgressIntervalNs = 50'000'000;
constexpr std::chrono::milliseconds kReconnectDelay(50);
constexpr uint64_t kNoScan = ~uint64_t{0};

using Connection = std::unique_ptr<nbd_handle, decltype(&nbd_close)>;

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
    for (size_t attempt = 0; history_.good() && !ShouldStop(); ++attempt) {
      if (Connect(options_.uris[attempt % options_.uris.size()])) {
        if (Status status = ReadVolumeSize(); !status) return status;
        ++session_count_;
        const bool was_closed_by_server = !RunSession();
        if (was_closed_by_server || options_.scan_only) scan_sector_ = 0;
        Disconnect();
      } else {
        connections_.clear();
        std::this_thread::sleep_for(kReconnectDelay);
      }
    }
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
    LoadClient* client = nullptr;  // Null while the slot is free.
    Request request;
    uint64_t value = kZeroValue;
    int64_t start_ns = 0;
    std::vector<Sector> data = std::vector<Sector>(kMaxRequestSectors);
  };

  bool ShouldStop() const {
    return stop_requested_ != 0 || is_scan_complete_ ||
           HasElapsed(start_ns_, options_.duration_seconds);
  }

  bool ShouldKeepWaiting() const {
    return !ShouldStop() && !HasElapsed(last_reply_ns_, options_.timeout_seconds);
  }

  // Takes the result of a libnbd call.
  bool CheckCall(int64_t result) {
    if (result >= 0) return true;
    if (last_error_ != nbd_get_error()) {
      last_error_ = nbd_get_error();
      fmt::print(stderr, "{:.6f} {}\n", GetTimeNs() / 1e9, last_error_);
    }
    return false;
  }

  bool Connect(const std::string& uri) {
    last_reply_ns_ = GetTimeNs();
    while (connections_.size() < options_.connection_count) {
      nbd_handle* connection = connections_.emplace_back(nbd_create(), &nbd_close).get();
      nbd_set_uri_allow_local_file(connection, true);  // For tls-certificates=DIRECTORY.
      if (!CheckCall(nbd_aio_connect_uri(connection, uri.c_str()))) return false;
      while (nbd_aio_is_ready(connection) == 0) {
        if (!PollConnections() || !ShouldKeepWaiting()) return false;
      }
    }
    return true;
  }

  Status ReadVolumeSize() {
    if (workload_) return {};
    const int64_t size = nbd_get_size(connections_.front().get());
    const uint64_t block_count = size / kSectorSize / kSectorsPerBlock;
    if (block_count < kMinVolumeBlocks || block_count > UINT32_MAX) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the volume has {} bytes; expected at least 1 MiB and under 16 TiB", size);
    }
    sector_count_ = block_count * kSectorsPerBlock;
    workload_.emplace(block_count, options_.read_percent, options_.has_whole_blocks_only,
                      next_write_id_);
    return {};
  }

  // Returns false if the server closed a connection.
  bool RunSession() {
    const int64_t session_start_ns = GetTimeNs();
    while (ShouldKeepWaiting()) {
      for (size_t index = 0; index < slots_.size(); ++index) {
        if (slots_[index].client != nullptr) continue;
        const std::optional<Request> request = ChooseRequest();
        if (!request) break;
        if (!Submit(slots_[index], *request, connections_[index % connections_.size()].get())) {
          return false;
        }
      }
      if (!PollConnections()) return false;
      if (scan_sector_ == kNoScan &&
          HasElapsed(session_start_ns, options_.reconnect_interval_seconds)) {
        break;
      }
    }
    return true;
  }

  std::optional<Request> ChooseRequest() {
    if (scan_sector_ < sector_count_) {
      const uint64_t count = std::min(kMaxRequestSectors, sector_count_ - scan_sector_);
      return Request{RequestType::kRead, std::exchange(scan_sector_, scan_sector_ + count), count};
    }
    if (scan_sector_ != kNoScan) {
      if (std::ranges::any_of(slots_, &Slot::client)) return std::nullopt;
      is_scan_complete_ = options_.scan_only;
      if (is_scan_complete_) return std::nullopt;
      scan_sector_ = kNoScan;
    }
    return workload_->ChooseRequest();
  }

  bool Submit(Slot& slot, const Request& request, nbd_handle* connection) {
    slot.client = this;
    slot.request = request;
    slot.value = kZeroValue;
    if (request.type == RequestType::kWrite) {
      slot.value = next_write_id_++;
      for (uint64_t index = 0; index < request.sector_count; ++index) {
        slot.data[index] = EncodeSector(slot.value, request.first_sector + index);
      }
    }
    const uint64_t offset = request.first_sector * kSectorSize;
    const uint64_t size = request.sector_count * kSectorSize;
    const nbd_completion_callback callback{.callback = &OnCompletion, .user_data = &slot};
    // Unique start times keep the events of different reads apart.
    slot.start_ns = last_start_ns_ = std::max(GetTimeNs(), last_start_ns_ + 1);
    if (request.type == RequestType::kRead) {
      return CheckCall(nbd_aio_pread(connection, slot.data.data(), size, offset, callback, 0));
    }
    if (request.type == RequestType::kWrite) {
      return CheckCall(nbd_aio_pwrite(connection, slot.data.data(), size, offset, callback, 0));
    }
    return CheckCall(nbd_aio_zero(connection, size, offset, callback, 0));
  }

  static int OnCompletion(void* user_data, int* error) {
    Slot& slot = *static_cast<Slot*>(user_data);
    // libnbd reports a lost connection as ENOTCONN, which no NBD error code maps to.
    if (*error != ENOTCONN) {
      slot.client->Finish(slot, *error == 0 ? Outcome::kAcknowledged : Outcome::kFailed);
    }
    return 1;
  }

  // Returns false if a connection has ended.
  bool PollConnections() {
    std::vector<pollfd> descriptors;
    for (const Connection& connection : connections_) {
      const unsigned direction = nbd_aio_get_direction(connection.get());
      const int events = ((direction & LIBNBD_AIO_DIRECTION_READ) != 0 ? POLLIN : 0) |
                         ((direction & LIBNBD_AIO_DIRECTION_WRITE) != 0 ? POLLOUT : 0);
      if (events == 0) return false;
      descriptors.push_back({nbd_aio_get_fd(connection.get()), static_cast<int16_t>(events), 0});
    }
    poll(descriptors.data(), descriptors.size(), kPollTimeoutMs);
    if (GetTimeNs() - last_progress_ns_ >= kProgressIntervalNs) PrintProgress();
    for (size_t index = 0; index < descriptors.size(); ++index) {
      const pollfd& descriptor = descriptors[index];
      if (descriptor.revents == 0) continue;
      const bool is_readable = (descriptor.events & POLLIN) != 0 && descriptor.revents != POLLOUT;
      const auto notify = is_readable ? nbd_aio_notify_read : nbd_aio_notify_write;
      if (!CheckCall(notify(connections_[index].get()))) return false;
    }
    return true;
  }

  void Disconnect() {
    connections_.clear();
    for (Slot& slot : slots_) {
      if (slot.client != nullptr) Finish(slot, Outcome::kAbandoned);
    }
  }

  void Finish(Slot& slot, Outcome outcome) {
    slot.client = nullptr;
    last_reply_ns_ = std::max(GetTimeNs(), slot.start_ns);
    const Request& request = slot.request;
    const bool is_read = request.type == RequestType::kRead;
    if (outcome == Outcome::kAcknowledged) {
      ++(is_read ? read_count_ : write_count_);
      if (request.type == RequestType::kWrite) written_bytes_ += request.sector_count * kSectorSize;
    }
    events_.clear();
    for (uint64_t index = 0; index < request.sector_count; ++index) {
      const uint64_t sector = request.first_sector + index;
      const uint64_t value = is_read && outcome == Outcome::kAcknowledged
                                 ? DecodeSector(slot.data[index], sector)
                                 : slot.value;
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
                         .operation = is_read ? Operation::kRead : Operation::kWrite,
                         .outcome = outcome});
    }
    history_.write(reinterpret_cast<const char*>(events_.data()), events_.size() * sizeof(Event));
  }

  void PrintProgress() {
    last_progress_ns_ = GetTimeNs();
    fmt::print(
        R"({{"read_count": {}, "write_count": {}, "written_bytes": {}, "session_count": {}}})"
        "\n",
        read_count_, write_count_, written_bytes_, session_count_);
    std::fflush(stdout);
  }

  const LoadOptions& options_;
  const volatile std::sig_atomic_t& stop_requested_;
  std::ofstream history_;
  std::vector<Event> events_;
  std::vector<Slot> slots_;
  std::vector<Connection> connections_;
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
