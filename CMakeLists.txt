cmake_minimum_required(VERSION 3.25)
project(walbd VERSION 0.5.0 LANGUAGES CXX)
set(WALBD_VERSION ${PROJECT_VERSION}-dev)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
# NDEBUG matches the ABI of Debian's Abseil build. WALBD_CHECK does not depend on it.
set(CMAKE_CXX_FLAGS_SANITIZE
    "-O1 -g1 -DNDEBUG -D_GLIBCXX_ASSERTIONS -fsanitize=address,undefined -fno-sanitize-recover=all")
# ThreadSanitizer ignores fences, and g++ warns of each (see src/io/loop_queue.h).
set(CMAKE_CXX_FLAGS_THREADS "-O1 -g1 -DNDEBUG -fsanitize=thread -Wno-tsan")
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -fno-omit-frame-pointer)
# g++ 12 reports false positives for these inside the standard library and Abseil.
add_compile_options("$<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized;-Wno-restrict;-Wno-free-nonheap-object>")
# Paths in __FILE__ and in debug information are relative, so that checkouts share ccache's objects.
add_compile_options(-ffile-prefix-map=${PROJECT_SOURCE_DIR}/=)

# Parsing headers is half of the time for one source file (journal/test-suite-time.md). So file-local
# names must be unique within a component.
set(CMAKE_UNITY_BUILD ON CACHE BOOL "Compile source files in batches")
set(CMAKE_UNITY_BUILD_BATCH_SIZE 8)
# g++ takes a source file that a batch includes for a header, in which file-local types would be wrong.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)

include(CTest)
include(cmake/components.cmake)

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(absl REQUIRED)
find_package(Boost 1.74 REQUIRED)
find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(prometheus-cpp REQUIRED)
find_package(pugixml REQUIRED)
find_package(simdjson REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(spdlog REQUIRED)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)
pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
pkg_check_modules(nghttp2 REQUIRED IMPORTED_TARGET libnghttp2)
pkg_check_modules(netlink REQUIRED IMPORTED_TARGET libnl-genl-3.0)
pkg_check_modules(uring REQUIRED IMPORTED_TARGET liburing)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
find_library(ROARING_LIBRARY roaring REQUIRED)

# Dependencies point upward in this list.
walbd_add_component(base fmt::fmt spdlog::spdlog absl::btree absl::flat_hash_map
                    absl::flat_hash_set absl::inlined_vector absl::strings PkgConfig::isal
                    PkgConfig::xxhash ${ROARING_LIBRARY})

walbd_add_component(io walbd_base OpenSSL::SSL ${IPSEC_MB_LIBRARY} PkgConfig::uring Threads::Threads)

walbd_add_component(protocol walbd_io)

walbd_add_component(store walbd_protocol)

walbd_add_component(metadata walbd_protocol PkgConfig::nghttp2 nlohmann_json::nlohmann_json
                    simdjson::simdjson)

walbd_add_component(replica walbd_store)

walbd_add_component(writer walbd_protocol)

walbd_add_component(controller walbd_metadata walbd_writer)

walbd_add_component(admin walbd_controller)

walbd_add_component(node walbd_metadata walbd_replica)

walbd_add_component(gateway walbd_metadata walbd_writer)

walbd_add_component(metrics walbd_controller walbd_gateway walbd_node prometheus-cpp::pull)

walbd_add_component(config walbd_controller walbd_gateway walbd_node tomlplusplus::tomlplusplus)

walbd_add_component(launcher walbd_config)

walbd_add_component(hypervisor walbd_config PkgConfig::systemd pugixml::pugixml)

walbd_add_component(host_device walbd_config PkgConfig::netlink)

walbd_add_component(api walbd_admin walbd_hypervisor Boost::headers)
set(openapi_text_source ${PROJECT_BINARY_DIR}/openapi_text.cc)
file(READ src/api/openapi.json WALBD_OPENAPI_TEXT)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS src/api/openapi.json)
configure_file(src/api/openapi_text.cc.in ${openapi_text_source} @ONLY)
target_sources(walbd_api PRIVATE ${openapi_text_source})

walbd_add_component(load_generator walbd_gateway nlohmann_json::nlohmann_json)

walbd_add_component(cli walbd_api walbd_host_device walbd_launcher walbd_load_generator
                    walbd_metrics CLI11::CLI11 PkgConfig::systemd PkgConfig::zstd)

target_compile_definitions(walbd_cli PRIVATE WALBD_VERSION="${WALBD_VERSION}")
set_source_files_properties(src/metadata/record_codec.cc PROPERTIES
                            COMPILE_DEFINITIONS WALBD_VERSION="${WALBD_VERSION}")

# glibc's allocator unmaps large buffers and faults them in again (journal/socket-io.md). The
# sanitizers bring their own.
add_library(walbd_jemalloc INTERFACE)
if(CMAKE_BUILD_TYPE STREQUAL "Release")
  target_sources(walbd_jemalloc INTERFACE src/jemalloc_options.cc)
  target_link_libraries(walbd_jemalloc INTERFACE walbd_base PkgConfig::jemalloc)
endif()

add_executable(walbd src/cli/main.cc)
target_link_libraries(walbd PRIVATE walbd_cli walbd_jemalloc)

add_executable(walbd_unit_costs bench/unit_costs.cc)
target_link_libraries(walbd_unit_costs PRIVATE walbd_io nlohmann_json::nlohmann_json)

add_subdirectory(packaging)

add_executable(walbd_store_bench bench/store_bench.cc)
target_link_libraries(walbd_store_bench PRIVATE walbd_store CLI11::CLI11 nlohmann_json::nlohmann_json
                      walbd_jemalloc)

add_executable(walbd_progress_load bench/progress_load.cc)
target_link_libraries(walbd_progress_load PRIVATE walbd_config CLI11::CLI11 walbd_jemalloc)

add_library(walbd_block_table bench/full_node/block_table.cc)
target_link_libraries(walbd_block_table PUBLIC walbd_load_generator walbd_store)
add_executable(walbd_fill_store bench/full_node/fill_store.cc)
target_link_libraries(walbd_fill_store PRIVATE walbd_block_table CLI11::CLI11 walbd_jemalloc)
add_executable(walbd_full_node src/cli/main.cc bench/full_node/regenerating_device.cc)
target_link_libraries(walbd_full_node PRIVATE walbd_cli walbd_block_table walbd_jemalloc)

if(BUILD_TESTING)
  add_subdirectory(tests)
endif()
