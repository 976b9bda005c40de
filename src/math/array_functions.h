#pragma once

#include <cstddef>
#include <cstdint>

#include "math/instruction_set.h"

namespace alate::math {

/// The functions of functions.h and the generator of random_generator.h, applied to `count`
/// elements. Each result has the bits of the scalar function's, for every argument. Arrays need no
/// alignment, and `result` may be one of the inputs, but must not overlap one otherwise.
struct ArrayFunctions {
  using Unary = void (*)(const double* x, double* result, size_t count);
  using Binary = void (*)(const double* left, const double* right, double* result, size_t count);

  Unary exp;
  Unary log;
  Unary sin;
  Unary cos;
  Unary tan;
  Unary asin;
  Unary acos;
  Unary atan;
  Unary normal_cdf;
  Unary normal_quantile;
  Binary pow;
  Binary atan2;

  /// Sets `words[j][i]` to word 4 * `counters[i]` + j of the generator (`seeds[i]`, `streams[i]`).
  void (*generate_blocks)(const uint64_t* seeds, const uint64_t* streams, const uint64_t* counters,
                          uint64_t* const words[4], size_t count);
  /// The next `count` uniform draws of a generator from which `position` words have been drawn.
  void (*generate_uniforms)(uint64_t seed, uint64_t stream, uint64_t position, double* result,
                            size_t count);
};

/// The CPU must support `instruction_set`.
const ArrayFunctions& get_array_functions(InstructionSet instruction_set);

}  // namespace alate::math
