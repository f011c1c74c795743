#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <random>
#include <span>
#include <vector>

namespace walbd::power_cut_fs {

// A file with the crash behavior of a disk that has a volatile write cache. Writes reach the
// backing file at once, and the earlier versions of unsynced sectors are kept in memory.
class VolatileFile {
 public:
  static constexpr size_t kSectorSize = 512;

  // Takes ownership of `descriptor`.
  explicit VolatileFile(int descriptor) : descriptor_(descriptor) {}
  VolatileFile(const VolatileFile&) = delete;
  VolatileFile& operator=(const VolatileFile&) = delete;
  ~VolatileFile();

  int GetDescriptor() const { return descriptor_; }

  // Returns the size of `data` or a negated errno. The range must be whole sectors.
  int Write(uint64_t offset, std::span<const char> data);
  // Makes the current content of a range, or of the whole file, durable.
  void Sync(uint64_t offset, uint64_t size);
  void Sync() { old_versions_.clear(); }

  // Reverts every unsynced sector to its durable version.
  void DiscardUnsyncedWrites();
  // Gives each unsynced sector any version that it has had since its durable one.
  void TearUnsyncedWrites(std::mt19937_64& random);

 private:
  using Sector = std::array<char, kSectorSize>;

  void RestoreSector(uint64_t offset, const Sector& sector) const;

  int descriptor_;
  std::map<uint64_t, std::vector<Sector>> old_versions_;  // By offset. The durable one is first.
};

}  // namespace walbd::power_cut_fs
