# Every library except glibc is linked statically, so the executable runs when copied alone.
find_package(Threads REQUIRED)
add_library(alate_dependencies INTERFACE)
target_include_directories(alate_dependencies INTERFACE ${PROJECT_SOURCE_DIR}/src)
target_compile_definitions(alate_dependencies INTERFACE
  ASMJIT_STATIC XXH_INLINE_ALL
  ALATE_VERSION="${PROJECT_VERSION}")
foreach(name ssl crypto asmjit gmp nghttp2 utf8proc edit tinfo bsd md)
  find_library(ALATE_LIBRARY_${name} lib${name}.a REQUIRED)
  target_link_libraries(alate_dependencies INTERFACE ${ALATE_LIBRARY_${name}})
endforeach()
target_link_libraries(alate_dependencies INTERFACE Threads::Threads ${CMAKE_DL_LIBS})
