#pragma once

// The part of `walbd status` about releases and the format version.

#include <string>

#include "cli/status/status_json.h"
#include "metadata/format_status.h"

namespace walbd {

std::string FormatVersions(const FormatStatus& status);
Json ToJson(const FormatStatus& status);

}  // namespace walbd
