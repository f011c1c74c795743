// Drives one store with no network, and reports its cost per write, its longest loop iteration, its
// memory and its restart time (journal/measurements/store-benchmark.md).

#include <fmt/core.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ctime>
#include <deque>
#include <filesystem>
#include <fstream>
#include <future>
#include <nlohmann/json.hpp>
#include <random>

#include "base/checksum.h"
#include "io/completion_queue.h"
#include "io/file_device.h"
#include "store/superblock.h"

namespace walbd {
namespace {

struct Options {
  std::string path;
  uint64_t journal_size = 2 * kGiB;
  uint32_t replica_count = 200;
  uint64_t replica_size = 32 * kMiB;
  uint32_t entry_blocks = 1;
  uint32_t batch_entries = 64;
  uint64_t write_size = 8 * kGiB;
  bool drops_blocks = false;
  bool has_absent_peer = false;
};

double ReadClockSeconds(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_nsec) / 1e9);
}

double GetPeakMemoryMib() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  return static_cast<double>(usage.ru_maxrss) / 1024;
}

uint64_t ReadResidentPageCount() {
  uint64_t total_count = 0;
  uint64_t resident_count = 0;
  std::ifstream("/proc/self/statm") >> total_count >> resident_count;
  return resident_count;
}

// Controls the writes to the block region. Everything else goes to the file.
class FilteredDevice final : public Device {
 public:
  enum class Mode : uint8_t { kWrite, kDrop, kNeverComplete };

  FilteredDevice(EventLoop& loop, std::unique_ptr<Device> device, uint64_t block_region_offset,
                 const Mode& mode, uint64_t& read_bytes)
      : device_(std::move(device)),
        block_region_offset_(block_region_offset),
        mode_(mode),
        read_bytes_(read_bytes),
        completions_(loop) {}

  uint64_t GetSize() const override { return device_->GetSize(); }
  uint64_t GetPhysicalSectorSize() const override { return device_->GetPhysicalSectorSize(); }
  void Read(uint64_t offset, Buffer destination, Callback<Status> done) override {
    read_bytes_ += destination.size();
    device_->Read(offset, std::move(destination), std::move(done));
  }
  void Write(uint64_t offset, BufferList data, Durability durability,
             Callback<Status> done) override {
    if (offset < block_region_offset_ || mode_ == Mode::kWrite) {
      device_->Write(offset, std::move(data), durability, std::move(done));
    } else if (mode_ == Mode::kDrop) {
      completions_.Push(std::move(done), {});
    }
  }
  void Sync(Callback<Status> done) override { device_->Sync(std::move(done)); }
  void Discard(uint64_t offset, uint64_t size, Callback<Status> done) override {
    device_->Discard(offset, size, std::move(done));
  }
  void Preallocate(uint64_t offset, uint64_t size) override {
    if (mode_ == Mode::kWrite) device_->Preallocate(offset, size);
  }

 private:
  std::unique_ptr<Device> device_;
  uint64_t block_region_offset_;
  const Mode& mode_;
  uint64_t& read_bytes_;
  CompletionQueue completions_;
};

class Benchmark {
 public:
  Benchmark(UringLoop& loop, Options options) : loop_(loop), options_(std::move(options)) {}

  Task<Status> Run();
  const nlohmann::ordered_json& GetReport() const { return report_; }

 private:
  Task<Status> Format();
  Task<Status> Open();
  // Appends `entry_count` entries, at the blocks that `choose_block(index)` returns, and records
  // the processor time of each loop iteration. It stops early if the journal reaches `max_fill`.
  Task<> WriteEntries(uint64_t entry_count, uint32_t block_count, double max_fill,
                      std::function<std::pair<size_t, uint64_t>(uint64_t)> choose_block);
  Task<> WriteRandomEntries(uint64_t size, double max_fill);
  void CommitDurableEntries();
  Task<> WaitUntilCompacted();
  Task<> MeasureWrites();
  Task<Status> MeasureRestart();

