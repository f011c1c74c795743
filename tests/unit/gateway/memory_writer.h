#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "io/event_loop.h"
#include "writer/writer.h"

namespace walbd {

class MemoryWriter;

// The stored state of a volume and the faults of its cluster. It outlives its writers.
struct MemoryVolume {
  std::vector<uint8_t> bytes;
  bool has_quorum = true;             // Attaches and requests wait while this is false.
  bool is_newest_first = false;       // Requests take effect and complete in reverse order.
  std::optional<Error> attach_error;  // Refuses new sessions.
  std::optional<Error> io_error;      // Fails reads and writes.
  uint64_t lag_entry_count = 0;
  MemoryWriter* writer = nullptr;  // Other writers are refused while it exists.
  std::optional<VmIdentity> recorded_vm;
  int created_writer_count = 0;
  std::vector<VolumeActivity> reports;
};

// A Writer whose requests take effect when they complete. Blocks of zeros are holes.
class MemoryWriter final : public Writer {
 public:
  MemoryWriter(EventLoop& loop, MemoryVolume& volume, WriterOptions options);
  ~MemoryWriter() override;

  uint64_t GetSize() const override { return options_.layout.size_bytes; }
  void Read(uint64_t offset, uint64_t size, Callback<Result<BufferList>> done) override;
  void Write(uint64_t offset, Buffer data, Callback<Status> done) override;
  void WriteZeroes(uint64_t offset, uint64_t size, Callback<Status> done) override;
  void GetAllocation(uint64_t offset, uint64_t size,
                     Callback<std::vector<AllocationExtent>> done) override;
  const VolumeLayout& GetLayout() const override { return options_.layout; }
  void UpdateLayout(const VolumeLayout& layout) override;
  void EndAttachment(Callback<> done) override;
  void AllowWrites() override { options_.is_read_only = false; }
  uint64_t GetLastWriterSessionId() const override { return 0; }
  std::string DescribeState() const override { return "no quorum"; }
  uint64_t CountLaggingEntries() const override { return volume_.lag_entry_count; }
  void ReportActivity(const VolumeActivity& activity) override {
    volume_.reports.push_back(activity);
  }

  EventLoop& GetLoop() const { return loop_; }
  size_t GetPendingCount() const { return pending_.size(); }
  void ReportDoubtfulLayout() { options_.on_layout_doubtful(); }
  bool HasAbandonedRequest() { return options_.has_abandoned_request(); }
  // May destroy the writer.
  void Stop(Error error) { std::exchange(options_.on_stopped, nullptr)(std::move(error)); }

 private:
  void Submit(uint64_t offset, uint64_t size, Callback<> operation);
  void RunPending();

  EventLoop& loop_;
  MemoryVolume& volume_;
  WriterOptions options_;
  std::deque<Callback<>> pending_;
  Callback<> on_attachment_ended_;
  Timer timer_;
};

}  // namespace walbd
