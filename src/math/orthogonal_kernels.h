#pragma once

#include "math/lanes.h"
#include "math/orthogonal_functions.h"

namespace alate::math {

/// Implements OrthogonalFunctions on `Vector`. `kSet` gives each instantiation its own symbols.
template <InstructionSet kSet>
class OrthogonalKernels {
  static constexpr size_t kBlockSize = OrthogonalFunctions::kBlockSize;
  static constexpr size_t kStripWidth = OrthogonalFunctions::kStripWidth;
  static constexpr size_t kVectorsPerBlock = kBlockSize / kLaneCount;
  static constexpr size_t kVectorsPerRow = kStripWidth / kLaneCount;
  /// The rows that share each load of a vector operand.
  static constexpr size_t kGroupSize = 4;

  ALATE_KERNEL static Vector load(const double* source) { return load_lanes<Vector>(source); }
  ALATE_KERNEL static Vector broadcast(double x) { return broadcast_lanes<Vector>(x); }

  ALATE_KERNEL static double add_partial_sums(const Vector (&vectors)[kVectorsPerBlock]) {
    double sums[kBlockSize];
    __builtin_memcpy(sums, vectors, sizeof(sums));
    return ((sums[0] + sums[4]) + (sums[2] + sums[6])) +
           ((sums[1] + sums[5]) + (sums[3] + sums[7]));
  }

  static void update_and_multiply(const SymmetricPass& pass, size_t block_start) {
    const auto [matrix, stride, v, w, u, product] = pass;
    for (size_t first = block_start; first < block_start + kBlockSize; first += kGroupSize) {
      Vector sums[kGroupSize][kVectorsPerBlock] = {};
      Vector row_v[kGroupSize], row_w[kGroupSize], row_u[kGroupSize];
#pragma GCC unroll 4
      for (size_t row = 0; row < kGroupSize; ++row) {
        row_v[row] = broadcast(-v[first + row]);
        row_w[row] = broadcast(-w[first + row]);
        row_u[row] = broadcast(u[first + row]);
      }
      for (size_t block = 0; block <= block_start; block += kBlockSize) {
#pragma GCC unroll 2
        for (size_t part = 0; part < kVectorsPerBlock; ++part) {
          const size_t column = block + part * kLaneCount;
          const Vector column_v = load(v + column), column_w = load(w + column);
          const Vector column_u = load(u + column);
          Vector mirror_sum = load(product + column);
#pragma GCC unroll 4
          for (size_t row = 0; row < kGroupSize; ++row) {
            double* const address = matrix + (first + row) * stride + column;
            const Vector elements = multiply_add(row_w[row], column_v,
                                                 multiply_add(row_v[row], column_w, load(address)));
            store_lanes(address, elements);
            sums[row][part] = multiply_add(elements, column_u, sums[row][part]);
            mirror_sum = multiply_add(elements, row_u[row], mirror_sum);
          }
          if (block < block_start) store_lanes(product + column, mirror_sum);
        }
      }
#pragma GCC unroll 4
      for (size_t row = 0; row < kGroupSize; ++row)
        product[first + row] += add_partial_sums(sums[row]);
    }
  }

  /// Each pass finishes one reflection, and computes the dot products of the next.
  static void reflect_strip(double* strip, const double* matrix, size_t stride,
                            const double* scales, size_t start, size_t end) {
    // AVX2 has too few registers for the sums and the factors of a whole row.
    constexpr size_t kCount = 4;
    for (double* part = strip; part < strip + kStripWidth; part += kCount * kLaneCount) {
      Vector sums[kCount] = {};
      for (size_t row = 0; row < end - 1; ++row) {
        const Vector element = broadcast(matrix[(end - 1) * stride + row]);
#pragma GCC unroll 4
        for (size_t index = 0; index < kCount; ++index)
          sums[index] = multiply_add(element, load(part + row * kStripWidth + index * kLaneCount),
                                     sums[index]);
      }
      for (size_t length = end; length-- > start;) {
        const double* const u = matrix + length * stride;
        Vector factors[kCount];
#pragma GCC unroll 4
        for (size_t index = 0; index < kCount; ++index) {
          factors[index] = -scales[length] * sums[index];
          sums[index] = Vector{};
        }
        for (size_t row = 0; row < length; ++row) {
          const Vector element = broadcast(u[row]);
          const Vector next_element = broadcast(row + 1 < length ? (u - stride)[row] : 0);
#pragma GCC unroll 4
          for (size_t index = 0; index < kCount; ++index) {
            double* const address = part + row * kStripWidth + index * kLaneCount;
            const Vector reflected = multiply_add(element, factors[index], load(address));
            store_lanes(address, reflected);
            sums[index] = multiply_add(next_element, reflected, sums[index]);
          }
        }
      }
    }
  }

  static void rotate_strip(double* strip, const double* rotations, size_t start, size_t end) {
    Vector lower_row[kVectorsPerRow];
#pragma GCC unroll 8
    for (size_t index = 0; index < kVectorsPerRow; ++index)
      lower_row[index] = load(strip + end * kStripWidth + index * kLaneCount);
    for (size_t row = end; row-- > start;) {
      const Vector cosine = broadcast(rotations[2 * row]), sine = broadcast(rotations[2 * row + 1]);
#pragma GCC unroll 8
      for (size_t index = 0; index < kVectorsPerRow; ++index) {
        double* const address = strip + row * kStripWidth + index * kLaneCount;
        const Vector upper = load(address);
        store_lanes(address + kStripWidth, multiply_add(cosine, lower_row[index], sine * upper));
        lower_row[index] = multiply_add(-sine, lower_row[index], cosine * upper);
      }
    }
#pragma GCC unroll 8
    for (size_t index = 0; index < kVectorsPerRow; ++index)
      store_lanes(strip + start * kStripWidth + index * kLaneCount, lower_row[index]);
  }

  static void reflect_vector(double& head, double* tail, const double* u, size_t length,
                             double scale) {
    Vector sums[kVectorsPerBlock] = {};
    for (size_t block = 0; block < length; block += kBlockSize) {
#pragma GCC unroll 2
      for (size_t part = 0; part < kVectorsPerBlock; ++part) {
        const size_t index = block + part * kLaneCount;
        sums[part] = multiply_add(load(u + index), load(tail + index), sums[part]);
      }
    }
    const double factor = -scale * (head + add_partial_sums(sums));
    head += factor;
#pragma GCC unroll 2
    for (size_t index = 0; index < length; index += kLaneCount)
      store_lanes(tail + index,
                  multiply_add(broadcast(factor), load(u + index), load(tail + index)));
  }

 public:
  static constexpr OrthogonalFunctions kFunctions = {.update_and_multiply = update_and_multiply,
                                                     .reflect_strip = reflect_strip,
                                                     .rotate_strip = rotate_strip,
                                                     .reflect_vector = reflect_vector};
};

}  // namespace alate::math
