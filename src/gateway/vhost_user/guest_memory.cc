#include "gateway/vhost_user/guest_memory.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/units.h"
#include "gateway/vhost_user/post_copy.h"

namespace walbd::vhost_user {
namespace {

// Keeps one front end from taking the address space that the others need.
constexpr uint64_t kMaxMemoryBytes = 16 * kTiB;

}  // namespace

Status GuestMemory::SetRegions(std::span<const RegionDescription> descriptions,
                               std::span<const FileDescriptor> files) {
  WALBD_CHECK(descriptions.size() == files.size());
  std::vector<Region> regions;
  uint64_t total_size = 0;
  for (const RegionDescription& description : descriptions) {
    const uint64_t size = description.size;
    if (size > kMaxMemoryBytes - total_size ||
        std::max(description.guest_address, description.user_address) > UINT64_MAX - size) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the region of {} bytes at guest address {:#x} wraps around, or brings the "
                       "total above {} bytes",
                       size, description.guest_address, kMaxMemoryBytes);
    }
    total_size += size;
    auto mapping = MapFile(files[regions.size()], description.file_offset, size);
    if (!mapping) return std::unexpected(std::move(mapping.error()));
    if (IsInPostCopy()) {
      if (Status status = RegisterPages(userfaultfd_, (*mapping)->GetPages()); !status)
        return status;
    }
    regions.push_back({description, (*mapping)->GetBytes().data(), std::move(*mapping)});
  }
  regions_ = std::move(regions);
  return {};
}

uint8_t* GuestMemory::FindUserRange(uint64_t user_address, uint64_t size) const {
  for (const auto& [description, bytes, mapping] : regions_) {
    const uint64_t offset = user_address - description.user_address;
    if (offset < description.size && size <= description.size - offset) return bytes + offset;
  }
  return nullptr;
}

bool GuestMemory::VisitRange(uint64_t address, uint64_t size, auto visit) const {
  // No region wraps around, so neither does `address + visited_size`.
  for (uint64_t visited_size = 0; visited_size < size;) {
    const auto region = std::ranges::find_if(regions_, [&](const Region& candidate) {
      return address + visited_size - candidate.description.guest_address <
             candidate.description.size;
    });
    if (region == regions_.end()) return false;
    const uint64_t offset = address + visited_size - region->description.guest_address;
    const uint64_t part_size = std::min(size - visited_size, region->description.size - offset);
    visit(std::span(region->bytes + offset, part_size), visited_size);
    visited_size += part_size;
  }
  return true;
}

bool GuestMemory::ContainsRange(uint64_t address, uint64_t size) const {
  return VisitRange(address, size, [](std::span<uint8_t> /*part*/, uint64_t /*offset*/) {});
}

bool GuestMemory::Read(uint64_t address, std::span<uint8_t> bytes) const {
  const bool is_valid =
      VisitRange(address, bytes.size(), [bytes](std::span<uint8_t> part, uint64_t offset) {
        std::memcpy(&bytes[offset], part.data(), part.size());
      });
  // Keeps the compiler from reading the guest's bytes again in place of the copy.
  std::atomic_signal_fence(std::memory_order_seq_cst);
  return is_valid;
}

bool GuestMemory::Write(uint64_t address, ByteSpan bytes) {
  return VisitRange(address, bytes.size(), [&](std::span<uint8_t> part, uint64_t offset) {
    std::memcpy(part.data(), &bytes[offset], part.size());
    MarkDirty(address + offset, part.size());
  });
}

Status GuestMemory::BeginPostCopy() {
  if (IsInPostCopy()) return {};
  Result<FileDescriptor> userfaultfd = OpenUserfaultfd();
  if (!userfaultfd) return std::unexpected(std::move(userfaultfd.error()));
  for (const Region& region : regions_) {
    if (Status status = RegisterPages(*userfaultfd, region.mapping->GetPages()); !status)
      return status;
  }
  userfaultfd_ = std::move(*userfaultfd);
  return {};
}

bool GuestMemory::HasPages(uint64_t address, uint64_t size) const {
  bool has_pages = true;
  VisitRange(address, size, [&](std::span<uint8_t> part, uint64_t /*offset*/) {
    has_pages = has_pages && HasUserPages(part.data(), part.size());
  });
  return has_pages;
}

bool GuestMemory::HasUserPages(void* bytes, size_t size) const {
  return !IsInPostCopy() || ArePagesPresent({static_cast<uint8_t*>(bytes), size});
}

Status GuestMemory::SetLog(const FileDescriptor& file, LogDescription description) {
  if (description.size > kMaxMemoryBytes / kLogPageSize) {
    return MakeError(ErrorCode::kInvalidArgument, "log size {} exceeds the maximum of {}",
                     description.size, kMaxMemoryBytes / kLogPageSize);
  }
  auto mapping = MapFile(file, description.file_offset, description.size);
  if (!mapping) return std::unexpected(std::move(mapping.error()));
  log_ = std::move(*mapping);
  return {};
}

void GuestMemory::SetLoggingEnabled(bool is_enabled) {
  if (std::exchange(is_logging_enabled_, is_enabled) && !is_enabled) log_.reset();
}

// The front end only clears bits, so a plain store of a whole byte loses none.
void GuestMemory::SetLogBits(uint64_t address, uint64_t size) {
  const std::span<uint8_t> log = log_->GetBytes();
  const uint64_t logged_size = log.size() * 8 * kLogPageSize;
  if (address > logged_size || size > logged_size - address) {
    has_faulted_ = true;
    return;
  }
  for (uint64_t page = address / kLogPageSize; page * kLogPageSize < address + size; ++page) {
    std::atomic_ref(log[page / 8]).fetch_or(1 << (page % 8));
  }
}

}  // namespace walbd::vhost_user
