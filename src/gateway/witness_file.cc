#include "gateway/witness_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstddef>
#include <tuple>

#include "base/checksum.h"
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
};

struct WitnessFile::SlotState {
  uint64_t open_number = 0;
  size_t user_count = 0;
  uint64_t ended_session_id = 0;  // It changes only while the slot has no user.
  std::mutex mutex;  // Guards `newest` and the slot's records, which two sessions may share.
  Record newest;
};

class WitnessFile::MappedSlot final : public Slot {
 public:
  MappedSlot(WitnessFile& file, size_t index)
      : file_(file), state_(file.slots_[index]), records_(file.records_ + 2 * index) {}
  MappedSlot(const MappedSlot&) = delete;
  MappedSlot& operator=(const MappedSlot&) = delete;
  ~MappedSlot() override {
    const std::scoped_lock lock(file_.mutex_);
    --state_.user_count;
  }

  CommitWitness Read() override {
    const std::scoped_lock lock(state_.mutex);
    const Record& record = state_.newest;
    return {record.generation,
            {record.commits.begin(), record.commits.begin() + record.commit_count}};
  }

  // A crash during the copy leaves the other record, which covers every acknowledged write.
  void Write(const CommitWitness& witness) override {
    const std::scoped_lock lock(state_.mutex);
    Record& record = state_.newest;
    ++record.write_number;
    record.generation = witness.generation;
    record.commit_count = std::min(witness.commits.size(), record.commits.size());
    std::copy_n(witness.commits.begin(), record.commit_count, record.commits.begin());
    record.checksum = record.ComputeChecksum();
    records_[record.write_number % 2] = record;
  }

  void SetSessionId(uint64_t session_id) override {
    const std::scoped_lock lock(state_.mutex);
    state_.newest.session_id = session_id;
  }

  uint64_t GetEndedSessionId() const override { return state_.ended_session_id; }

 private:
  WitnessFile& file_;
  SlotState& state_;
  Record* records_;
};

Result<std::unique_ptr<WitnessFile>> WitnessFile::Open(const std::filesystem::path& path) {
  constexpr size_t kFileSize = 2 * kSlotCount * sizeof(Record);
  const auto make_error = [&path](int error_number) {
    return MakeSystemError(error_number, fmt::format("cannot map '{}'", path.string()));
  };
  ::mkdir(path.parent_path().c_str(), S_IRWXU);  // The open reports a failure.
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.IsValid()) return make_error(errno);
  // A store into a hole of a full file system would raise SIGBUS.
  if (const int error = ::posix_fallocate(file.Get(), 0, kFileSize)) return make_error(error);
  void* address = ::mmap(nullptr, kFileSize, PROT_READ | PROT_WRITE, MAP_SHARED, file.Get(), 0);
  if (address == MAP_FAILED) return make_error(errno);
  return std::unique_ptr<WitnessFile>(new WitnessFile(static_cast<Record*>(address)));
}

WitnessFile::WitnessFile(Record* records) : records_(records), slots_(kSlotCount) {
  for (size_t index = 0; index < kSlotCount; ++index) {
    Record& newest = slots_[index].newest;
    for (const Record& record : {records_[2 * index], records_[2 * index + 1]}) {
      if (record.IsValid() && record.write_number > newest.write_number) newest = record;
    }
    if (newest.write_number == 0) continue;
    slots_[index].open_number = newest.open_number;
    slots_[index].ended_session_id = newest.session_id;
    open_count_ = std::max(open_count_, newest.open_number);
    // A volume whose slot was taken, but never written, has a second slot.
    size_t& known_index = indexes_by_volume_id_.try_emplace(newest.volume_id, index).first->second;
    if (slots_[known_index].open_number < newest.open_number) known_index = index;
  }
}

WitnessFile::~WitnessFile() { ::munmap(records_, 2 * kSlotCount * sizeof(Record)); }

std::unique_ptr<WitnessStorage::Slot> WitnessFile::OpenSlot(uint64_t volume_id) {
  const std::scoped_lock lock(mutex_);
  if (!indexes_by_volume_id_.contains(volume_id)) {
    const auto oldest = std::ranges::min_element(slots_, {}, [](const SlotState& slot) {
      return std::tuple(slot.user_count, slot.open_number);
    });
    if (oldest->user_count > 0) return nullptr;
    const size_t index = oldest - slots_.begin();
    const auto previous = indexes_by_volume_id_.find(oldest->newest.volume_id);
    if (previous != indexes_by_volume_id_.end() && previous->second == index) {
      indexes_by_volume_id_.erase(previous);
    }
    oldest->newest = {.volume_id = volume_id, .write_number = oldest->newest.write_number};
    oldest->ended_session_id = 0;
    indexes_by_volume_id_[volume_id] = index;
  }
  const size_t index = indexes_by_volume_id_[volume_id];
  SlotState& slot = slots_[index];
  const std::scoped_lock slot_lock(slot.mutex);
  ++slot.user_count;
  slot.newest.open_number = slot.open_number = ++open_count_;
  return std::make_unique<MappedSlot>(*this, index);
}

}  // namespace walbd
