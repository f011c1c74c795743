// Measures the costs from which journal/roofline.md computes the floor of a write, and prints them
// as one JSON object. Each value is the median of several runs, in microseconds.

#include <fcntl.h>
#include <fmt/core.h>
#include <liburing.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <ctime>
#include <nlohmann/json.hpp>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "base/checksum.h"
#include "base/units.h"
#include "io/endpoint.h"
#include "io/system_error.h"

namespace walbd {
namespace {

using Costs = nlohmann::ordered_json;

constexpr size_t kRunCount = 5;
constexpr size_t kBatchBlockCount = 32;
constexpr size_t kBatchSize = kBatchBlockCount * kBlockSize;
constexpr size_t kSmallMessageSize = 64;
constexpr size_t kRegionSize = 512 * kMiB;  // Larger than any cache.

double ReadClockUs(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return (static_cast<double>(time.tv_sec) * 1e6) + (static_cast<double>(time.tv_nsec) / 1e3);
}

struct Timing {
  double wall_us = 0;
  double cpu_us = 0;  // Of all threads.
};

// Returns the cost of one call of `operation`, in the run with the median wall time.
Timing TimeOperation(size_t call_count, auto operation) {
  std::array<Timing, kRunCount> runs;
  for (Timing& run : runs) {
    const Timing start{ReadClockUs(CLOCK_MONOTONIC), ReadClockUs(CLOCK_PROCESS_CPUTIME_ID)};
    for (size_t call = 0; call < call_count; ++call) {
      operation();
      asm volatile("" ::: "memory");  // Keeps the compiler from merging or dropping calls.
    }
    run = {(ReadClockUs(CLOCK_MONOTONIC) - start.wall_us) / call_count,
           (ReadClockUs(CLOCK_PROCESS_CPUTIME_ID) - start.cpu_us) / call_count};
  }
  std::ranges::sort(runs, {}, &Timing::wall_us);
  return runs[kRunCount / 2];
}

// Returns a random multiple of `size` within the region.
size_t DrawOffset(std::minstd_rand& random, size_t size) {
  return random() % (kRegionSize / size) * size;
}

void MeasureProcessor(Costs& costs) {
  const Buffer region = Buffer::AllocateZeroed(kRegionSize);
  const Buffer block = Buffer::AllocateZeroed(kBlockSize);
  std::minstd_rand random;
  const auto record = [&](const char* name, auto operation) {
    costs[name] = TimeOperation(100'000, operation).wall_us;
  };
  record("copy_cached_us", [&] { std::memcpy(region.data(), block.data(), block.size()); });
  record("copy_from_dram_us", [&] {
    std::memcpy(block.data(), region.data() + DrawOffset(random, kBlockSize), block.size());
  });
  record("copy_to_dram_us", [&] {
    std::memcpy(region.data() + DrawOffset(random, kBlockSize), block.data(), block.size());
  });
  record("crc_cached_us", [&] { ComputeBlockChecksum(block.data()); });
  record("crc_from_dram_us",
         [&] { ComputeBlockChecksum(region.data() + DrawOffset(random, kBlockSize)); });
  record("system_call_us", [] { syscall(SYS_getppid); });
  record("clock_read_us", [] { ReadClockUs(CLOCK_MONOTONIC); });
}

// Each thread copies between regions that no cache holds, as a large write does at every step.
// The time is per block of all threads together.
void MeasureMemoryBandwidth(Costs& costs, const char* name, size_t thread_count) {
  std::vector<std::vector<uint8_t>> regions(thread_count, std::vector<uint8_t>(kRegionSize));
  const Timing timing = TimeOperation(1, [&] {
    std::vector<std::jthread> threads;
    threads.reserve(thread_count);
    for (std::vector<uint8_t>& region : regions) {
      threads.emplace_back([bytes = region.data()] {
        for (size_t offset = 0; offset < kRegionSize / 2; offset += kBlockSize)
          std::memcpy(bytes + offset, bytes + kRegionSize / 2 + offset, kBlockSize);
      });
    }
  });
  const size_t block_count = thread_count * kRegionSize / 2 / kBlockSize;
  costs[name] = timing.wall_us / static_cast<double>(block_count);
}

using SocketPair = std::array<FileDescriptor, 2>;

SocketPair ConnectUnixSockets() {
  std::array<int, 2> descriptors{};
  WALBD_CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()) == 0);
  return {FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1])};
}

