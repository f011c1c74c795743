file(GLOB checker_sources CONFIGURE_DEPENDS checker/*.cc)
add_library(walbd_sim_checker STATIC ${checker_sources})
target_link_libraries(walbd_sim_checker PUBLIC walbd_sim_runtime)

# Tests of the runtime and the checker themselves.
walbd_add_test(sim_unit_test unit walbd_sim_checker)

file(GLOB cluster_sources CONFIGURE_DEPENDS cluster/*.cc random_run/*.cc)
add_library(walbd_sim_cluster STATIC ${cluster_sources})
target_link_libraries(walbd_sim_cluster PUBLIC walbd_sim_checker walbd_admin walbd_gateway walbd_node)

add_executable(walbd_sim main.cc)
target_link_libraries(walbd_sim PRIVATE walbd_sim_cluster CLI11::CLI11)

walbd_add_test(sim_scenario_test scenarios walbd_sim_cluster walbd_api)
add_test(NAME sim_replay COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_replay.sh $<TARGET_FILE:walbd_sim> 1 8)
set_tests_properties(sim_replay PROPERTIES LABELS sim_replay_test)
