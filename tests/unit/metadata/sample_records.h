#pragma once

#include <string>

#include "metadata/records.h"

namespace walbd {

inline VolumeRecord MakeVolumeRecord(const std::string& name) {
  return {.layout = {.volume_id = UINT64_MAX,
                     .generation = 1,
                     .name = name,
                     .size_bytes = kGiB,
                     .members = {{1, {11, "a:1"}}, {2, {12, "b:1"}}, {3, {13, "unix:/c \"d\""}}}},
          .state = VolumeState::kActive};
}

inline NodeRecord MakeNodeRecord(const std::string& name, uint64_t store_id) {
  return {.name = name, .rack = "rack", .stores = {{{store_id, name + ":1"}, kTiB}}};
}

}  // namespace walbd
