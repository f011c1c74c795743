#include "metadata/records.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

namespace walbd {

Status ValidateName(std::string_view kind, std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("._-").contains(character);
  };
  if (!name.empty() && name.size() <= kMaxNameLength && absl::ascii_isalnum(name.front()) &&
      std::ranges::all_of(name, is_allowed)) {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "invalid {} name \"{}\": use 1 to {} letters, digits, '.', '_' or '-', starting "
                   "with a letter or a digit",
                   kind, absl::CHexEscape(std::string(name.substr(0, kMaxNameLength + 1))),
                   kMaxNameLength);
}

void ProgressRecord::MergeProgress(uint64_t store_id, const StoreProgress& progress) {
  StoreProgress& known = stores[store_id];
  std::vector<uint64_t>& positions = known.shard_positions;
  if (positions.size() == progress.shard_positions.size()) {
    std::ranges::transform(positions, progress.shard_positions, positions.begin(),
                           std::ranges::max);
  } else if (progress.boot_count >= known.boot_count) {
    positions = progress.shard_positions;  // The store was split, or restored from before that.
  }
  known.boot_count = std::max(known.boot_count, progress.boot_count);
  known.durable_position = std::max(known.durable_position, progress.durable_position);
}

}  // namespace walbd
