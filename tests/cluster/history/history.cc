#include "tests/cluster/history/history.h"

#include <filesystem>
#include <fstream>

namespace walbd::history {
namespace {

bool IsValid(const Event& event) {
  return event.start_ns <= event.end_ns && event.sector_count > 0 &&
         event.first_sector + event.sector_count <= kSectorsPerBlock &&
         event.operation <= Operation::kWrite && event.outcome <= Outcome::kFailed;
}

std::string DescribeValue(uint64_t value) {
  if (value == kZeroValue) return "zeros";
  if (value == kInvalidValue) return "invalid data";
  return fmt::format("{:#x}", value);
}

}  // namespace

Status LoadHistory(const std::string& path, std::vector<Event>& events) {
  std::error_code error;
  const uint64_t file_size = std::filesystem::file_size(path, error);
  if (error) return MakeError(ErrorCode::kIo, "cannot open {}: {}", path, error.message());
  if (file_size % sizeof(Event) != 0) {
    return MakeError(ErrorCode::kCorruption, "{} ends with a partial event", path);
  }
  const size_t first_index = events.size();
  events.resize(first_index + file_size / sizeof(Event));
  std::ifstream file(path, std::ios::binary);
  if (!file.read(reinterpret_cast<char*>(events.data() + first_index), file_size)) {
    return MakeError(ErrorCode::kIo, "cannot read {}", path);
  }
  for (size_t index = first_index; index < events.size(); ++index) {
    if (!IsValid(events[index])) {
      return MakeError(ErrorCode::kCorruption, "{}: event {} is invalid", path,
                       index - first_index);
    }
  }
  return {};
}

std::string DescribeEvent(const Event& event) {
  constexpr const char* kOutcomeNames[] = {"acknowledged", "abandoned", "failed"};
  return fmt::format("{} {} of {} at block {} sectors {}+{} during [{:.6f}, {:.6f}] s",
                     kOutcomeNames[static_cast<size_t>(event.outcome)],
                     event.operation == Operation::kRead ? "read" : "write",
                     DescribeValue(event.value), event.block, event.first_sector,
                     event.sector_count, event.start_ns / 1e9, event.end_ns / 1e9);
}

}  // namespace walbd::history
