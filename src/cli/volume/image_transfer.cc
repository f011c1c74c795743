#include "cli/volume/image_transfer.h"

#include <algorithm>
#include <deque>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "cli/volume/progress_bar.h"
#include "cli/volume/volume_session.h"

namespace walbd {
namespace {

constexpr uint64_t kMaxOutstandingBytes = 16 * kMiB;
constexpr uint64_t kMaxReadSize = 1 * kMiB;
// How long an import waits for the third replica, which spares the controller a repair.
constexpr Duration kCatchUpTimeout = 2s;

class Importer {
 public:
  explicit Importer(ClusterClient& client) : loop_(client.GetLoop()), session_(client) {}

  Result<uint64_t> Run(ImageSource& image, const VolumeLayout& layout) {
    ProgressBar progress("Importing");
    Status status = session_.Attach(layout, "walbd volume import", /*is_read_only=*/false);
    while (status) {
      const Result<ImageExtent> chunk = session_.RunBlocking([&] { return image.ReadNext(); });
      if (!chunk) return std::unexpected(chunk.error());
      if (chunk->data.empty()) break;
      progress.Update(chunk->offset, image.GetSize());
      WriteChunk(*chunk);
      status = session_.WaitUntil([this] { return outstanding_bytes_ < kMaxOutstandingBytes; });
    }
    if (status) status = session_.WaitUntil([this] { return outstanding_bytes_ == 0; });
    const TimePoint deadline = loop_.GetTime() + kCatchUpTimeout;
    const auto is_replicated = [&] {
      return session_.GetWriter().CountLaggingEntries() == 0 || loop_.GetTime() >= deadline;
    };
    if (status) status = session_.WaitUntil(is_replicated);
    if (!status) return std::unexpected(status.error());
    return data_bytes_;
  }

 private:
  // The writes are slices of the chunk, so all of it is outstanding until the last has completed.
  void WriteChunk(const ImageExtent& chunk) {
    std::vector<ImageExtent> runs = RemoveZeroBlocks(chunk);
    if (runs.empty()) return;
    const uint64_t chunk_size = chunk.data.size();
    outstanding_bytes_ += chunk_size;
    const auto on_written = [this, chunk_size,
                             remaining_count =
                                 std::make_shared<size_t>(runs.size())](const Status& status) {
      if (--*remaining_count == 0) outstanding_bytes_ -= chunk_size;
      session_.OnRequestDone(status);
    };
    for (ImageExtent& run : runs) {
      data_bytes_ += run.data.size();
      session_.GetWriter().Write(run.offset, std::move(run.data), on_written);
    }
  }

  EventLoop& loop_;
  uint64_t outstanding_bytes_ = 0;
  uint64_t data_bytes_ = 0;
  VolumeSession session_;
};

class Exporter {
 public:
  Exporter(ClusterClient& client, VolumeLayout& layout, ImageWriter& image)
      : layout_(layout), image_(image), session_(client) {}

  Result<uint64_t> Run() {
    Status status = session_.Attach(layout_, "walbd volume export", /*is_read_only=*/true);
    if (!status) return std::unexpected(status.error());
    // The volume may have grown since its record was read, or the record may be from a backup.
    layout_ = session_.GetWriter().GetLayout();
    status = image_.SetSize(layout_.size_bytes);
    while (status && offset_ < layout_.size_bytes) status = ReadNextExtents();
    if (status) status = WriteCompletedReads(0);
    if (status) status = session_.RunBlocking([this] { return image_.Finish(); });
    if (!status) return std::unexpected(status.error());
    return data_bytes_;
  }

 private:
  struct PendingRead {
    uint64_t offset = 0;
    std::optional<BufferList> data;
  };

  Status ReadNextExtents() {
    extents_.clear();
    session_.GetWriter().GetAllocation(offset_, layout_.size_bytes - offset_, [this](auto extents) {
      extents_ = std::move(extents);
      session_.OnRequestDone({});
    });
    if (Status status = session_.WaitUntil([this] { return !extents_.empty(); }); !status) {
      return status;
    }
    for (const AllocationExtent& extent : extents_) {
      const uint64_t end_offset = offset_ + extent.size;
      while (!extent.is_hole && offset_ < end_offset) {
        SubmitRead(std::min(kMaxReadSize, end_offset - offset_));
        if (Status status = WriteCompletedReads(kMaxOutstandingBytes); !status) return status;
      }
      offset_ = end_offset;
    }
    progress_.Update(offset_, layout_.size_bytes);
    return {};
  }

  void SubmitRead(uint64_t size) {
    PendingRead& read = reads_.emplace_back(PendingRead{.offset = offset_});
    session_.GetWriter().Read(offset_, size, [this, &read](Result<BufferList> data) {
      if (data) read.data = std::move(*data);
      session_.OnRequestDone(data ? Status() : std::unexpected(data.error()));
    });
    offset_ += size;
    outstanding_bytes_ += size;
    data_bytes_ += size;
  }

  Status WriteCompletedReads(uint64_t max_outstanding_bytes) {
    while (outstanding_bytes_ > max_outstanding_bytes) {
      PendingRead& read = reads_.front();
      Status status = session_.WaitUntil([&read] { return read.data.has_value(); });
      if (!status) return status;
      for (const Buffer& buffer : read.data.value_or(BufferList())) {
        const ImageExtent extent = {read.offset, buffer};
        status = session_.RunBlocking([&] { return image_.Write(extent); });
        if (!status) return status;
        read.offset += buffer.size();
        outstanding_bytes_ -= buffer.size();
      }
      progress_.Update(offset_, layout_.size_bytes);
      reads_.pop_front();
    }
    return {};
  }

  VolumeLayout& layout_;
  ImageWriter& image_;
  ProgressBar progress_{"Exporting"};
  uint64_t offset_ = 0;  // Of the next read.
  uint64_t outstanding_bytes_ = 0;
  uint64_t data_bytes_ = 0;
  std::vector<AllocationExtent> extents_;
  std::deque<PendingRead> reads_;
  VolumeSession session_;
};

}  // namespace

Result<uint64_t> CopyImageToVolume(ClusterClient& client, ImageSource& image,
                                   const VolumeLayout& layout) {
  return Importer(client).Run(image, layout);
}

Result<uint64_t> CopyVolumeToImage(ClusterClient& client, VolumeLayout& layout,
                                   ImageWriter& image) {
  return Exporter(client, layout, image).Run();
}

}  // namespace walbd
