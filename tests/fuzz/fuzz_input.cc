#include "tests/fuzz/fuzz_input.h"

#include <gtest/gtest.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

namespace walbd::fuzz {

IntegerMutation::IntegerMutation(FuzzInput& input) {
  const uint8_t kind = input.Take();
  is_relative_ = (kind & 1) != 0;
  if ((kind & 6) == 6) {
    operand_ = input.Take<uint64_t>();
    return;
  }
  operand_ = static_cast<int64_t>(input.Take<int8_t>());
  if ((kind & 2) != 0) operand_ <<= input.Take() % 64;
  if ((kind & 4) != 0) operand_ = (uint64_t{1} << (input.Take() % 64)) + operand_ % 3 - 1;
}

}  // namespace walbd::fuzz

extern "C" int LLVMFuzzerInitialize(int* /*argument_count*/, char*** /*arguments*/) {
  GTEST_FLAG_SET(throw_on_failure, true);
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();  // SPDLOG_LEVEL=debug shows the log of a reproduction.
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  walbd::fuzz::FuzzInput input({data, size});
  walbd::fuzz::RunFuzzInput(input);
  return 0;
}
