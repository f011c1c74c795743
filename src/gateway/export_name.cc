#include "gateway/export_name.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "metadata/records.h"

namespace walbd {
namespace {

// By ExportAccess.
constexpr std::array kAccessSuffixes = {"", "@ro", "@live"};
constexpr std::string_view kSnapshotPrefix = "snapshot:";

}  // namespace

Result<ExportName> ExportName::Parse(std::string_view text) {
  std::vector<std::string> parts = absl::StrSplit(std::string(text), '@');
  ExportName name{.volume_name = parts.front()};
  if (Status valid = ValidateName("volume", name.volume_name); !valid) {
    return std::unexpected(std::move(valid.error()));
  }
  if (parts.size() > 1 && (parts[1] + ':').starts_with(kSnapshotPrefix)) {
    name.snapshot_name = parts[1].substr(std::min(parts[1].size(), kSnapshotPrefix.size()));
    if (Status valid = ValidateName("snapshot", name.snapshot_name); !valid)
      return std::unexpected(std::move(valid.error()));
    name.access = ExportAccess::kReadOnly;
    if (parts.size() == 2 || !absl::SimpleHexAtoi(parts[2], &name.snapshot_id))
      name.snapshot_id = 0;
    if (name.Format() == text) return name;
  }
  if (parts.size() > 2 && parts[parts.size() - 2].contains(':')) {
    if (!absl::SimpleHexAtoi(parts.back(), &name.attachment_id)) name.attachment_id = 0;
    parts.pop_back();
  }
  const std::pair<std::string, std::string> disk_and_attachment =
      absl::StrSplit(parts.back(), absl::MaxSplits(':', 1));
  const std::pair<std::string, std::string> id_and_number =
      absl::StrSplit(disk_and_attachment.first, '+');
  if (ValidateName("attachment", disk_and_attachment.second)) {
    name.attachment_name = disk_and_attachment.second;
  }
  name.is_single = parts.size() > 1 && parts.back() == "single";
  if (parts.size() == 1 || !absl::SimpleHexAtoi(id_and_number.first, &name.volume_id)) {
    name.volume_id = 0;
  }
  if (uint32_t number = 0; absl::SimpleAtoi(id_and_number.second, &number)) {
    name.disk_number = static_cast<uint8_t>(number);  // A truncated number fails the comparison.
  }
  for (const ExportAccess access :
       {ExportAccess::kReadWrite, ExportAccess::kReadOnly, ExportAccess::kLive}) {
    name.access = access;
    if (name.Format() == text) return name;
  }
  return MakeError(
      ErrorCode::kInvalidArgument,
      "the export name of volume '{}' has an unknown suffix; expected "
      "NAME[@ro|@live][@single|@ID[+N]|@ID:ATTACHMENT[@ID]], with IDs of 16 hexadecimal "
      "digits and an N from 1 to 255, or NAME@snapshot:SNAPSHOT[@ID]",
      name.volume_name);
}

std::string ExportName::Format() const {
  if (!snapshot_name.empty()) {
    const std::string text = fmt::format("{}@{}{}", volume_name, kSnapshotPrefix, snapshot_name);
    return snapshot_id == 0 ? text : fmt::format("{}@{:016x}", text, snapshot_id);
  }
  std::string text = volume_name + kAccessSuffixes.at(std::to_underlying(access));
  if (volume_id == 0) return is_single ? text + "@single" : text;
  text += fmt::format("@{:016x}", volume_id);
  if (!attachment_name.empty() && access != ExportAccess::kLive) {
    text += ':' + attachment_name;
    return attachment_id == 0 ? text : fmt::format("{}@{:016x}", text, attachment_id);
  }
  return disk_number == 0 ? text : fmt::format("{}+{}", text, disk_number);
}

}  // namespace walbd
