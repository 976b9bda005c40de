# One GoogleTest executable per directory of tests/unit, and every test or benchmark directory that
# has its own CMakeLists.txt.
find_package(GTest REQUIRED)
foreach(layer ${ALATE_LAYERS})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS tests/unit/${layer}/*.cpp)
  if(sources)
    add_executable(${layer}_test ${sources})
    link_layer(${layer}_test ${layer})
    target_include_directories(${layer}_test PRIVATE tests)
    target_link_libraries(${layer}_test PRIVATE GTest::gmock GTest::gtest_main)
    add_test(NAME ${layer} COMMAND ${layer}_test WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  endif()
endforeach()

file(GLOB_RECURSE build_files CONFIGURE_DEPENDS tests/CMakeLists.txt bench/CMakeLists.txt)
foreach(build_file ${build_files})
  cmake_path(GET build_file PARENT_PATH directory)
  add_subdirectory(${directory})
endforeach()
