#pragma once

#include <cstdint>
#include <deque>
#include <map>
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
  MemoryWriter* writer = nullptr;        // Plain writers are refused while another exists.
  std::map<uint32_t, uint64_t> holders;  // The attachment ids of VMs, by process id.
  uint64_t named_attachment_id = 1;      // Of every name, for the sessions that start now.
  VolumeVersion version{1, 1};           // Only the test changes it.
  RefusalReason refusal_reason = RefusalReason::kNone;  // Of every writer that stops.
  int saved_guest_count = 0;                            // Calls of SaveGuest.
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
  RefusalReason GetRefusalReason() const override { return volume_.refusal_reason; }
  uint64_t GetAttachmentId() const override { return attachment_id_; }
  void LoadGuest(GuestState guest, GuestOrigin origin, Callback<> on_joined) override;
  GuestState SaveGuest() override;
  std::string DescribeState() const override { return "no quorum"; }
  uint64_t CountLaggingEntries() const override { return volume_.lag_entry_count; }
  void ReportActivity(const VolumeActivity& activity) override {
    volume_.reports.push_back(activity);
  }

  EventLoop& GetLoop() const { return loop_; }
  size_t GetPendingCount() const { return pending_.size(); }
  void ReportDoubtfulLayout() { options_.on_layout_refresh_needed(); }
  bool HasAbandonedRequest() { return options_.has_abandoned_request(); }
  // May destroy the writer.
  void Stop(Error error) { std::exchange(options_.on_stopped, nullptr)(std::move(error)); }

 private:
  void Submit(uint64_t offset, uint64_t size, Callback<> operation);
  Status Join();
  void RunPending();

  EventLoop& loop_;
  MemoryVolume& volume_;
  WriterOptions options_;
  std::deque<Callback<>> pending_;
  HolderRequest holder_ = options_.holder.value_or(HolderRequest());
  const uint64_t attachment_id_ = volume_.named_attachment_id;
  Callback<> on_joined_;
  Callback<> on_attachment_ended_;
  Timer timer_;
};

}  // namespace walbd
