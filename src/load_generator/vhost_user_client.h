#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"
#include "load_generator/block_client.h"

namespace walbd::bench {

// Returns a target whose clients behave like QEMU with a Linux guest: indirect descriptors, the
// event index, and an interrupt for completions. Slots are below `slot_count`, and use at least
// `min_queue_count` queues in turn.
//
// After a reconnect a client sends nothing again. It leaves that to the back end's in-flight
// tracking, and ignores the caller's repetition of a request.
Result<Target> CreateVhostUserTarget(std::string name, const std::string& socket_path,
                                     uint32_t slot_count, uint32_t min_queue_count);

}  // namespace walbd::bench
