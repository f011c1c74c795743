#include "gateway/export_name.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <array>
#include <utility>
#include <vector>

#include "metadata/records.h"

namespace walbd {
namespace {

// By ExportAccess.
constexpr std::array kAccessSuffixes = {"", "@ro", "@live"};

}  // namespace

Result<ExportName> ExportName::Parse(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), '@');
  ExportName name{.volume_name = parts.front()};
  if (Status valid = ValidateName("volume", name.volume_name); !valid) {
    return std::unexpected(std::move(valid.error()));
  }
  if (parts.size() > 1 && !absl::SimpleHexAtoi(parts.back(), &name.volume_id)) name.volume_id = 0;
  for (const ExportAccess access :
       {ExportAccess::kReadWrite, ExportAccess::kReadOnly, ExportAccess::kLive}) {
    name.access = access;
    if (name.Format() == text) return name;
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "the export name of volume '{}' has an unknown suffix; expected "
                   "NAME[@ro|@live][@ID], with an ID of 16 hexadecimal digits",
                   name.volume_name);
}

std::string ExportName::Format() const {
  return volume_name + kAccessSuffixes.at(std::to_underlying(access)) +
         (volume_id == 0 ? "" : fmt::format("@{:016x}", volume_id));
}

}  // namespace walbd
