#pragma once

#include <gtest/gtest.h>

#include <fstream>
#include <string>
#include <vector>

#include "tests/sim/runtime/disk.h"

namespace walbd {

// Replaces the content of `disk`, which no process has open, with a store that the build has
// extracted from tests/fixtures. `relative_path` starts with the fixture's directory.
inline void LoadFixtureImage(sim::Disk& disk, const std::string& relative_path) {
  disk.Wipe();
  std::ifstream image(WALBD_FIXTURE_DIRECTORY "/" + relative_path, std::ios::binary);
  const std::vector<uint8_t> zeros(64 * kKiB);
  std::vector<uint8_t> chunk = zeros;
  for (uint64_t offset = 0; offset < disk.GetSize(); offset += chunk.size()) {
    ASSERT_TRUE(image.read(reinterpret_cast<char*>(chunk.data()), std::ssize(chunk)));
    if (chunk != zeros) disk.WriteBytes(offset, chunk);
  }
}

}  // namespace walbd
