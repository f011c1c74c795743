#include "tests/cluster/power_cut_fs/volatile_file.h"

#include <unistd.h>

#include <cerrno>

#include "base/check.h"

namespace walbd::power_cut_fs {

VolatileFile::~VolatileFile() { close(descriptor_); }

int VolatileFile::Write(uint64_t offset, std::span<const char> data) {
  if (offset % kSectorSize != 0 || data.size() % kSectorSize != 0) return -EINVAL;
  std::vector<Sector> old_sectors(data.size() / kSectorSize);
  if (pread(descriptor_, old_sectors.data(), data.size(), offset) < 0) return -errno;
  for (size_t index = 0; index < old_sectors.size(); ++index) {
    old_versions_[offset + index * kSectorSize].push_back(old_sectors[index]);
  }
  const ssize_t written_size = pwrite(descriptor_, data.data(), data.size(), offset);
  return written_size < 0 ? -errno : static_cast<int>(written_size);
}

void VolatileFile::Sync(uint64_t offset, uint64_t size) {
  old_versions_.erase(old_versions_.lower_bound(offset), old_versions_.lower_bound(offset + size));
}

void VolatileFile::DiscardUnsyncedWrites() {
  for (const auto& [offset, versions] : old_versions_) RestoreSector(offset, versions.front());
  old_versions_.clear();
}

void VolatileFile::TearUnsyncedWrites(std::mt19937_64& random) {
  for (const auto& [offset, versions] : old_versions_) {
    const size_t index = random() % (versions.size() + 1);
    if (index < versions.size()) RestoreSector(offset, versions[index]);
  }
  old_versions_.clear();
}

void VolatileFile::RestoreSector(uint64_t offset, const Sector& sector) const {
  WALBD_CHECK(pwrite(descriptor_, sector.data(), kSectorSize, offset) == kSectorSize);
}

}  // namespace walbd::power_cut_fs
