# add_layer(NAME DEPENDENCY...) defines the library alate_NAME from src/NAME. Its build fails if a
# file includes a layer that is not among its transitive dependencies.
function(add_layer name)
  file(GLOB_RECURSE files CONFIGURE_DEPENDS src/${name}/*.cpp src/${name}/*.h)
  set(visible_layers ${name})
  foreach(dependency ${ARGN})
    list(APPEND visible_layers ${ALATE_VISIBLE_${dependency}})
  endforeach()
  set(ALATE_VISIBLE_${name} ${visible_layers} PARENT_SCOPE)
  set(ALATE_LAYERS ${ALATE_LAYERS} ${name} PARENT_SCOPE)

  list(JOIN visible_layers "|" pattern)
  set(stamp ${PROJECT_BINARY_DIR}/layers/${name}.cpp)
  add_custom_command(OUTPUT ${stamp} DEPENDS ${files} VERBATIM
    COMMENT "Checking the includes of src/${name}"
    COMMAND ${CMAKE_COMMAND} -DDIRECTORY=${PROJECT_SOURCE_DIR}/src/${name} "-DVISIBLE=(${pattern})"
            -DSTAMP=${stamp} -P ${PROJECT_SOURCE_DIR}/cmake/check_includes.cmake)

  add_library(alate_${name} STATIC ${files} ${stamp})
  list(TRANSFORM ARGN PREPEND alate_ OUTPUT_VARIABLE libraries)
  target_link_libraries(alate_${name} PUBLIC ${libraries} alate_dependencies)
  use_precompiled_header(alate_${name})
endfunction()

# A precompiled header shortens a clean build, but it defeats a compiler cache.
function(use_precompiled_header target)
  if(CMAKE_CXX_COMPILER_LAUNCHER)
    return()
  elseif(target STREQUAL alate_base)
    target_precompile_headers(alate_base PRIVATE
      <algorithm> <atomic> <chrono> <deque> <functional> <map> <memory> <mutex> <optional> <set>
      <span> <string> <vector> <boost/unordered/unordered_flat_map.hpp> <fmt/format.h>)
  else()
    target_precompile_headers(${target} REUSE_FROM alate_base)
  endif()
endfunction()

# Links an executable to a layer. Built-in procedures register themselves from static
# initializers, so their archive is linked whole.
function(link_layer target layer)
  target_link_libraries(${target} PRIVATE alate_${layer})
  set_property(TARGET ${target} PROPERTY LINK_LIBRARY_OVERRIDE_alate_builtins WHOLE_ARCHIVE)
endfunction()
