# `cmake --install` and the Debian packages. build_package.sh packs all components as `ridgeline`, and
# build_node_packages.sh the components `relay` and `camera` as a package each.
include(GNUInstallDirs)
set(data_directory ${CMAKE_INSTALL_DATADIR}/ridgeline)
set(CPACK_PACKAGE_CONTACT "Ridgeline maintainers <maintainers@ridgeline.example>")
string(TIMESTAMP build_date "%a, %d %b %Y %H:%M:%S +0000" UTC)

# Compresses `source` at installation, as Debian requires of manual pages and change logs. The remaining arguments are
# options of install().
function(ridgeline_install_compressed source name destination)
  set(output ${CMAKE_CURRENT_BINARY_DIR}/${name})
  install(CODE "execute_process(COMMAND gzip --best --no-name --stdout \"${source}\"
                                OUTPUT_FILE \"${output}\" COMMAND_ERROR_IS_FATAL ANY)" ${ARGN})
  install(FILES ${output} DESTINATION ${destination} ${ARGN})
endfunction()

# The remaining arguments are options of install().
function(ridgeline_install_program program)
  install(TARGETS ${program} ${ARGN})
  ridgeline_install_compressed(${CMAKE_CURRENT_SOURCE_DIR}/ridgeline.1 ${program}.1.gz ${CMAKE_INSTALL_MANDIR}/man1 ${ARGN})
endfunction()

# Installs the files of which each package has its own copy, so that a relay and a camera node can share a host. Sets
# control_scripts to the package's maintainer scripts, which act on the units of the roles in `role_pattern`. The
# remaining arguments are options of install().
function(ridgeline_install_package_files package role_pattern)
  set(doc_directory ${CMAKE_INSTALL_DATAROOTDIR}/doc/${package})
  install(FILES systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME ${package}.conf ${ARGN})
  install(FILES systemd/sysctl.conf DESTINATION lib/sysctl.d RENAME 30-${package}.conf ${ARGN})
  install(FILES debian/copyright DESTINATION ${doc_directory} ${ARGN})
  if(NOT package STREQUAL "ridgeline-camera")
    install(FILES debian/lintian-overrides DESTINATION ${CMAKE_INSTALL_DATADIR}/lintian/overrides RENAME ${package} ${ARGN})
  endif()
  set(output_directory ${CMAKE_CURRENT_BINARY_DIR}/${package})
  configure_file(debian/changelog.in ${output_directory}/changelog @ONLY)
  ridgeline_install_compressed(${output_directory}/changelog changelog.gz ${doc_directory} ${ARGN})
  ridgeline_install_compressed(${PROJECT_SOURCE_DIR}/CHANGELOG.md NEWS.gz ${doc_directory} ${ARGN})
  foreach(script postinst prerm postrm)
    configure_file(debian/${script} ${output_directory}/${script} @ONLY)
    list(APPEND scripts ${output_directory}/${script})
  endforeach()
  set(control_scripts ${scripts} PARENT_SCOPE)
endfunction()

foreach(role camera relay gateway archive)
  ridgeline_install_program(ridgeline-${role} COMPONENT ${role})
  # A gateway may listen on port 443.
  set(capabilities "")
  if(role STREQUAL "gateway")
    set(capabilities CAP_NET_BIND_SERVICE)
  endif()
  # A camera node reads /proc/sys/kernel/random/boot_id.
  set(proc_subset pid)
  if(role STREQUAL "camera")
    set(proc_subset all)
  endif()
  # Debian 12's ISA-L for arm64 has text relocations, so the loader must write to its code.
  set(denies_write_execute yes)
  if(CMAKE_SYSTEM_PROCESSOR STREQUAL "aarch64" AND role MATCHES "camera|gateway")
    set(denies_write_execute no)
  endif()
  # The program's path depends on the prefix, which `cmake --install --prefix` may still change.
  install(CODE "
    set(role ${role})
    set(proc_subset ${proc_subset})
    set(denies_write_execute ${denies_write_execute})
    set(capabilities \"${capabilities}\")
    configure_file(\"${CMAKE_CURRENT_SOURCE_DIR}/systemd/node.service.in\"
                   \"${CMAKE_CURRENT_BINARY_DIR}/ridgeline-${role}@.service\" @ONLY)" COMPONENT ${role})
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/ridgeline-${role}@.service DESTINATION lib/systemd/system COMPONENT ${role})
endforeach()

foreach(role camera relay)
  ridgeline_install_package_files(ridgeline-${role} ${role} COMPONENT ${role} EXCLUDE_FROM_ALL)
  configure_file(node_package.cmake.in ridgeline-${role}.cmake @ONLY)
endforeach()

# The demo and `up` start the node programs and the viewer from the directory of `ridgeline`.
ridgeline_install_program(ridgeline)
ridgeline_install_program(ridgeline-viewer)
ridgeline_install_package_files(ridgeline *)
install(DIRECTORY ${CMAKE_BINARY_DIR}/share/ridgeline/console DESTINATION ${data_directory})
install(FILES prometheus/alerts.yml DESTINATION ${data_directory}/prometheus)
install(DIRECTORY ../scenarios DESTINATION ${data_directory})
install(DIRECTORY ../detector DESTINATION ${data_directory} REGEX "/detector/(node_modules|tests|\\.npmrc)$" EXCLUDE)
install(DIRECTORY ../docs ../examples TYPE DOC)
install(FILES ../README.md TYPE DOC)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "live wildfire camera video over a lossy radio mesh")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "The camera, relay, gateway and archive nodes with their systemd units, the
dispatchers' web console, the site planning commands, and a test bed.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION video)
set(CPACK_DEBIAN_COMPRESSION_TYPE xz)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
if(CMAKE_SYSROOT)
  set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS_PRIVATE_DIRS ${CMAKE_SYSROOT}/lib ${CMAKE_SYSROOT}/usr/lib)
  list(TRANSFORM CPACK_DEBIAN_PACKAGE_SHLIBDEPS_PRIVATE_DIRS APPEND /${CMAKE_LIBRARY_ARCHITECTURE})
endif()
# The demo encodes its video with ffmpeg.
set(CPACK_DEBIAN_PACKAGE_DEPENDS "ffmpeg, rsync, systemd | systemd-sysusers")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS prometheus)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${control_scripts})
include(CPack)