  UringLoop& loop_;
  const Options options_;
  nlohmann::ordered_json report_;
  std::mt19937_64 random_{std::random_device()()};
  Superblock superblock_;
  FilteredDevice::Mode mode_ = FilteredDevice::Mode::kWrite;
  uint64_t read_bytes_ = 0;
  std::unique_ptr<Store> store_;
  std::vector<ReplicaLog*> logs_;
  std::deque<std::pair<ReplicaLog*, uint64_t>> uncommitted_entries_;
  std::vector<float> iteration_seconds_;
};

Task<Status> Benchmark::Format() {
  const uint64_t data_size = options_.replica_count * (options_.replica_size + 64 * kMiB);
  const uint64_t size = RoundUp(data_size + data_size / 32 + 2 * options_.journal_size, kMiB);
  Result<std::unique_ptr<Device>> device = OpenFileDevice(loop_, options_.path, size);
  if (!device) co_return std::unexpected(device.error());
  const FormatOptions format_options{.journal_size = options_.journal_size};
  const Result<StoreIdentity> identity = co_await FormatStore(loop_, **device, format_options);
  if (!identity) co_return std::unexpected(identity.error());
  const Result<Superblock> superblock = co_await ReadSuperblock(**device);
  co_await Sleep(loop_, Duration::zero());
  if (!superblock) co_return std::unexpected(superblock.error());
  superblock_ = *superblock;
  co_return Status();
}

Task<Status> Benchmark::Open() {
  Result<std::unique_ptr<Device>> file = OpenFileDevice(loop_, options_.path);
  if (!file) co_return std::unexpected(file.error());
  auto device = std::make_unique<FilteredDevice>(
      loop_, std::move(*file), superblock_.GetExtentOffset(0), mode_, read_bytes_);
  const StoreOptions store_options{.min_format_version = kFormatVersion};
  Result<std::unique_ptr<Store>> store =
      co_await Store::Open(loop_, std::move(device), store_options);
  if (!store) co_return std::unexpected(store.error());
  store_ = std::move(*store);
  co_return Status();
}

void Benchmark::CommitDurableEntries() {
  for (; !uncommitted_entries_.empty(); uncommitted_entries_.pop_front()) {
    const auto [log, seq] = uncommitted_entries_.front();
    if (log->GetDurableSeq() < seq) break;
    log->Commit(seq);
    if (!options_.has_absent_peer) log->Release(seq);
  }
}

Task<> Benchmark::WriteEntries(uint64_t entry_count, uint32_t block_count, double max_fill,
                               std::function<std::pair<size_t, uint64_t>(uint64_t)> choose_block) {
  LogEntry entry{.payload = Buffer::Allocate(block_count * kBlockSize)};
  std::ranges::generate(entry.payload.span(), std::ref(random_));
  for (size_t offset = 0; offset < entry.payload.size(); offset += kBlockSize)
    entry.checksums.push_back(ComputeBlockChecksum(entry.payload.data() + offset));
  const auto max_size =
      static_cast<uint64_t>(max_fill * static_cast<double>(options_.journal_size));
  double previous_time = ReadClockSeconds(CLOCK_THREAD_CPUTIME_ID);
  for (uint64_t index = 0; index < entry_count || !uncommitted_entries_.empty();) {
    CommitDurableEntries();
    if (max_fill < 1 && store_->GetStatistics().journal_unflushed_bytes >= max_size)
      entry_count = 0;
    for (uint32_t count = 0; count < options_.batch_entries && index < entry_count &&
                             uncommitted_entries_.size() < 4UL * options_.batch_entries;
         ++count) {
      const auto [replica_index, block] = choose_block(index);
      ReplicaLog& log = *logs_[replica_index];
      entry.position = {.epoch = 1, .seq = log.GetLastPosition().seq + 1};
      entry.blocks = {.first = block, .count = block_count};
      // To fill the journal, the throttle is bypassed.
      if (max_fill == 1 && !log.TryAdmit(entry)) break;
      log.Append(entry);
      uncommitted_entries_.emplace_back(&log, entry.position.seq);
      ++index;
    }
    co_await Sleep(loop_, Duration::zero());
    const double time = ReadClockSeconds(CLOCK_THREAD_CPUTIME_ID);
    iteration_seconds_.push_back(static_cast<float>(time - std::exchange(previous_time, time)));
  }
}

