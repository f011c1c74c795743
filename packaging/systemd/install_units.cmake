# Runs during installation. Writes the files that name the executable: one unit per role from
# service.in and ROLE.conf, the relay's unit and libvirt's hook.
cmake_path(ABSOLUTE_PATH CMAKE_INSTALL_PREFIX OUTPUT_VARIABLE prefix)
cmake_path(ABSOLUTE_PATH bin_directory BASE_DIRECTORY "${prefix}")
set(system_service "@system-service")

# The remaining arguments are permissions in addition to mode 0644.
macro(install_template template destination)
  message(STATUS "Installing: $ENV{DESTDIR}${prefix}/${destination}")
  configure_file("${source_directory}/${template}" "$ENV{DESTDIR}${prefix}/${destination}" @ONLY
                 FILE_PERMISSIONS OWNER_READ OWNER_WRITE GROUP_READ WORLD_READ ${ARGN})
  list(APPEND CMAKE_INSTALL_MANIFEST_FILES "${prefix}/${destination}")
endmacro()

foreach(role node gateway controller)
  file(READ "${source_directory}/${role}.conf" role_settings)
  install_template(service.in lib/systemd/system/walbd-${role}.service)
endforeach()
install_template(vmstate-relay.service.in lib/systemd/system/walbd-vmstate-relay.service)
# libvirt reads only /etc, so the package or the administrator copies it there.
install_template(../libvirt/hook.in share/walbd/libvirt/walbd
                 OWNER_EXECUTE GROUP_EXECUTE WORLD_EXECUTE)
