#pragma once

#include <cstddef>
#include <cstdint>

namespace alate::loops {

/// The length of a row is a multiple of this.
inline constexpr size_t kRowGranule = 8;

/// The loops over the lanes of a row, for the instruction set of the loop compiler.
struct RowKernels {
  /// Adds `adjoints` times `partials` to `sums`, as multiply_derivatives multiplies. If
  /// `partial_stride` is 0, all lanes have the first partial. `clears` then zeroes `adjoints`.
  void (*add_products)(double* sums, double* adjoints, const uint64_t* partials,
                       size_t partial_stride, bool clears, size_t length);
  /// Returns a bit for each of up to 64 words that is not zero as a double.
  uint64_t (*find_nonzero_words)(const uint64_t* words, size_t length);
};

const RowKernels& get_row_kernels();

}  // namespace alate::loops
