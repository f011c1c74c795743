file(GLOB checker_sources CONFIGURE_DEPENDS checker/*.cc)
add_library(walbd_sim_checker STATIC ${checker_sources})
target_link_libraries(walbd_sim_checker PUBLIC walbd_sim_runtime)

# Tests of the runtime and the checker themselves.
walbd_add_test(sim_unit_test unit walbd_sim_checker)
