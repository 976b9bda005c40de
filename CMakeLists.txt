cmake_minimum_required(VERSION 3.25)
project(alate VERSION 0.4.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

option(ALATE_BUILD_TESTS "Define the test and benchmark targets" ON)
set(ALATE_SANITIZE "" CACHE STRING "Value of -fsanitize, such as address,undefined or thread")

# Contraction into FMA would make results depend on the CPU.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -ffp-contract=off
                    -fno-math-errno -fno-strict-aliasing)
if(ALATE_SANITIZE)
  add_compile_options(-O1 -fsanitize=${ALATE_SANITIZE} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  # Boost.Asio uses fences, which ThreadSanitizer does not model.
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)
  add_link_options(-fsanitize=${ALATE_SANITIZE})
else()
  add_link_options(-static-libstdc++ -static-libgcc)
endif()

include(cmake/dependencies.cmake)
include(cmake/layers.cmake)
include(cmake/embedded_library.cmake)

add_layer(base)
add_layer(math base)
add_layer(value math)
add_layer(bytecode value)
add_layer(heap bytecode)
add_layer(data heap)
add_layer(objects data)
add_layer(codec objects)
add_layer(compiler codec)
add_layer(vm compiler)
add_layer(simd value)
add_layer(loops vm simd)
add_layer(jit loops)
add_layer(process jit)
add_layer(cluster base)
add_layer(net base)
add_layer(etcd cluster net)
add_layer(helper net)
add_layer(node process etcd)
add_layer(builtins node helper)
add_layer(cli builtins)
embed_scheme_library(alate_compiler)

if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(src/math/targets/avx2.cpp PROPERTIES
    SKIP_PRECOMPILE_HEADERS ON COMPILE_OPTIONS "-mavx2;-mfma")
  set_source_files_properties(src/math/targets/avx512.cpp PROPERTIES
    SKIP_PRECOMPILE_HEADERS ON COMPILE_OPTIONS "-mavx512f;-mavx512dq;-mavx512bw;-mavx512vl;-mfma")
endif()

add_executable(alate src/main.cpp)
link_layer(alate cli)
include(cmake/packaging.cmake)
include(cmake/etcd.cmake)
include(cmake/duckdb.cmake)

if(ALATE_BUILD_TESTS)
  enable_testing()
  include(cmake/tests.cmake)
endif()
