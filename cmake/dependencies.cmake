# Every library except glibc is linked statically, so the executable runs when copied alone.
find_package(Threads REQUIRED)
add_library(alate_dependencies INTERFACE)
target_include_directories(alate_dependencies INTERFACE ${PROJECT_SOURCE_DIR}/src)
target_compile_definitions(alate_dependencies INTERFACE
  ASMJIT_STATIC XXH_INLINE_ALL
  ALATE_VERSION="${PROJECT_VERSION}")
foreach(name ssl crypto asmjit ffi gmp nghttp2 utf8proc edit tinfo bsd md)
  find_library(ALATE_LIBRARY_${name} lib${name}.a REQUIRED)
  target_link_libraries(alate_dependencies INTERFACE ${ALATE_LIBRARY_${name}})
endforeach()
# A sanitizer has its own malloc.
if(NOT ALATE_SANITIZE)
  find_library(ALATE_LIBRARY_jemalloc libjemalloc_pic.a REQUIRED)
  target_link_libraries(alate_dependencies INTERFACE ${ALATE_LIBRARY_jemalloc})
  target_link_options(alate_dependencies INTERFACE -Wl,--undefined=mallctl)
  set_source_files_properties(src/base/system_allocator.cpp PROPERTIES
    SKIP_PRECOMPILE_HEADERS ON COMPILE_DEFINITIONS ALATE_USES_JEMALLOC)
endif()
target_link_libraries(alate_dependencies INTERFACE Threads::Threads ${CMAKE_DL_LIBS})
