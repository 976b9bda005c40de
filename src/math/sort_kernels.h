#pragma once

#include <bit>
#include <utility>

#include "math/lanes.h"
#include "math/sort_functions.h"

namespace alate::math {

/// Implements SortFunctions on `Vector`. `kSet` gives each instantiation its own symbols.
template <InstructionSet kSet>
class SortKernels {
  static constexpr size_t kRegisterCount = 16;
  static constexpr size_t kShortSize = kRegisterCount * kLaneCount;
  static constexpr size_t kBlockSize = kShortSize / 2;
  static constexpr uint64_t kLaneNumbers[] = {0, 1, 2, 3, 4, 5, 6, 7};

  /// Element i of a sorting network is lane i / kRegisterCount of register i % kRegisterCount, so
  /// that few of its steps move lanes.
  using Registers = Vector[kRegisterCount];

  /// Orders each element i with element i ^ kMask.
  template <size_t kMask>
  ALATE_KERNEL static void order_pairs(Registers& registers) {
    constexpr size_t kLaneMask = kMask / kRegisterCount;
#pragma GCC unroll 16
    for (size_t index = 0; index < kRegisterCount; ++index) {
      const size_t partner = index ^ kMask % kRegisterCount;
      if (partner < index) continue;
      const Vector a = registers[index];
      if constexpr (kLaneMask == 0) {
        registers[index] = compute_minimum(a, registers[partner]);
        registers[partner] = compute_maximum(a, registers[partner]);
      } else {
        constexpr size_t kUpperBit = std::bit_floor(kLaneMask);
        const auto lanes = load_lanes<WordVector>(kLaneNumbers);
        const auto is_lower = (lanes & kUpperBit) == 0;
        const Vector b = permute_lanes(registers[partner], lanes ^ kLaneMask);
        const Vector low = compute_minimum(a, b);
        const Vector high = compute_maximum(a, b);
        registers[partner] = permute_lanes(select_lanes(is_lower, high, low), lanes ^ kLaneMask);
        registers[index] = select_lanes(is_lower, low, high);
      }
    }
  }

  /// A bitonic network: merges runs into runs of kSize elements, and so on.
  template <size_t kSize = 2, size_t kMask = kSize - 1>
  ALATE_KERNEL static void merge_runs(Registers& registers) {
    order_pairs<kMask>(registers);
    if constexpr (kMask > 1) {
      merge_runs<kSize, std::bit_floor(kMask) / 2>(registers);
    } else if constexpr (kSize < kShortSize) {
      merge_runs<2 * kSize>(registers);
    }
  }

  /// Puts the elements of a sorting network in the order of memory.
  ALATE_KERNEL static void transpose_registers(Registers& registers) {
#pragma GCC unroll 4
    for (size_t round = 1; round <= 4; ++round) {
      const size_t distance = kRegisterCount >> round;
#pragma GCC unroll 16
      for (size_t index = 0; index < kRegisterCount; ++index) {
        if ((index & distance) == 0)
          interleave_lanes(registers[index], registers[index | distance]);
      }
    }
  }

  static void sort_short_array(double* numbers, size_t count) {
    double padded[kShortSize];
    for (double& number : padded) number = __builtin_inf();
    __builtin_memcpy(padded, numbers, count * sizeof(double));
    Registers registers;
#pragma GCC unroll 16
    for (size_t index = 0; index < kRegisterCount; ++index)
      registers[index] = load_lanes<Vector>(padded + index * kLaneCount);
    merge_runs(registers);
    transpose_registers(registers);
#pragma GCC unroll 16
    for (size_t index = 0; index < kRegisterCount; ++index)
      store_lanes(padded + index * kLaneCount, registers[index]);
    __builtin_memcpy(numbers, padded, count * sizeof(double));
  }

  /// For each mask, the numbers of its true lanes and then of the others, in consecutive bytes.
  struct PartitionOrders {
    consteval PartitionOrders() {
      for (size_t mask = 0; mask < 1 << kLaneCount; ++mask) {
        size_t front = 0, back = kLaneCount;
        for (uint64_t lane = 0; lane < kLaneCount; ++lane)
          bytes[mask] |= lane << 8 * ((mask >> lane & 1) != 0 ? front++ : --back);
      }
    }
    uint64_t bytes[1 << kLaneCount] = {};
  };
  static constexpr PartitionOrders kOrders{};

  /// The part of an array between the two sides of a partition.
  struct Gap {
    /// Overwrites a whole register at both ends.
    ALATE_KERNEL void add_lanes(Vector numbers, double pivot) {
      const WordVector order = (WordVector{} + kOrders.bytes[get_lane_mask(numbers < pivot)]) >>
                               8 * load_lanes<WordVector>(kLaneNumbers);
      const size_t low_count = __builtin_popcount(get_lane_mask(numbers < pivot));
      const Vector partitioned = permute_lanes(numbers, order);
      store_lanes(begin, partitioned);
      store_lanes(end - kLaneCount, partitioned);
      begin += low_count;
      end -= kLaneCount - low_count;
    }

    double* begin;
    double* end;
  };

  static size_t partition_array(double* numbers, size_t count, double pivot) {
    // Saving both ends makes room for stores. Each block is then read from the side with less room.
    double saved[3 * kBlockSize];
    size_t saved_count = 2 * kBlockSize + count % kBlockSize;
    const double* unread = numbers + kBlockSize;
    const double* unread_end = unread + (count - saved_count);
    __builtin_memcpy(saved, numbers, kBlockSize * sizeof(double));
    __builtin_memcpy(saved + kBlockSize, unread_end, (saved_count - kBlockSize) * sizeof(double));
    Gap gap{numbers, numbers + count};
    while (unread != unread_end) {
      const bool reads_front = unread - gap.begin <= gap.end - unread_end;
      const double* source = reads_front ? unread : unread_end - kBlockSize;
      unread += reads_front * kBlockSize;
      unread_end -= !reads_front * kBlockSize;
      Vector block[kBlockSize / kLaneCount];
#pragma GCC unroll 8
      for (size_t index = 0; index < kBlockSize / kLaneCount; ++index)
        block[index] = load_lanes<Vector>(source + index * kLaneCount);
#pragma GCC unroll 8
      for (const Vector lanes : block) gap.add_lanes(lanes, pivot);
    }
    while (saved_count % kLaneCount != 0) {
      const double number = *gap.begin = gap.end[-1] = saved[--saved_count];
      gap.begin += number < pivot;
      gap.end -= !(number < pivot);
    }
    for (size_t index = 0; index < saved_count; index += kLaneCount)
      gap.add_lanes(load_lanes<Vector>(saved + index), pivot);
    return gap.begin - numbers;
  }

 public:
  static constexpr SortFunctions kFunctions = {kShortSize, sort_short_array, partition_array};
};

}  // namespace alate::math
