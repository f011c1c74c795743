#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>
#include <vector>

#include "base/result.h"
#include "protocol/commit_witness.h"

namespace walbd {

// A gateway's WitnessStorage: a mapped file that is never synced (docs/disk-format.md). After a
// crash of the process it has every completed Write, and after a power cut what the kernel had
// written back. A new volume takes the slot that was opened least recently.
class WitnessFile final : public WitnessStorage {
 public:
  static constexpr size_t kSlotCount = 4096;

  // Creates the file and its directory if they are missing. A damaged slot counts as empty.
  static Result<std::unique_ptr<WitnessFile>> Open(const std::filesystem::path& path);
  WitnessFile(const WitnessFile&) = delete;
  WitnessFile& operator=(const WitnessFile&) = delete;
  ~WitnessFile() override;

  std::unique_ptr<Slot> OpenSlot(uint64_t volume_id) override;

 private:
  struct Record;
  struct SlotState;
  class MappedSlot;

  explicit WitnessFile(Record* records);

  Record* records_;   // Two for each slot, which are written alternately.
  std::mutex mutex_;  // Guards the following, and each slot's `open_number` and `user_count`.
  std::vector<SlotState> slots_;
  absl::flat_hash_map<uint64_t, size_t> indexes_by_volume_id_;
  uint64_t open_count_ = 0;
};

}  // namespace walbd
