// Changes the replies that the writer, and replicas that are catching up, receive from stores.

#include "tests/fuzz/mutating_proxy.h"

namespace walbd::fuzz {

void RunFuzzInput(FuzzInput& input) { RunClusterWithMutations(input, Direction::kReply); }

}  // namespace walbd::fuzz
