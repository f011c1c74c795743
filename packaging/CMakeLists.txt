# The rules of `cmake --install`. The Debian package uses them too.
include(GNUInstallDirs)

install(TARGETS walbd)

# Installs what `walbd ARGUMENTS...` prints.
function(walbd_install_output destination name)
  set(output ${CMAKE_CURRENT_BINARY_DIR}/${name})
  add_custom_command(OUTPUT ${output} COMMAND walbd ${ARGN} > ${output} DEPENDS walbd VERBATIM)
  add_custom_target(generate_${name} ALL DEPENDS ${output})
  install(FILES ${output} DESTINATION ${destination})
endfunction()

walbd_install_output(${CMAKE_INSTALL_MANDIR}/man1 walbd.1 man-page)
walbd_install_output(${CMAKE_INSTALL_DATADIR}/bash-completion/completions walbd completion bash)
walbd_install_output(${CMAKE_INSTALL_DATADIR}/zsh/site-functions _walbd completion zsh)

# A unit names the executable by its absolute path, which `cmake --install --prefix` can change.
install(CODE "set(bin_directory [[${CMAKE_INSTALL_BINDIR}]])
              set(source_directory [[${CMAKE_CURRENT_SOURCE_DIR}/systemd]])")
install(SCRIPT systemd/install_units.cmake)
install(FILES systemd/vmstate-relay.socket DESTINATION lib/systemd/system
        RENAME walbd-vmstate-relay.socket)
install(FILES systemd/etcd.service DESTINATION lib/systemd/system RENAME walbd-etcd.service)
install(PROGRAMS walbd-setup-machine TYPE SBIN)
install(FILES walbd-setup-machine.8 DESTINATION ${CMAKE_INSTALL_MANDIR}/man8)
install(FILES systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME walbd.conf)
install(FILES systemd/machine-scope.conf DESTINATION lib/systemd/system/machine-.scope.d
        RENAME walbd.conf)
# AppArmor reads only /etc, so the package or the administrator copies it there.
install(FILES apparmor/walbd DESTINATION ${CMAKE_INSTALL_DATADIR}/walbd/apparmor)

install(FILES monitoring/alerts.yml monitoring/dashboard.json
        DESTINATION ${CMAKE_INSTALL_DATADIR}/walbd)
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md
              ${PROJECT_SOURCE_DIR}/CONTRIBUTING.md
        DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs ${PROJECT_SOURCE_DIR}/journal
        DESTINATION ${CMAKE_INSTALL_DOCDIR})
