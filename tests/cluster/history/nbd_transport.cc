#include "tests/cluster/history/nbd_transport.h"

#include <libnbd.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <array>
#include <cerrno>
#include <utility>
#include <vector>

namespace walbd::history {
namespace {

using Connection = std::unique_ptr<nbd_handle, decltype(&nbd_close)>;
using Payload = std::array<Sector, kMaxPayloadSectors>;

// Takes the result of a libnbd call.
Status CheckCall(int64_t result) {
  if (result >= 0) return {};
  return MakeError(ErrorCode::kIo, "{}", nbd_get_error());
}

// Makes a TCP connection fail after the server's machine has restarted, which sends no close.
void EnableKeepalive(int socket) {
  const int one = 1;
  setsockopt(socket, SOL_SOCKET, SO_KEEPALIVE, &one, sizeof(one));
  setsockopt(socket, IPPROTO_TCP, TCP_KEEPIDLE, &one, sizeof(one));
}

class NbdTransport final : public Transport {
 public:
  NbdTransport(std::string uri, Options options)
      : uri_(std::move(uri)), options_(std::move(options)) {
    for (size_t index = 0; index < options_.slot_count; ++index) {
      slots_.push_back({&options_, index, std::make_unique_for_overwrite<Payload>()});
    }
  }

  Result<uint64_t> Connect() override {
    while (connections_.size() < options_.connection_count) {
      nbd_handle* connection = connections_.emplace_back(nbd_create(), &nbd_close).get();
      nbd_set_uri_allow_local_file(connection, true);  // For tls-certificates=DIRECTORY.
      nbd_add_meta_context(connection, LIBNBD_CONTEXT_BASE_ALLOCATION);
      Status status = CheckCall(nbd_aio_connect_uri(connection, uri_.c_str()));
      while (status && nbd_aio_is_ready(connection) == 0) {
        if (!options_.should_keep_waiting()) {
          return MakeError(ErrorCode::kTimeout, "the server did not reply");
        }
        status = Poll();
      }
      if (!status) return std::unexpected(status.error());
      EnableKeepalive(nbd_aio_get_fd(connection));
    }
    return nbd_get_size(connections_.front().get());
  }

  bool CanResume() const override { return false; }
  bool CanFindHoles() const override { return true; }

  std::span<Sector> GetBuffer(size_t slot_index) override { return *slots_[slot_index].payload; }

  Status Submit(size_t slot_index, const Request& request) override {
    Slot& slot = slots_[slot_index];
    nbd_handle* connection = connections_[slot_index % connections_.size()].get();
    const uint64_t offset = request.first_sector * kSectorSize;
    const uint64_t size = request.sector_count * kSectorSize;
    const nbd_completion_callback callback{.callback = &OnCompletion, .user_data = &slot};
    switch (request.type) {
      case RequestType::kRead:
        return CheckCall(nbd_aio_pread(connection, slot.payload.get(), size, offset, callback, 0));
      case RequestType::kWrite:
        return CheckCall(nbd_aio_pwrite(connection, slot.payload.get(), size, offset, callback, 0));
      case RequestType::kWriteZeroes:
        return CheckCall(nbd_aio_zero(connection, size, offset, callback, 0));
      case RequestType::kDiscard:
        return CheckCall(nbd_aio_trim(connection, size, offset, callback, 0));
      case RequestType::kFindHoles:
        return CheckCall(nbd_aio_block_status(
            connection, size, offset, {.callback = &OnExtents, .user_data = &slot}, callback, 0));
    }
    std::unreachable();
  }

  Status Poll() override {
    std::vector<pollfd> descriptors;
    for (const Connection& connection : connections_) {
      const unsigned direction = nbd_aio_get_direction(connection.get());
      const int events = ((direction & LIBNBD_AIO_DIRECTION_READ) != 0 ? POLLIN : 0) |
                         ((direction & LIBNBD_AIO_DIRECTION_WRITE) != 0 ? POLLOUT : 0);
      if (events == 0) return MakeError(ErrorCode::kIo, "the server closed a connection");
      descriptors.push_back({nbd_aio_get_fd(connection.get()), static_cast<int16_t>(events), 0});
    }
    poll(descriptors.data(), descriptors.size(), kPollTimeoutMs);
    for (size_t index = 0; index < descriptors.size(); ++index) {
      const pollfd& descriptor = descriptors[index];
      if (descriptor.revents == 0) continue;
      const bool is_readable = (descriptor.events & POLLIN) != 0 && descriptor.revents != POLLOUT;
      const auto notify = is_readable ? nbd_aio_notify_read : nbd_aio_notify_write;
      if (Status status = CheckCall(notify(connections_[index].get())); !status) return status;
    }
    return {};
  }

 private:
  struct Slot {
    const Options* options = nullptr;
    size_t index = 0;
    std::unique_ptr<Payload> payload;
  };

  static int OnCompletion(void* user_data, int* error) {
    const Slot& slot = *static_cast<Slot*>(user_data);
    // libnbd reports a lost connection as ENOTCONN, which no NBD error code maps to.
    if (*error != ENOTCONN) {
      slot.options->on_completion(slot.index,
                                  *error == 0 ? Outcome::kAcknowledged : Outcome::kFailed);
    }
    return 1;
  }

  // `entries` holds pairs of a length and flags.
  static int OnExtents(void* user_data, const char* /*context*/, uint64_t offset, uint32_t* entries,
                       size_t entry_count, int* /*error*/) {
    const Slot& slot = *static_cast<Slot*>(user_data);
    for (size_t index = 0; index < entry_count; offset += entries[index], index += 2) {
      if ((entries[index + 1] & LIBNBD_STATE_ZERO) == 0) continue;
      slot.options->on_hole(slot.index, offset / kSectorSize, entries[index] / kSectorSize);
    }
    return 0;
  }

  const std::string uri_;
  const Options options_;
  std::vector<Slot> slots_;
  std::vector<Connection> connections_;
};

}  // namespace

std::unique_ptr<Transport> CreateNbdTransport(std::string uri, Transport::Options options) {
  return std::make_unique<NbdTransport>(std::move(uri), std::move(options));
}

}  // namespace walbd::history
