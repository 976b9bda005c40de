#pragma once

#include <cstddef>
#include <cstdint>

#include "math/instruction_set.h"

namespace alate::math {

/// A compensated sum, `high + low`, whose order of addition depends on the instruction set.
struct SumEstimate {
  double high;
  double low;
  double magnitude;  ///< Bounds the absolute value of the sum of any prefix.
};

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
  /// Stores `count` words of a generator, from `position`, which is a multiple of 4. `words` needs
  /// room for `count` rounded up to a multiple of 32.
  void (*generate_words)(uint64_t seed, uint64_t stream, uint64_t position, uint64_t* words,
                         size_t count);

  SumEstimate (*sum_elements)(const double* x, size_t count);
  SumEstimate (*sum_squared_deviations)(const double* x, size_t count, double center);
};

/// The CPU must support `instruction_set`.
const ArrayFunctions& get_array_functions(InstructionSet instruction_set);

}  // namespace alate::math
