# libFuzzer targets. They link only under the `fuzz` preset, and are declared in every preset so
# that clang-tidy finds their compile commands.
add_custom_target(fuzzers)

# Coverage of the simulator would only slow the fuzzers down and distract them.
target_compile_options(walbd_sim_runtime
                       PRIVATE $<$<CXX_COMPILER_ID:Clang>:-fno-sanitize=fuzzer-no-link>)

# Builds <name>_fuzzer.cc and the sources in the remaining arguments.
function(walbd_add_fuzzer name)
  add_executable(${name}_fuzzer EXCLUDE_FROM_ALL ${name}_fuzzer.cc fuzz_input.cc ${ARGN})
  target_link_libraries(${name}_fuzzer PRIVATE walbd_gateway walbd_replica walbd_sim_runtime
                                               GTest::gtest)
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name}_fuzzer)
endfunction()

set(cluster_sources fuzz_cluster.cc)
set(wire_sources ${cluster_sources} mutating_proxy.cc)
walbd_add_fuzzer(nbd ../unit/gateway/gateway_fixture.cc ../unit/gateway/memory_writer.cc
                 ../unit/gateway/nbd_test_client.cc)
walbd_add_fuzzer(vhost ../unit/gateway/memory_writer.cc ../unit/gateway/vhost_user_fixture.cc)
walbd_add_fuzzer(request ${wire_sources})
walbd_add_fuzzer(reply ${wire_sources})
walbd_add_fuzzer(disk ${cluster_sources})
walbd_add_fuzzer(difference ../../src/cli/volume/difference_format.cc)
walbd_add_fuzzer(api ../../src/api/openapi.cc ../../src/api/request_parser.cc ${openapi_text_source})
walbd_add_fuzzer(file)
target_link_libraries(file_fuzzer PRIVATE walbd_admin walbd_config)
