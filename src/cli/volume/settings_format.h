#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "protocol/volume_settings.h"

namespace walbd {

// Lists the settings that differ from the defaults, or returns `default_text`.
std::string FormatSettings(const VolumeSettings& settings, std::string default_text);
nlohmann::ordered_json ToJson(const VolumeSettings& settings);

}  // namespace walbd
