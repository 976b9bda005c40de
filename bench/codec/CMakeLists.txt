find_package(benchmark REQUIRED)
add_executable(codec_benchmark codec_benchmark.cpp)
link_layer(codec_benchmark codec)
target_link_libraries(codec_benchmark PRIVATE benchmark::benchmark_main)
