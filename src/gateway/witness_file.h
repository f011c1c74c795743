#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/result.h"
#include "protocol/commit_witness.h"

namespace walbd {

// A gateway's WitnessStorage: a mapped file that is never synced (docs/disk-format.md). After a
// crash of the process it has every completed Write, and after a power cut what the kernel had
// written back. While the file system refuses writes, the witnesses are kept in memory.
//
// The file grows by segments. From kRetainedSlotCount slots on, a new volume takes the unused slot
// that was opened least recently, if there is one.
class WitnessFile final : public WitnessStorage {
 public:
  static constexpr size_t kSegmentSlotCount = 4096;
  static constexpr size_t kRetainedSlotCount = 16 * kSegmentSlotCount;

  // Creates the file and its directory if they are missing. A damaged slot counts as empty.
  explicit WitnessFile(std::filesystem::path path);
  WitnessFile(const WitnessFile&) = delete;
  WitnessFile& operator=(const WitnessFile&) = delete;
  ~WitnessFile() override;

  std::unique_ptr<Slot> OpenSlot(uint64_t volume_id) override;
  // Stores the witnesses that are only in memory, and logs when that starts or stops failing. It is
  // thread-safe.
  Status StorePendingWitnesses();
  // Returns, by volume id, the witnesses of the slots that were loaded, opened or released since
  // the last call. That of a slot in use is empty. It is thread-safe.
  std::map<uint64_t, CommitWitness> TakeChangedWitnesses();

 private:
  struct Record;
  struct SlotState;
  struct Segment;
  class MappedSlot;

  void LoadSegments();
  void AddSegment();
  Status MapSegment(size_t segment_index);
  SlotState& TakeSlot();

  const std::filesystem::path path_;
  std::mutex mutex_;  // Guards the following, and each slot's `open_number` and `user_count`.
  std::vector<std::unique_ptr<Segment>> segments_;
  std::vector<SlotState*> empty_slots_;  // The last is taken first.
  absl::flat_hash_map<uint64_t, SlotState*> slots_by_volume_id_;
  std::map<uint64_t, CommitWitness> changed_witnesses_;
  uint64_t open_count_ = 0;
  bool is_failing_ = false;
  bool has_evicted_ = false;
};

}  // namespace walbd
