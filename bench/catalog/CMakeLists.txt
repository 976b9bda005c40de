add_executable(catalog_benchmark catalog_benchmark.cpp
               ${PROJECT_SOURCE_DIR}/tests/unit/etcd/test_machine.cpp)
target_include_directories(catalog_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
link_layer(catalog_benchmark etcd)
# It runs the etcd that is beside it.
set_target_properties(catalog_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
