find_package(GTest REQUIRED)
include(GoogleTest)

# Builds the *_test.cc files of `directory` and their support files into the executable `name`.
# The remaining arguments are its dependencies.
function(walbd_add_test name directory)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cc)
  if(NOT sources)
    return()
  endif()
  add_executable(${name} ${sources})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name} PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120
                       PROPERTIES LABELS ${name})
endfunction()

# Simulated clock, network and devices.
file(GLOB sim_runtime_sources CONFIGURE_DEPENDS sim/runtime/*.cc)
add_library(walbd_sim_runtime STATIC ${sim_runtime_sources})
target_include_directories(walbd_sim_runtime PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(walbd_sim_runtime PUBLIC walbd_metadata)

foreach(component base io protocol store metadata replica writer controller node gateway metrics
                  cli)
  walbd_add_test(${component}_test unit/${component} walbd_${component} walbd_sim_runtime)
endforeach()
walbd_add_test(store_threads_test unit/store_threads walbd_store)
walbd_add_test(gateway_threads_test unit/gateway_threads walbd_gateway)
target_link_libraries(controller_test PRIVATE walbd_admin)

file(ARCHIVE_EXTRACT INPUT ${CMAKE_CURRENT_SOURCE_DIR}/fixtures/v1/store.tar.xz
     DESTINATION ${CMAKE_CURRENT_BINARY_DIR}/fixtures/v1)
file(ARCHIVE_EXTRACT INPUT ${CMAKE_CURRENT_SOURCE_DIR}/fixtures/v3-splittable/store.tar.xz
     DESTINATION ${CMAKE_CURRENT_BINARY_DIR}/fixtures/v3-splittable)
foreach(fixture v1 v2 v3 v3-crashed v3-stopped)
  file(ARCHIVE_EXTRACT INPUT ${CMAKE_CURRENT_SOURCE_DIR}/fixtures/${fixture}/cluster.tar.xz
       DESTINATION ${CMAKE_CURRENT_BINARY_DIR}/fixtures/${fixture} PATTERNS node0/store0.img)
endforeach()
set_property(SOURCE unit/store/compatibility_test.cc unit/store/conversion_test.cc
             PROPERTY COMPILE_DEFINITIONS
             WALBD_FIXTURE_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}/fixtures")

set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_SOURCE_DIR}/test_costs.cmake)

add_subdirectory(sim)
set_property(DIRECTORY sim APPEND PROPERTY TEST_INCLUDE_FILES
             ${CMAKE_CURRENT_SOURCE_DIR}/test_costs.cmake)
add_subdirectory(fuzz)
add_subdirectory(cluster)
