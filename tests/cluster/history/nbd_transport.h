#pragma once

#include <memory>
#include <string>

#include "tests/cluster/history/transport.h"

namespace walbd::history {

// `uri` is any NBD URI that libnbd accepts.
std::unique_ptr<Transport> CreateNbdTransport(std::string uri, Transport::Options options);

}  // namespace walbd::history
