#pragma once

#include <cstdint>

namespace alate::simd {

inline constexpr int kMaxLaneCount = 256;

/// The input and output of Kernel::run.
struct Invocation {
  /// Read by kArgument and updated by kReduce.
  uint64_t* arguments = nullptr;
  /// The iterations to run. On return, those before `begin` have taken effect, and no others.
  int64_t begin = 0;
  int64_t end = 0;
  /// Each repetition of an inner loop subtracts the 32-bit immediate of its kEndLoop.
  int64_t fuel = INT64_MAX;
  /// 64-byte aligned, with Kernel::get_lane_count() words for each index that the program uses.
  uint64_t* private_memory = nullptr;
  void* context = nullptr;  ///< For kCall
  /// Set with kCheckFailed after kBody: the first iteration of the batch that fails the check that
  /// stopped the run. An earlier iteration may fail a later check.
  int64_t failed_iteration = 0;
};

enum class Outcome : uint8_t {
  kFinished,     ///< `begin` has reached `end`.
  kCheckFailed,  ///< Before kBody, or in one of the get_lane_count() iterations from `begin` on.
  kAbandoned,    ///< An inner loop has made `fuel` negative.
};

}  // namespace alate::simd
