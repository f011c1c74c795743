#include "tests/unit/gateway/memory_writer.h"

#include <algorithm>
#include <utility>

namespace walbd {

MemoryWriter::MemoryWriter(EventLoop& loop, MemoryVolume& volume, WriterOptions options)
    : loop_(loop),
      volume_(volume),
      options_(std::move(options)),
      timer_(loop, [this] { RunPending(); }) {
  // Only different clients may have sessions of one volume at the same time.
  WALBD_CHECK(volume_.writer == nullptr || options_.holder || volume_.writer->options_.holder);
  if (volume_.writer == nullptr) volume_.writer = this;
  ++volume_.created_writer_count;
  volume_.bytes.resize(GetSize());
  timer_.Defer();
}

MemoryWriter::~MemoryWriter() {
  if (volume_.writer == this) volume_.writer = nullptr;
}

void MemoryWriter::EndAttachment(Callback<> done) {
  on_attachment_ended_ = std::move(done);
  timer_.Defer();
}

void MemoryWriter::LoadGuest(GuestState guest, GuestOrigin origin, Callback<> on_joined) {
  holder_.guest = std::move(guest);
  holder_.origin = origin;
  on_joined_ = std::move(on_joined);
  timer_.Defer();
}

GuestState MemoryWriter::SaveGuest() {
  ++volume_.saved_guest_count;
  return holder_.guest;
}

void MemoryWriter::Read(uint64_t offset, uint64_t size, Callback<Result<BufferList>> done) {
  WALBD_CHECK(size <= kMaxRequestSize);
  Submit(offset, size, [this, offset, size, done = std::move(done)]() mutable {
    if (volume_.io_error) return done(std::unexpected(*volume_.io_error));
    const Buffer data = Buffer::CopyFrom(ByteSpan(volume_.bytes).subspan(offset, size));
    done(BufferList{data.Slice(0, size / 2), data.Slice(size / 2, size - size / 2)});
  });
}

void MemoryWriter::Write(uint64_t offset, Buffer data, Callback<Status> done) {
  WALBD_CHECK(data.size() <= kMaxRequestSize);
  Submit(offset, data.size(), [this, offset, data, done = std::move(done)]() mutable {
    if (volume_.io_error) return done(std::unexpected(*volume_.io_error));
    std::ranges::copy(data.span(), &volume_.bytes[offset]);
    done({});
  });
}

void MemoryWriter::WriteZeroes(uint64_t offset, uint64_t size, Callback<Status> done) {
  Submit(offset, size, [this, offset, size, done = std::move(done)]() mutable {
    std::fill_n(&volume_.bytes[offset], size, 0);
    done({});
  });
}

void MemoryWriter::GetAllocation(uint64_t offset, uint64_t size,
                                 Callback<std::vector<AllocationExtent>> done) {
  Submit(offset, size, [this, offset, end = offset + size, done = std::move(done)]() mutable {
    std::vector<AllocationExtent> extents;
    while (offset < end) {
      const uint64_t block_start = offset - offset % kBlockSize;
      const bool is_hole =
          std::ranges::max(ByteSpan(volume_.bytes).subspan(block_start, kBlockSize)) == 0;
      if (extents.empty() || extents.back().is_hole != is_hole) extents.push_back({0, is_hole});
      const uint64_t next_offset = std::min(end, block_start + kBlockSize);
      extents.back().size += next_offset - offset;
      offset = next_offset;
    }
    done(std::move(extents));
  });
}

void MemoryWriter::UpdateLayout(const VolumeLayout& layout) {
  if (!layout.IsNewerThan(options_.layout)) return;
  options_.layout = layout;
  volume_.bytes.resize(GetSize());
  options_.on_layout_changed();
}

void MemoryWriter::Submit(uint64_t offset, uint64_t size, Callback<> operation) {
  WALBD_CHECK(!options_.on_attached && size > 0 && offset < GetSize() &&
              size <= GetSize() - offset);
  pending_.push_back(std::move(operation));
  timer_.Defer();
}

Status MemoryWriter::Join() {
  if (volume_.attach_error) return std::unexpected(*volume_.attach_error);
  const auto conflict = MakeError(ErrorCode::kConflict, "another client has the volume");
  GuestState& guest = holder_.guest;
  const bool is_outdated = !guest.versions.empty() && guest.versions.back() != volume_.version;
  const auto refusal = MakeError(ErrorCode::kPermissionDenied, "the guest is outdated");
  if (holder_.origin == GuestOrigin::kLoaded) {
    if (is_outdated) return refusal;
    holder_.origin = GuestOrigin::kKnown;
  }
  if (!holder_.name.empty()) {
    guest = {attachment_id_, {volume_.version}};
    return {};
  }
  if (!holder_.vm) return volume_.writer == this && volume_.holders.empty() ? Status() : conflict;
  if (!volume_.holders.contains(holder_.vm->process_id)) {
    if (holder_.origin == GuestOrigin::kIncoming) return {};
    if (holder_.origin != GuestOrigin::kKnown || is_outdated) return refusal;
    for (const auto& [process_id, attachment_id] : volume_.holders) {
      if (attachment_id != guest.attachment_id) return conflict;
    }
  }
  volume_.holders[holder_.vm->process_id] = guest.attachment_id;
  guest.versions = {volume_.version};
  Status saved;
  options_.save_guest(guest, [&saved](Status status) { saved = std::move(status); });
  return saved;
}

void MemoryWriter::RunPending() {
  if (!volume_.has_quorum) return timer_.Start(1ms);
  if (on_attachment_ended_) {
    volume_.holders.erase(holder_.vm.value_or(VmIdentity()).process_id);
    return std::exchange(on_attachment_ended_, nullptr)();
  }
  if (options_.on_attached || on_joined_) {
    if (const Status joined = Join(); !joined) return Stop(joined.error());
    if (on_joined_) std::exchange(on_joined_, nullptr)();
    if (options_.on_attached) return std::exchange(options_.on_attached, nullptr)();
  }
  std::deque<Callback<>> operations = std::exchange(pending_, {});
  if (volume_.is_newest_first) std::ranges::reverse(operations);
  for (Callback<>& operation : operations) operation();
}

}  // namespace walbd
