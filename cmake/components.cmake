# Builds every source file under src/<name>, except main.cc, into the library walbd_<name>.
# The remaining arguments are its public dependencies.
function(walbd_add_component name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${name}/*.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  if(NOT sources)
    add_library(walbd_${name} INTERFACE)
    target_link_libraries(walbd_${name} INTERFACE ${ARGN})
    return()
  endif()
  add_library(walbd_${name} STATIC ${sources})
  target_include_directories(walbd_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(walbd_${name} PUBLIC ${ARGN})
endfunction()
