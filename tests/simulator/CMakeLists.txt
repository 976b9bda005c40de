# The simulator and cluster_test share this library, which needs the switches of
# cluster/safeguards.h. A release executable must have none, so src/cluster is compiled again here.
# A sanitizer build compiles it once, with the switches.
set(tests ${PROJECT_SOURCE_DIR}/tests)
file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${tests}/unit/cluster/*.cpp)
list(FILTER sources EXCLUDE REGEX "_test\\.cpp$")
add_library(alate_simulation STATIC ${sources})
if(ALATE_SANITIZE)
  target_compile_definitions(alate_cluster PUBLIC ALATE_REMOVABLE_SAFEGUARDS)
  target_link_libraries(alate_simulation PUBLIC alate_cluster)
else()
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/cluster/*.cpp)
  target_sources(alate_simulation PRIVATE ${sources})
  target_compile_definitions(alate_simulation PUBLIC ALATE_REMOVABLE_SAFEGUARDS)
endif()
use_precompiled_header(alate_simulation)
target_include_directories(alate_simulation PUBLIC ${tests})
target_link_libraries(alate_simulation PUBLIC alate_base GTest::gtest)

add_executable(simulator main.cpp)
target_link_libraries(simulator PRIVATE alate_simulation)
set_target_properties(simulator PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
