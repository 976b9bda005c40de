# `cmake --install` and the Debian package, which `make package` builds.
include(GNUInstallDirs)
install(TARGETS alate)
install(DIRECTORY examples tools/jupyter DESTINATION ${CMAKE_INSTALL_DATADIR}/alate)
install(DIRECTORY docs DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES packaging/alate.service DESTINATION lib/systemd/system)

set(manual_page ${PROJECT_BINARY_DIR}/alate.1.gz)
add_custom_command(OUTPUT ${manual_page} DEPENDS packaging/alate.1 VERBATIM
  COMMAND gzip -9nc ${PROJECT_SOURCE_DIR}/packaging/alate.1 > ${manual_page})
target_sources(alate PRIVATE ${manual_page})
install(FILES ${manual_page} DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "Alate maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Distributed Scheme with lightweight processes")
set(CPACK_PACKAGE_DESCRIPTION
    "Runs closures from a live REPL on the nodes of a cluster that hold the data.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION interpreters)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "libc6 (>= 2.36)")
include(CPack)
