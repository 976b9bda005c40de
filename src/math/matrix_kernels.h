#pragma once

#include "math/lanes.h"
#include "math/matrix_functions.h"

namespace alate::math {

/// Implements MatrixFunctions on `Vector`. `kSet` gives each instantiation its own symbols.
///
/// The right operand is packed into panels of adjacent columns, which stay in the L2 cache. A tile
/// of the result stays in registers while it accumulates its rows of the left operand times a
/// panel.
template <InstructionSet kSet>
class MatrixKernels {
  static constexpr size_t kTileHeight = 6;
  /// Leaves a quarter of the vector registers for operands.
  static constexpr size_t kWideTileWidth = (kLaneCount == 8 ? 4 : 2) * kLaneCount;
  static_assert(kWideTileWidth <= ProductBlock::kMaxPanelWidth);

  ALATE_KERNEL static size_t select_minimum(size_t a, size_t b) { return a < b ? a : b; }

  /// Copies `kWidth` columns of the right operand, from `column`, and pads them with zeros.
  template <size_t kWidth>
  static void pack_panel(const ProductBlock& block, size_t column, double* panel) {
    const size_t width = select_minimum(kWidth, block.column_count - column);
    const double sign = block.sign;
    for (size_t term = 0; term < block.term_count; ++term, panel += kWidth) {
      if (width < kWidth) {
        for (size_t index = 0; index < kWidth; index += kLaneCount)
          store_lanes(panel + index, sign * Vector{});
      }
      if (block.is_right_transposed) {
        const double* const* columns = block.right + column;
#pragma GCC unroll 4
        for (size_t index = 0; index < width; ++index) panel[index] = sign * columns[index][term];
        continue;
      }
      const double* row = block.right[term] + column;
      for (size_t index = 0; index < width; index += kLaneCount) {
        store_lanes(panel + index, sign * load_lanes<Vector>(row + index, width - index));
      }
    }
  }

  template <size_t kWidth>
  [[gnu::noinline]] static void accumulate_tile(double* const* result, const double* const* left,
                                                const double* panel, size_t term_count) {
    constexpr size_t kVectorCount = kWidth / kLaneCount;
    Vector sums[kTileHeight * kVectorCount];
#pragma GCC unroll 24
    for (size_t index = 0; index < kTileHeight * kVectorCount; ++index) {
      sums[index] =
          load_lanes<Vector>(result[index / kVectorCount] + index % kVectorCount * kLaneCount);
    }
    for (size_t term = 0; term < term_count; ++term, panel += kWidth) {
#pragma GCC unroll 24
      for (size_t index = 0; index < kTileHeight * kVectorCount; ++index) {
        sums[index] = multiply_add(broadcast_lanes<Vector>(left[index / kVectorCount][term]),
                                   load_lanes<Vector>(panel + index % kVectorCount * kLaneCount),
                                   sums[index]);
      }
    }
#pragma GCC unroll 24
    for (size_t index = 0; index < kTileHeight * kVectorCount; ++index) {
      store_lanes(result[index / kVectorCount] + index % kVectorCount * kLaneCount, sums[index]);
    }
  }

  /// Accumulates the tile at (`row`, `column`). Rows that cross the block's edge use a buffer.
  template <size_t kWidth>
  static void accumulate_clipped_tile(const ProductBlock& block, size_t row, size_t column,
                                      const double* panel) {
    const size_t height = select_minimum(kTileHeight, block.row_count - row);
    const size_t width = select_minimum(kWidth, block.column_count - column);
    alignas(Vector) double buffer[kTileHeight][kWidth];
    double* result[kTileHeight];
    const double* left[kTileHeight];
    for (size_t index = 0; index < kTileHeight; ++index) {
      const size_t source_row = row + select_minimum(index, height - 1);
      left[index] = block.left[source_row];
      result[index] = block.result[source_row] + column;
      if (index < height && width == kWidth) {
        for (size_t next = kWidth; next < 2 * kWidth; next += 8)
          __builtin_prefetch(result[index] + next);
        continue;
      }
      for (size_t offset = 0; offset < kWidth; offset += kLaneCount) {
        store_lanes(
            buffer[index] + offset,
            offset < width ? load_lanes<Vector>(result[index] + offset, width - offset) : Vector{});
      }
      result[index] = buffer[index];
    }
    accumulate_tile<kWidth>(result, left, panel, block.term_count);
    for (size_t index = 0; index < height && width < kWidth; ++index) {
      for (size_t offset = 0; offset < width; ++offset)
        block.result[row + index][column + offset] = buffer[index][offset];
    }
  }

  template <size_t kWidth>
  static void accumulate_tiles(const ProductBlock& block, double* scratch) {
    for (size_t column = 0; column < block.column_count; column += kWidth) {
      pack_panel<kWidth>(block, column, scratch + column * block.term_count);
    }
    for (size_t row = 0; row < block.row_count; row += kTileHeight) {
      const size_t end =
          select_minimum(block.column_count, row + kTileHeight + block.upper_bandwidth);
      for (size_t column = 0; column < end; column += kWidth) {
        accumulate_clipped_tile<kWidth>(block, row, column, scratch + column * block.term_count);
      }
    }
  }

  static void accumulate_product(const ProductBlock& block, double* scratch) {
    if (block.column_count <= kWideTileWidth / 2)
      return accumulate_tiles<kLaneCount>(block, scratch);
    accumulate_tiles<kWideTileWidth>(block, scratch);
  }

  /// Forward substitution on the first `width` elements of `kCount` rows, which hide each other's
  /// latency.
  template <size_t kCount>
  static void solve_rows(double* const* rows, const double* const* pivot_rows, size_t width) {
    for (size_t column = 0; column < width; ++column) {
      const double* pivot_row = pivot_rows[column];
      double residuals[kCount];
#pragma GCC unroll 8
      for (size_t index = 0; index < kCount; ++index) residuals[index] = rows[index][column];
      for (size_t term = 0; term < column; ++term) {
#pragma GCC unroll 8
        for (size_t index = 0; index < kCount; ++index) {
          residuals[index] = multiply_add(rows[index][term], -pivot_row[term], residuals[index]);
        }
      }
#pragma GCC unroll 8
      for (size_t index = 0; index < kCount; ++index)
        rows[index][column] = residuals[index] / pivot_row[column];
    }
  }

  static size_t factor_panel(double* const* rows, size_t row_count, size_t width) {
    constexpr size_t kGroupSize = 8;
    size_t row = 0;
    for (; row < width; ++row) {
      solve_rows<1>(rows + row, rows, row);
      double& pivot = rows[row][row];
      for (size_t term = 0; term < row; ++term)
        pivot = multiply_add(rows[row][term], -rows[row][term], pivot);
      if (!(pivot > 0)) return row;
      pivot = compute_square_root(pivot);
    }
    for (; row + kGroupSize <= row_count; row += kGroupSize)
      solve_rows<kGroupSize>(rows + row, rows, width);
    for (; row < row_count; ++row) solve_rows<1>(rows + row, rows, width);
    return width;
  }

 public:
  static constexpr MatrixFunctions kFunctions = {
      .block_size = kSet == InstructionSet::kBaseline ? 24 : 256,
      .accumulate_product = accumulate_product,
      .factor_panel = factor_panel};
};

}  // namespace alate::math
