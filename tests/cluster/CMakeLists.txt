# Tools of the black-box suite. They share no storage or NBD code with walbd.
pkg_check_modules(test_fuse REQUIRED IMPORTED_TARGET fuse3)
pkg_check_modules(test_nbd REQUIRED IMPORTED_TARGET libnbd)

add_library(
  history STATIC
  history/checker.cc history/history.cc history/load_client.cc history/nbd_transport.cc
  history/sector_pattern.cc history/vhost_user_transport.cc history/vm_process.cc
  history/workload.cc)
target_include_directories(history PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(history PUBLIC walbd_gateway PkgConfig::test_nbd)

add_executable(nbd_history history/main.cc)
target_link_libraries(nbd_history PRIVATE history CLI11::CLI11 nlohmann_json::nlohmann_json)

walbd_add_test(history_test history/tests history)

add_executable(power_cut_fs power_cut_fs/main.cc power_cut_fs/volatile_file.cc)
target_include_directories(power_cut_fs PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(power_cut_fs PRIVATE walbd_base PkgConfig::test_fuse)