SocketPair ConnectTcpSockets() {
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  FileDescriptor client(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in loopback{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* address = reinterpret_cast<sockaddr*>(&loopback);
  socklen_t size = sizeof(loopback);
  // One thread sends a whole batch before it receives it.
  for (const int option : {SO_RCVBUF, SO_SNDBUF}) {
    SetSocketOption(listener, SOL_SOCKET, option, kMiB);
    SetSocketOption(client, SOL_SOCKET, option, kMiB);
  }
  WALBD_CHECK(bind(listener.Get(), address, size) == 0 && listen(listener.Get(), 1) == 0 &&
              getsockname(listener.Get(), address, &size) == 0 &&
              connect(client.Get(), address, size) == 0);
  SocketPair sockets{std::move(client), FileDescriptor(accept(listener.Get(), nullptr, nullptr))};
  for (const FileDescriptor& socket : sockets) SetSocketOption(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  return sockets;
}

void SendAll(const FileDescriptor& socket, ByteSpan bytes) {
  WALBD_CHECK(send(socket.Get(), bytes.data(), bytes.size(), 0) == std::ssize(bytes));
}

// With MSG_DONTWAIT in `flags`, it polls.
void ReceiveAll(const FileDescriptor& socket, std::span<uint8_t> bytes, int flags) {
  while (!bytes.empty()) {
    const ssize_t size = recv(socket.Get(), bytes.data(), bytes.size(), flags);
    WALBD_CHECK(size > 0 || (size < 0 && errno == EAGAIN));
    if (size > 0) bytes = bytes.subspan(size);
  }
}

// Both ends run on one thread, so the costs include no wakeup and no transfer between caches.
// They take turns, so that TCP's acknowledgements ride on data as they do with replies.
void MeasureTransfer(Costs& costs, const std::string& name, const SocketPair& sockets,
                     size_t message_size) {
  const Buffer message = Buffer::AllocateZeroed(message_size);
  const auto block_count = static_cast<double>(DivideRoundingUp(message_size, kBlockSize));
  size_t sender_index = 0;
  double send_us = 0;
  double receive_us = 0;
  const Timing total = TimeOperation(5000, [&] {
    const double start_us = ReadClockUs(CLOCK_MONOTONIC);
    SendAll(sockets[sender_index], message.span());
    sender_index = 1 - sender_index;
    const double sent_us = ReadClockUs(CLOCK_MONOTONIC);
    ReceiveAll(sockets[sender_index], message.span(), 0);
    send_us += sent_us - start_us;
    receive_us += ReadClockUs(CLOCK_MONOTONIC) - sent_us;
  });
  const double scale = total.wall_us / (send_us + receive_us) / block_count;
  costs[name + "_send_us"] = send_us * scale;
  costs[name + "_receive_us"] = receive_us * scale;
}

// A 4 KiB request and a small reply, between two threads.
Timing TimeRoundTrip(const SocketPair& sockets, int receive_flags) {
  constexpr size_t kCallCount = 2000;
  const std::jthread server([&] {
    std::array<uint8_t, kBlockSize> bytes{};
    for (size_t call = 0; call < kCallCount * kRunCount; ++call) {
      ReceiveAll(sockets[1], bytes, receive_flags);
      SendAll(sockets[1], std::span(bytes).first(kSmallMessageSize));
    }
  });
  std::array<uint8_t, kBlockSize> bytes{};
  return TimeOperation(kCallCount, [&] {
    SendAll(sockets[0], bytes);
    ReceiveAll(sockets[0], std::span(bytes).first(kSmallMessageSize), receive_flags);
  });
}

void MeasureSockets(Costs& costs, const std::string& name, const SocketPair& sockets) {
  MeasureTransfer(costs, name + "_small", sockets, kSmallMessageSize);
  MeasureTransfer(costs, name + "_block", sockets, kBlockSize);
  MeasureTransfer(costs, name + "_batched_block", sockets, kBatchSize);
  const Timing sleeping = TimeRoundTrip(sockets, 0);
  costs[name + "_round_trip_sleeping_us"] = sleeping.wall_us;
  costs[name + "_round_trip_sleeping_cpu_us"] = sleeping.cpu_us;
  costs[name + "_round_trip_polling_us"] = TimeRoundTrip(sockets, MSG_DONTWAIT).wall_us;
}

// Writes the whole region. Returns the cost per block.
double FillFile(const FileDescriptor& file, const Buffer& batch) {
  off_t offset = 0;
  const auto append = [&] {
    WALBD_CHECK(pwrite(file.Get(), batch.data(), kBatchSize, offset) == ssize_t{kBatchSize});
    offset += kBatchSize;
  };
  const Timing timing =
      TimeOperation(DivideRoundingUp(kRegionSize / kBatchSize, kRunCount), append);
  WALBD_CHECK(fsync(file.Get()) == 0);
  return timing.wall_us / kBatchBlockCount;
}

void MeasureTmpfs(Costs& costs, const FileDescriptor& file) {
  const Buffer batch = Buffer::AllocateZeroed(kBatchSize);
  std::minstd_rand random;
  const auto time_block = [&](auto transfer, size_t size) {
    const auto operation = [&] {
      WALBD_CHECK(transfer(file.Get(), batch.data(), size, DrawOffset(random, size)) ==
                  static_cast<ssize_t>(size));
    };
    return TimeOperation(5000, operation).wall_us * kBlockSize / size;
  };
  costs["tmpfs_first_write_us"] = FillFile(file, batch);
  costs["tmpfs_block_write_us"] = time_block(pwrite, kBlockSize);
  costs["tmpfs_batched_block_write_us"] = time_block(pwrite, kBatchSize);
  costs["tmpfs_block_read_us"] = time_block(pread, kBlockSize);
}

// Returns the cost per block of direct writes of `size` bytes, submitted `depth` at a time.
Timing TimeDiskWrites(const FileDescriptor& file, size_t size, unsigned depth, int write_flags) {
  const Buffer bytes = Buffer::AllocateZeroed(size);
  std::minstd_rand random;
  io_uring ring{};
  WALBD_CHECK(io_uring_queue_init(depth, &ring, 0) == 0);
  const Timing timing = TimeOperation(100, [&] {
    for (unsigned index = 0; index < depth; ++index) {
      io_uring_sqe* request = io_uring_get_sqe(&ring);
      io_uring_prep_write(request, file.Get(), bytes.data(), size, DrawOffset(random, size));
      request->rw_flags = write_flags;
    }
    io_uring_submit_and_wait(&ring, depth);
    for (unsigned index = 0; index < depth; ++index) {
      io_uring_cqe* completion = nullptr;
      WALBD_CHECK(io_uring_wait_cqe(&ring, &completion) == 0 &&
                  completion->res == static_cast<int>(size));
      io_uring_cqe_seen(&ring, completion);
    }
  });
  io_uring_queue_exit(&ring);
  const double block_count = static_cast<double>(depth * size) / kBlockSize;
  return {timing.wall_us / block_count, timing.cpu_us / block_count};
}

void MeasureDisk(Costs& costs, const FileDescriptor& file) {
  FillFile(file, Buffer::AllocateZeroed(kBatchSize));
  const auto record = [&](const std::string& name, Timing timing) {
    costs[name + "_us"] = timing.wall_us;
    costs[name + "_cpu_us"] = timing.cpu_us;
  };
  record("disk_synchronous_block_write", TimeDiskWrites(file, kBlockSize, 1, RWF_DSYNC));
  record("disk_synchronous_batched_block_write", TimeDiskWrites(file, kBatchSize, 1, RWF_DSYNC));
  record("disk_queued_block_write", TimeDiskWrites(file, kBlockSize, 128, 0));
}

Status MeasureInDirectory(Costs& costs, const char* directory, int open_flags, auto measure) {
  const FileDescriptor file(open(directory, O_TMPFILE | O_RDWR | open_flags, 0600));
  if (!file.IsValid()) {
    return MakeSystemError(errno, fmt::format("cannot create a file in {}", directory));
  }
  measure(costs, file);
  return {};
}

Status PrintCosts(const char* tmpfs_directory, const char* disk_directory) {
  Costs costs;
  Status status = MeasureInDirectory(costs, tmpfs_directory, 0, MeasureTmpfs);
  if (status) status = MeasureInDirectory(costs, disk_directory, O_DIRECT, MeasureDisk);
  if (!status) return status;
  MeasureProcessor(costs);
  MeasureMemoryBandwidth(costs, "streaming_copy_us", 1);
  MeasureMemoryBandwidth(costs, "streaming_copy_16_threads_us", 16);
  MeasureSockets(costs, "unix", ConnectUnixSockets());
  MeasureSockets(costs, "tcp", ConnectTcpSockets());
  fmt::print("{}\n", costs.dump(1));
  return {};
}

}  // namespace
}  // namespace walbd

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    fmt::print(stderr, "usage: walbd_unit_costs TMPFS_DIRECTORY DISK_DIRECTORY\n");
    return 2;
  }
  const walbd::Status status = walbd::PrintCosts(arguments[1], arguments[2]);
  if (!status) fmt::print(stderr, "walbd_unit_costs: {}\n", status.error().message);
  return status ? 0 : 1;
}
