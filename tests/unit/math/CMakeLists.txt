target_link_libraries(math_test PRIVATE mpfr)

# Westmere has neither FMA nor AVX. Sanitizer runtimes do not run under QEMU.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64 AND NOT ALATE_SANITIZE)
  add_test(NAME math_without_fma
           COMMAND qemu-x86_64 -cpu Westmere $<TARGET_FILE:math_test>
                   --gtest_filter=Reproducibility.*:*MatrixFunctions*:*WritesExactly*)
endif()
