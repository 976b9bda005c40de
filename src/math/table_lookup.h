#pragma once

#include "math/bundles.h"

// The ways to load row `index` of a table whose rows consist of doubles, in each lane.
//
// Moving the indexes from a vector register to integer ones has a long latency. A kernel with one
// lookup therefore runs twice on an array: with an OffsetRecorder, for which the compiler removes
// all but the computation of the index, and then with a RecordedLookup.
namespace alate::math {

template <typename Row>
constexpr size_t kColumnCountOf = sizeof(Row) / sizeof(double);

#ifdef __AVX2__

template <typename Real, size_t kColumnCount>
struct VectorRow {
  ALATE_KERNEL Real operator[](size_t column) const {
    if constexpr (HasBundle<Real>) {
      return {columns[0][column], columns[1][column]};
    } else {
      return columns[0][column];
    }
  }

  // NOLINTNEXTLINE(bugprone-sizeof-expression): Real is a Vector unless it is a Bundle.
  mutable Vector columns[sizeof(Real) / sizeof(Vector)][kColumnCount];  ///< See Bundle.
};

template <typename Row, typename Words>
using RowOf = VectorRow<decltype(from_bits(Words{})), kColumnCountOf<Row>>;

/// Stores `words` for scalar loads. Intel CPUs do not forward the upper half of a 64-byte store to
/// those, which then wait until all earlier instructions have retired.
template <typename Words>
ALATE_KERNEL void store_offsets(uint64_t* offsets, Words words) {
  if constexpr (HasBundle<Words>) {
    store_offsets(offsets, words.first);
    store_offsets(offsets + kLaneCount, words.second);
  } else if constexpr (sizeof(Words) == 64) {
    store_lanes(offsets, __builtin_shufflevector(words, words, 0, 1, 2, 3), 4);
    store_lanes(offsets + 4, __builtin_shufflevector(words, words, 4, 5, 6, 7), 4);
  } else {
    store_lanes(offsets, words);
  }
}

/// Stores the offset of each lane's row. Unless the number of rows is a power of two, an index may
/// be out of range, and then selects any row.
struct OffsetRecorder {
  template <typename Row, size_t kRowCount, typename Words>
  ALATE_KERNEL RowOf<Row, Words> load_row(const Row (&/*table*/)[kRowCount], Words indexes) const {
    if constexpr (std::has_single_bit(kRowCount)) {
      store_offsets(offsets, indexes * kColumnCountOf<Row>);
    } else {
      store_offsets(offsets, multiply_low_halves(limit_halves(indexes, kRowCount - 1),
                                                 WordVector{} + kColumnCountOf<Row>));
    }
    return {};
  }

  uint64_t* offsets;
};

/// Loads and transposes the rows, which is faster than one gather instruction per column.
struct RecordedLookup {
  template <typename Row, typename Words>
  ALATE_KERNEL RowOf<Row, Words> load_row(const Row* table, Words /*indexes*/) const {
    constexpr size_t kColumnCount = kColumnCountOf<Row>;
    const auto* elements = reinterpret_cast<const double*>(table);
    RowOf<Row, Words> row;
#pragma GCC unroll 2
    for (size_t part = 0; part < sizeof(Words) / sizeof(Vector); ++part) {
      const uint64_t* part_offsets = offsets + part * kLaneCount;
#pragma GCC unroll 4
      for (size_t column = 0; column < kColumnCount; column += 4) {
        if (column + 2 == kColumnCount) {
          load_two_columns(elements + column, part_offsets, row.columns[part] + column);
        } else {
          const size_t first = column + 4 <= kColumnCount ? column : kColumnCount - 4;
          load_four_columns(elements + first, part_offsets, row.columns[part] + first);
        }
      }
    }
    return row;
  }

  const uint64_t* offsets;
};

#endif

struct DirectLookup {
  template <typename Row>
  ALATE_KERNEL static const double* load_row(const Row* table, uint64_t index) {
    return reinterpret_cast<const double*>(table + index);
  }

#ifdef __AVX2__
  template <typename Words>
  ALATE_KERNEL static auto load_row(const auto& table,
                                    Words indexes) requires(kLaneCountOf<Words> > 1) {
    alignas(Vector) uint64_t offsets[kLaneCountOf<Words>];
    OffsetRecorder{offsets}.load_row(table, indexes);
    asm("" : "+m"(offsets));  // Reloading the lanes is cheaper than extracting them.
    return RecordedLookup{offsets}.load_row(table, indexes);
  }
#endif
};

}  // namespace alate::math
