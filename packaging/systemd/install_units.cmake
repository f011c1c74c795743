# Runs during installation. Writes one unit per role from service.in and ROLE.conf.
cmake_path(ABSOLUTE_PATH CMAKE_INSTALL_PREFIX OUTPUT_VARIABLE prefix)
cmake_path(ABSOLUTE_PATH bin_directory BASE_DIRECTORY "${prefix}")
set(system_service "@system-service")
foreach(role node gateway controller)
  file(READ "${source_directory}/${role}.conf" role_settings)
  set(unit "${prefix}/lib/systemd/system/walbd-${role}.service")
  message(STATUS "Installing: $ENV{DESTDIR}${unit}")
  configure_file("${source_directory}/service.in" "$ENV{DESTDIR}${unit}" @ONLY
                 NO_SOURCE_PERMISSIONS)
  list(APPEND CMAKE_INSTALL_MANIFEST_FILES "${unit}")
endforeach()