Task<> Benchmark::WriteRandomEntries(uint64_t size, double max_fill) {
  const uint64_t entry_size = options_.entry_blocks * kBlockSize;
  return WriteEntries(size / entry_size, options_.entry_blocks, max_fill, [=, this](uint64_t) {
    return std::pair(random_() % logs_.size(),
                     random_() % (options_.replica_size / entry_size) * options_.entry_blocks);
  });
}

Task<> Benchmark::WaitUntilCompacted() {
  for (uint64_t size = 0; size != store_->GetStatistics().metadata_written_bytes;) {
    size = store_->GetStatistics().metadata_written_bytes;
    co_await Sleep(loop_, 200ms);
  }
}

Task<> Benchmark::MeasureWrites() {
  iteration_seconds_.clear();
  iteration_seconds_.reserve(options_.write_size / kBlockSize);
  const StoreStatistics first = store_->GetStatistics();
  const double start_time = ReadClockSeconds(CLOCK_PROCESS_CPUTIME_ID);
  co_await WriteRandomEntries(options_.write_size, 1);
  const double seconds = ReadClockSeconds(CLOCK_PROCESS_CPUTIME_ID) - start_time;
  const StoreStatistics last = store_->GetStatistics();
  const auto block_count = static_cast<double>(last.appended_blocks - first.appended_blocks);
  const auto get_ratio = [&](uint64_t StoreStatistics::* counter) {
    return static_cast<double>(last.*counter - first.*counter) / (block_count * kBlockSize);
  };
  std::ranges::sort(iteration_seconds_, std::greater());
  report_["allocated_tib"] = static_cast<double>(last.allocated_bytes) / kTiB;
  report_["cpu_us_per_block"] = seconds * 1e6 / block_count;
  report_["journal_bytes_per_byte"] = get_ratio(&StoreStatistics::journal_written_bytes);
  report_["flushed_bytes_per_byte"] = get_ratio(&StoreStatistics::flushed_bytes);
  report_["metadata_bytes_per_byte"] = get_ratio(&StoreStatistics::metadata_written_bytes);
  report_["median_iteration_ms"] = 1e3 * iteration_seconds_[iteration_seconds_.size() / 2];
  report_["p99.99_iteration_ms"] = 1e3 * iteration_seconds_[iteration_seconds_.size() / 10000];
  report_["longest_iteration_ms"] = 1e3 * iteration_seconds_.front();
  report_["peak_memory_mib"] = GetPeakMemoryMib();
  iteration_seconds_ = std::vector<float>();
}

Task<Status> Benchmark::MeasureRestart() {
  mode_ = FilteredDevice::Mode::kNeverComplete;
  co_await WriteRandomEntries(options_.journal_size, 7.0 / 8);
  report_["unflushed_gib"] =
      static_cast<double>(store_->GetStatistics().journal_unflushed_bytes) / kGiB;
  report_["peak_memory_with_full_journal_mib"] = GetPeakMemoryMib();
  store_.reset();
  // A new process has no memory to reuse, so the allocator first returns that of the old store.
  for (uint64_t page_count = UINT64_MAX; ReadResidentPageCount() < page_count;) {
    page_count = ReadResidentPageCount();
    co_await Sleep(loop_, 2s);
  }
  read_bytes_ = 0;
  const double start_time = ReadClockSeconds(CLOCK_MONOTONIC);
  Status status = co_await Open();
  report_["restart_seconds"] = ReadClockSeconds(CLOCK_MONOTONIC) - start_time;
  report_["restart_read_gib"] = static_cast<double>(read_bytes_) / kGiB;
  co_return status;
}

