// Changes the messages that store servers receive from the writer, peers and administrators.

#include "tests/fuzz/mutating_proxy.h"

namespace walbd::fuzz {

void RunFuzzInput(FuzzInput& input) { RunClusterWithMutations(input, Direction::kRequest); }

}  // namespace walbd::fuzz
