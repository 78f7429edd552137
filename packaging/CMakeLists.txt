# `cmake --install` and the Debian package, which build_package.sh makes.
include(GNUInstallDirs)
set(data_directory ${CMAKE_INSTALL_DATADIR}/ridgeline)
set(roles camera relay gateway archive)

# The demo and `up` start the node programs and the viewer from the directory of `ridgeline`.
list(TRANSFORM roles PREPEND ridgeline- OUTPUT_VARIABLE node_programs)
install(TARGETS ridgeline ridgeline-viewer ${node_programs})
install(DIRECTORY ${CMAKE_BINARY_DIR}/share/ridgeline/console DESTINATION ${data_directory})
install(FILES prometheus/alerts.yml DESTINATION ${data_directory}/prometheus)
install(DIRECTORY ../scenarios DESTINATION ${data_directory})
install(DIRECTORY ../detector DESTINATION ${data_directory} REGEX "/detector/(node_modules|tests|\\.npmrc)$" EXCLUDE)
install(DIRECTORY ../docs ../examples TYPE DOC)
install(FILES ../README.md debian/copyright TYPE DOC)
install(FILES systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME ridgeline.conf)
install(FILES systemd/sysctl.conf DESTINATION lib/sysctl.d RENAME 30-ridgeline.conf)
install(FILES debian/lintian-overrides DESTINATION ${CMAKE_INSTALL_DATADIR}/lintian/overrides RENAME ridgeline)

foreach(role ${roles})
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
  # The program's path depends on the prefix, which `cmake --install --prefix` may still change.
  install(CODE "
    set(role ${role})
    set(proc_subset ${proc_subset})
    set(capabilities \"${capabilities}\")
    configure_file(\"${CMAKE_CURRENT_SOURCE_DIR}/systemd/node.service.in\"
                   \"${CMAKE_CURRENT_BINARY_DIR}/ridgeline-${role}@.service\" @ONLY)")
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/ridgeline-${role}@.service DESTINATION lib/systemd/system)
endforeach()

# Compresses `source` at installation, as Debian requires of manual pages and change logs.
function(ridgeline_install_compressed source name destination)
  install(CODE "execute_process(COMMAND gzip --best --no-name --stdout \"${source}\"
                                OUTPUT_FILE \"${CMAKE_CURRENT_BINARY_DIR}/${name}\" COMMAND_ERROR_IS_FATAL ANY)")
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${name} DESTINATION ${destination})
endfunction()

foreach(program ridgeline ridgeline-viewer ${node_programs})
  ridgeline_install_compressed(${CMAKE_CURRENT_SOURCE_DIR}/ridgeline.1 ${program}.1.gz ${CMAKE_INSTALL_MANDIR}/man1)
endforeach()

set(CPACK_PACKAGE_CONTACT "Ridgeline maintainers <maintainers@ridgeline.example>")
string(TIMESTAMP build_date "%a, %d %b %Y %H:%M:%S +0000" UTC)
configure_file(debian/changelog.in changelog @ONLY)
ridgeline_install_compressed(${CMAKE_CURRENT_BINARY_DIR}/changelog changelog.gz ${CMAKE_INSTALL_DOCDIR})
ridgeline_install_compressed(${PROJECT_SOURCE_DIR}/CHANGELOG.md NEWS.gz ${CMAKE_INSTALL_DOCDIR})

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "live wildfire camera video over a lossy radio mesh")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "The camera, relay, gateway and archive nodes with their systemd units, the
dispatchers' web console, the site planning commands, and a test bed.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION video)
set(CPACK_DEBIAN_COMPRESSION_TYPE xz)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# The demo encodes its video with ffmpeg.
set(CPACK_DEBIAN_PACKAGE_DEPENDS "ffmpeg, rsync, systemd | systemd-sysusers")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS prometheus)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA postinst prerm postrm)
list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/debian/)
include(CPack)
