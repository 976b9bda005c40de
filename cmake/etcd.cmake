# Unpacks Debian's etcd beside `alate`. Installing the package would start a system service.
# Elsewhere, set ALATE_ETCD_DIRECTORY to a directory with `etcd` and `etcdctl` of version 3.4.
set(etcd_root ${PROJECT_BINARY_DIR}/etcd-packages)
set(ALATE_ETCD_DIRECTORY ${etcd_root}/usr/bin CACHE PATH "Directory with etcd and etcdctl")

file(MAKE_DIRECTORY ${etcd_root})
add_custom_command(OUTPUT ${etcd_root}/usr/bin/etcd ${etcd_root}/usr/bin/etcdctl VERBATIM
  COMMENT "Downloading etcd" WORKING_DIRECTORY ${etcd_root}
  COMMAND ${PROJECT_SOURCE_DIR}/scripts/unpack_packages.sh etcd-server etcd-client)

foreach(program etcd etcdctl)
  set(path ${PROJECT_BINARY_DIR}/alate-${program})
  add_custom_command(OUTPUT ${path} DEPENDS ${ALATE_ETCD_DIRECTORY}/${program} VERBATIM
    COMMAND ${CMAKE_COMMAND} -E copy ${ALATE_ETCD_DIRECTORY}/${program} ${path})
  list(APPEND etcd_programs ${path})
endforeach()
add_custom_target(etcd_programs DEPENDS ${etcd_programs})
add_dependencies(alate_etcd etcd_programs)

install(PROGRAMS ${etcd_programs} TYPE BIN)
install(FILES ${etcd_root}/usr/share/doc/etcd-server/copyright OPTIONAL
  DESTINATION ${CMAKE_INSTALL_DOCDIR}/licenses RENAME etcd)
