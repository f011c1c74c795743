#pragma once

#include <memory>
#include <string>

#include "tests/cluster/history/transport.h"

namespace walbd::history {

// Returns a transport that behaves like a virtual machine: its requests stay in the virtqueues
// while the back end restarts, and destroying it is the end of the machine.
Result<std::unique_ptr<Transport>> CreateVhostUserTransport(const std::string& socket_path,
                                                            Transport::Options options);

}  // namespace walbd::history
