# `cmake --install` and the Debian package, which `make package` builds.
include(GNUInstallDirs)
install(TARGETS alate)
install(DIRECTORY examples tools/jupyter DESTINATION ${CMAKE_INSTALL_DATADIR}/alate)
install(DIRECTORY docs DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES packaging/alate.service DESTINATION lib/systemd/system)

# The licence notices of the code in the executables, and the licence texts that they refer to. The
# paths are Debian's, so `cmake --install` on another system omits them.
set(licence_directory ${CMAKE_INSTALL_DOCDIR}/licenses)
foreach(package libasmjit-dev libboost1.81-dev libbsd-dev libcli11-dev libedit-dev libfmt-dev
    libgmp-dev libmd-dev libncurses-dev libnghttp2-dev librandom123-dev libssl-dev libstdc++6
    libeigen3-dev libffi-dev libjemalloc-dev libutf8proc-dev libxxhash-dev nlohmann-json3-dev)
  install(FILES /usr/share/doc/${package}/copyright OPTIONAL
    DESTINATION ${licence_directory} RENAME ${package})
endforeach()
install(FILES packaging/etcd-dependencies DESTINATION ${licence_directory})
foreach(licence Apache-2.0 GPL-2 GPL-3 LGPL-3)
  install(FILES /usr/share/common-licenses/${licence} OPTIONAL DESTINATION ${licence_directory})
endforeach()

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
set(CPACK_DEBIAN_PACKAGE_DEPENDS "libc6 (>= 2.36), libstdc++6, libgcc-s1")
include(CPack)
