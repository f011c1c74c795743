#pragma once

#include "tests/fuzz/fuzz_input.h"

namespace walbd::fuzz {

enum class Direction : uint8_t { kRequest, kReply };

// Runs a FuzzCluster whose connections, from the writer and between stores, pass through a proxy.
// `input` interleaves client operations and faults with changes to the messages that travel in
// `direction`: a changed field, payload or tag, a dropped or repeated message, or arbitrary fields
// of any type. Every frame has a valid checksum. No process may crash, and a store must recover
// afterwards.
void RunClusterWithMutations(FuzzInput& input, Direction direction);

}  // namespace walbd::fuzz
