#include "gateway/witness_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <cstddef>
#include <fstream>
#include <ranges>
#include <utility>

#include "base/checksum.h"
#include "gateway/vhost_user/shared_mapping.h"
#include "io/file_descriptor.h"
#include "io/system_error.h"

namespace walbd {

struct WitnessFile::Record {
  uint64_t volume_id = 0;
  uint64_t open_number = 0;   // Orders the slots by their last OpenSlot.
  uint64_t write_number = 0;  // Orders the two records of a slot.
  uint64_t generation = 0;
  std::array<MemberCommit, kMaxWitnessedMembers> commits;
  uint64_t session_id = 0;
  std::array<uint8_t, 16> reserved{};
  uint32_t commit_count = 0;
  uint32_t checksum = 0;

  uint32_t ComputeChecksum() const {
    static_assert(sizeof(Record) == 256, "a record lies within one sector");
    return ComputeCrc32c({reinterpret_cast<const uint8_t*>(this), offsetof(Record, checksum)});
  }
  bool IsValid() const { return checksum == ComputeChecksum() && commit_count <= commits.size(); }
  CommitWitness GetWitness() const {
    return {generation, {commits.begin(), commits.begin() + commit_count}};
  }
};

struct WitnessFile::SlotState {
  // A crash during the copy leaves the other record, which covers every acknowledged write.
  void StoreNewest() {
    ++newest.write_number;
    newest.checksum = newest.ComputeChecksum();
    if (records != nullptr) records[newest.write_number % 2] = newest;
  }

  uint64_t open_number = 0;
  size_t user_count = 0;
  uint64_t ended_session_id = 0;  // It changes only while the slot has no user.
  std::mutex mutex;               // Guards the following, which two sessions may share.
  Record newest;
  Record* records = nullptr;  // The slot's two, which are written alternately. Null until mapped.
  bool has_write = false;     // Of this process.
};

struct WitnessFile::Segment {
  static constexpr size_t kSize = 2 * kSegmentSlotCount * sizeof(Record);

  std::array<SlotState, kSegmentSlotCount> slots;
  // A file system that copies on write and is full, or that has shut down, fails a store even into
  // allocated space. The mapping is then private memory.
  std::atomic<bool> has_faulted = false;
  std::unique_ptr<vhost_user::SharedMapping> mapping;
};

class WitnessFile::MappedSlot final : public Slot {
 public:
  MappedSlot(WitnessFile& file, SlotState& state) : file_(file), state_(state) {}
  MappedSlot(const MappedSlot&) = delete;
  MappedSlot& operator=(const MappedSlot&) = delete;
  ~MappedSlot() override {
    const std::scoped_lock lock(file_.mutex_);
    if (--state_.user_count == 0) file_.changed_witnesses_[state_.newest.volume_id] = Read();
  }

  CommitWitness Read() override {
    const std::scoped_lock lock(state_.mutex);
    return state_.newest.GetWitness();
  }

  void Write(const CommitWitness& witness) override {
    const std::scoped_lock lock(state_.mutex);
    Record& record = state_.newest;
    record.generation = witness.generation;
    record.commit_count = std::min(witness.commits.size(), record.commits.size());
    std::copy_n(witness.commits.begin(), record.commit_count, record.commits.begin());
    state_.has_write = true;
    state_.StoreNewest();
  }

  void SetSessionId(uint64_t session_id) override {
    const std::scoped_lock lock(state_.mutex);
    state_.newest.session_id = session_id;
  }

  uint64_t GetEndedSessionId() const override { return state_.ended_session_id; }

