#pragma once

// The copies that resyncs could prove neither current nor outdated (docs/recovery.md).

#include <cstdint>
#include <string>
#include <vector>

#include "controller/admin.h"

namespace walbd {

struct DoubtfulCopy {
  Member member;
  std::string node_name;
  uint64_t block = 0;
  std::vector<uint8_t> content;
};

// Returns the copies of volume `name`, ordered by member and block. Fails with kNotFound if no
// member that answers has one.
Task<Result<std::vector<DoubtfulCopy>>> ReadDoubtfulCopies(ClusterAccess cluster, std::string name);

// Makes each of `copies` its block's content. Stops at the first error.
Task<Status> AcceptDoubtfulCopies(ClusterAccess cluster, std::vector<DoubtfulCopy> copies);

}  // namespace walbd
