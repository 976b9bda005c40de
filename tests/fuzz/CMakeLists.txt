# scripts/fuzz.sh configures a Clang build with -fsanitize=fuzzer-no-link. Any other build only
# compiles the targets, so that they keep up with the code that they test.
function(add_fuzzer name layer)
  if(ALATE_SANITIZE MATCHES fuzzer)
    add_executable(${name}_fuzzer ${name}_fuzzer.cpp ${ARGN})
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${name}_fuzzer OBJECT ${name}_fuzzer.cpp)
  endif()
  link_layer(${name}_fuzzer ${layer})
  target_include_directories(${name}_fuzzer PRIVATE ..)
endfunction()

add_fuzzer(reader compiler)
add_fuzzer(csv codec)
add_fuzzer(python codec)
add_fuzzer(table helper)
add_fuzzer(value codec)
add_fuzzer(verifier vm)
add_fuzzer(frame cluster ../unit/cluster/simulated_network.cpp
           ../unit/cluster/simulated_catalog.cpp ../unit/cluster/simulated_disk.cpp
           ../unit/cluster/tasks/model_map_job.cpp
           ../unit/cluster/tasks/task_cluster.cpp ../unit/cluster/tasks/task_node.cpp)
target_link_libraries(frame_fuzzer PRIVATE GTest::gtest)

add_executable(write_value_seeds write_value_seeds.cpp)
link_layer(write_value_seeds codec)
target_include_directories(write_value_seeds PRIVATE ..)
