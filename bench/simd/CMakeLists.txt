add_executable(simd_benchmark simd_benchmark.cpp)
link_layer(simd_benchmark simd)
