#include "block_table.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <cerrno>

#include "base/codec.h"
#include "io/file_descriptor.h"
#include "io/system_error.h"

namespace walbd::bench {
namespace {

constexpr uint64_t kMaxProbeCount = 4096;

Result<std::span<uint8_t>> MapFile(const FileDescriptor& file, const std::string& path) {
  const auto size = static_cast<size_t>(::lseek(file.Get(), 0, SEEK_END));
  void* bytes = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.Get(), 0);
  if (bytes == MAP_FAILED) return MakeSystemError(errno, "cannot map " + path);
  return std::span(static_cast<uint8_t*>(bytes), size);
}

}  // namespace

Status BlockTable::Create(const std::string& path, const Superblock& superblock, uint64_t seed,
                          uint64_t block_count) {
  const uint64_t slot_count = block_count + block_count / 4;
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file.IsValid() ||
      ::fallocate(file.Get(), 0, 0, static_cast<off_t>(kBlockSize + slot_count * sizeof(Slot))) !=
          0)
    return MakeSystemError(errno, "cannot create " + path);
  const Result<std::span<uint8_t>> mapping = MapFile(file, path);
  if (!mapping) return std::unexpected(mapping.error());
  const BlockTable table(*mapping);
  std::ranges::fill(*mapping, 0);  // tmpfs would clear each page at the node's first access.
  Header& header = table.GetHeader();
  header.seed = seed;
  header.slot_count = slot_count;
  header.superblock_size = GetEncodedSize(superblock);
  EncodeTo(header.superblock.data(), superblock);
  return {};
}

Result<std::shared_ptr<BlockTable>> BlockTable::Open(const std::string& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!file.IsValid()) return MakeSystemError(errno, "cannot open " + path);
  const Result<std::span<uint8_t>> mapping = MapFile(file, path);
  if (!mapping) return std::unexpected(mapping.error());
  auto table = std::make_shared<BlockTable>(*mapping);
  const Header& header = table->GetHeader();
  if (mapping->size() != kBlockSize + header.slot_count * sizeof(Slot) ||
      header.superblock_size > header.superblock.size() ||
      !Decode(ByteSpan(header.superblock).first(header.superblock_size), table->superblock_)) {
    return MakeError(ErrorCode::kCorruption, "{} is not a block table", path);
  }
  return table;
}

BlockTable::~BlockTable() { ::munmap(mapping_.data(), mapping_.size()); }

BlockTable::Slot* BlockTable::FindSlot(uint64_t offset, bool claims) const {
  const std::span slots(reinterpret_cast<Slot*>(mapping_.data() + kBlockSize),
                        (mapping_.size() - kBlockSize) / sizeof(Slot));
  size_t index = XXH3_64bits(&offset, sizeof(offset)) % slots.size();
  for (uint64_t count = 0; count < kMaxProbeCount; ++count) {
    Slot& slot = slots[index];
    uint64_t found = slot.offset.load(std::memory_order_relaxed);
    if (found == 0 && (!claims || slot.offset.compare_exchange_strong(found, offset))) return &slot;
    if (found == offset) return &slot;
    if (++index == slots.size()) index = 0;
  }
  return nullptr;
}

std::optional<uint64_t> BlockTable::FindValue(uint64_t offset) const {
  const Slot* slot = FindSlot(offset, /*claims=*/false);
  if (slot == nullptr || slot->offset.load(std::memory_order_relaxed) != offset) return {};
  return slot->value.load(std::memory_order_relaxed);
}

bool BlockTable::SetValue(uint64_t offset, uint64_t value) {
  Slot* slot = FindSlot(offset, /*claims=*/true);
  if (slot != nullptr) slot->value.store(value, std::memory_order_relaxed);
  return slot != nullptr;
}

}  // namespace walbd::bench