 private:
  WitnessFile& file_;
  SlotState& state_;
};

WitnessFile::WitnessFile(std::filesystem::path path) : path_(std::move(path)) {
  LoadSegments();
  if (segments_.empty()) AddSegment();
  std::ignore = StorePendingWitnesses();
}

WitnessFile::~WitnessFile() = default;

void WitnessFile::LoadSegments() {
  std::ifstream file(path_, std::ios::binary);
  std::vector<Record> records(2 * kSegmentSlotCount);
  while (file.read(reinterpret_cast<char*>(records.data()), Segment::kSize)) {
    Segment& segment = *segments_.emplace_back(std::make_unique<Segment>());
    for (size_t index = 0; index < kSegmentSlotCount; ++index) {
      SlotState& slot = segment.slots[index];
      for (const Record& record : {records[2 * index], records[2 * index + 1]}) {
        if (record.IsValid() && record.write_number > slot.newest.write_number)
          slot.newest = record;
      }
      if (slot.newest.write_number == 0) {
        empty_slots_.push_back(&slot);
        continue;
      }
      slot.open_number = slot.newest.open_number;
      slot.ended_session_id = slot.newest.session_id;
      open_count_ = std::max(open_count_, slot.open_number);
      // A volume whose slot was taken, but never written, has a second slot.
      SlotState*& known_slot =
          slots_by_volume_id_.try_emplace(slot.newest.volume_id, &slot).first->second;
      if (known_slot->open_number < slot.open_number) known_slot = &slot;
    }
  }
  std::ranges::reverse(empty_slots_);
  for (const auto& [volume_id, slot] : slots_by_volume_id_)
    changed_witnesses_[volume_id] = slot->newest.GetWitness();
}

void WitnessFile::AddSegment() {
  Segment& segment = *segments_.emplace_back(std::make_unique<Segment>());
  for (SlotState& slot : segment.slots | std::views::reverse) empty_slots_.push_back(&slot);
  std::ignore = MapSegment(segments_.size() - 1);  // StorePendingWitnesses retries and reports.
}

Status WitnessFile::MapSegment(size_t segment_index) {
  Segment& segment = *segments_[segment_index];
  const uint64_t offset = segment_index * Segment::kSize;
  ::mkdir(path_.parent_path().c_str(), S_IRWXU);  // The open reports a failure.
  const FileDescriptor file(::open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.IsValid()) return MakeSystemError(errno, "cannot open it");
  if (const int error = ::posix_fallocate(file.Get(), static_cast<off_t>(offset), Segment::kSize))
    return MakeSystemError(error, "cannot allocate its space");
  auto mapping =
      vhost_user::SharedMapping::Create(file, offset, Segment::kSize, segment.has_faulted);
  if (!mapping) return std::unexpected(std::move(mapping.error()));
  segment.has_faulted = false;
  auto* records = reinterpret_cast<Record*>((*mapping)->GetBytes().data());
  for (size_t index = 0; index < kSegmentSlotCount; ++index) {
    SlotState& slot = segment.slots[index];
    const std::scoped_lock lock(slot.mutex);
    slot.records = records + 2 * index;
    if (slot.has_write) slot.StoreNewest();
  }
  segment.mapping = std::move(*mapping);
  if (segment.has_faulted) return MakeError(ErrorCode::kIo, "its file system refuses writes");
  return {};
}

Status WitnessFile::StorePendingWitnesses() {
  const std::scoped_lock lock(mutex_);
  Status status;
  for (size_t index = 0; status && index < segments_.size(); ++index) {
    if (!segments_[index]->mapping || segments_[index]->has_faulted) status = MapSegment(index);
  }
  if (std::exchange(is_failing_, !status) == !status) return status;
  if (status) {
    spdlog::info("'{}' is up to date again", path_.string());
  } else {
    spdlog::warn(
        "a restart of this gateway would forget the commits that expose a restored disk, "
        "because '{}' is outdated: {}",
        path_.string(), status.error().message);
  }
  return status;
}

std::map<uint64_t, CommitWitness> WitnessFile::TakeChangedWitnesses() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(changed_witnesses_, {});
}

WitnessFile::SlotState& WitnessFile::TakeSlot() {
  if (empty_slots_.empty() && segments_.size() * kSegmentSlotCount >= kRetainedSlotCount) {
    SlotState* oldest = nullptr;
    for (const auto& segment : segments_) {
      for (SlotState& slot : segment->slots) {
        if (slot.user_count == 0 && (oldest == nullptr || slot.open_number < oldest->open_number))
          oldest = &slot;
      }
    }
    if (oldest != nullptr) {
      if (!std::exchange(has_evicted_, true)) {
        spdlog::warn("'{}' has the commits of {} volumes, and drops the least recently attached",
                     path_.string(), slots_by_volume_id_.size());
      }
      const auto previous = slots_by_volume_id_.find(oldest->newest.volume_id);
      if (previous != slots_by_volume_id_.end() && previous->second == oldest)
        slots_by_volume_id_.erase(previous);
      return *oldest;
    }
  }
  if (empty_slots_.empty()) AddSegment();
  SlotState& slot = *empty_slots_.back();
  empty_slots_.pop_back();
  return slot;
}

std::unique_ptr<WitnessStorage::Slot> WitnessFile::OpenSlot(uint64_t volume_id) {
  const std::scoped_lock lock(mutex_);
  if (!slots_by_volume_id_.contains(volume_id)) {
    SlotState& slot = TakeSlot();
    slot.newest = {.volume_id = volume_id, .write_number = slot.newest.write_number};
    slot.ended_session_id = 0;
    slots_by_volume_id_[volume_id] = &slot;
  }
  SlotState& slot = *slots_by_volume_id_[volume_id];
  const std::scoped_lock slot_lock(slot.mutex);
  ++slot.user_count;
  changed_witnesses_[volume_id] = {};
  slot.newest.open_number = slot.open_number = ++open_count_;
  return std::make_unique<MappedSlot>(*this, slot);
}

}  // namespace walbd