Task<Status> Benchmark::Run() {
  Status status = co_await Format();
  if (status) status = co_await Open();
  if (!status) co_return status;
  if (options_.drops_blocks) mode_ = FilteredDevice::Mode::kDrop;
  const uint64_t block_count = options_.replica_size / kBlockSize;
  for (uint64_t id = 1; id <= options_.replica_count; ++id) {
    const Result<ReplicaLog*> log = store_->CreateReplica(id, block_count, {});
    if (!log) co_return std::unexpected(log.error());
    logs_.push_back(*log);
    logs_.back()->Append({.position = {1, 1}, .kind = EntryKind::kEpochStart, .generation = 1});
  }
  // Writes every block, or one block of every extent.
  const uint64_t stride = options_.drops_blocks ? kExtentBlocks : 8;
  const uint32_t entry_blocks = options_.drops_blocks ? 1 : 8;
  std::function choose_block = [&](uint64_t index) {
    return std::pair<size_t, uint64_t>(index % logs_.size(), index / logs_.size() * stride);
  };
  co_await WriteEntries(block_count / stride * logs_.size(), entry_blocks, 1, choose_block);
  // Allocating terabytes in seconds leaves a backlog of first home pages.
  co_await WaitUntilCompacted();
  co_await WriteRandomEntries(options_.write_size / 2, 1);
  co_await WaitUntilCompacted();
  co_await MeasureWrites();
  co_return co_await MeasureRestart();
}

Status RunBenchmark(const Options& options) {
  Result<std::unique_ptr<UringLoop>> loop = UringLoop::Create();
  if (!loop) return std::unexpected(loop.error());
  Benchmark benchmark(**loop, options);
  Status status = (*loop)->RunTask(benchmark.Run());
  if (status) fmt::print("{}\n", benchmark.GetReport().dump(1));
  std::error_code ignored_error;
  std::filesystem::remove(options.path, ignored_error);
  return status;
}

int RunCommand(int argument_count, char** arguments) {
  Options options;
  CLI::App app("Measures one store with no network.");
  app.option_defaults()->always_capture_default();
  const CLI::AsSizeValue size(false);
  const CLI::Range size_range(kMiB, kMaxVolumeSize);
  app.add_option("path", options.path, "The store file, which is created and removed")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--journal-size", options.journal_size)->transform(size);
  app.add_option("--replicas", options.replica_count)->check(CLI::Range(1, 4096));
  app.add_option("--replica-size", options.replica_size)->transform(size)->check(size_range);
  app.add_option("--write-size", options.write_size, "The total of the measured writes")
      ->transform(size)
      ->check(size_range);
  app.add_option("--entry-blocks", options.entry_blocks)->check(CLI::Range(1U, kMaxEntryBlocks));
  app.add_option("--batch-entries", options.batch_entries, "Appends per loop iteration")
      ->check(CLI::Range(1, 256));
  app.add_flag("--drop-blocks", options.drops_blocks,
               "Drop the writes to the block region, so that only metadata needs space");
  app.add_flag("--absent-peer", options.has_absent_peer, "Release no entries");
  CLI11_PARSE(app, argument_count, arguments);
  // As in a node, the store does not use the main thread, whose arena jemalloc purges eagerly.
  const Status status = std::async(std::launch::async, RunBenchmark, options).get();
  if (!status) fmt::print(stderr, "walbd_store_bench: {}\n", status.error().message);
  return status ? 0 : 1;
}

}  // namespace
}  // namespace walbd

// NOLINTNEXTLINE(bugprone-exception-escape): CLI11 throws only for an invalid option definition.
int main(int argument_count, char** arguments) {
  return walbd::RunCommand(argument_count, arguments);
}
