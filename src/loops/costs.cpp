#include "loops/costs.h"

namespace alate::loops {

using enum simd::Opcode;

double Costs::estimate_gain(int64_t iteration_count) const {
  const int64_t padded_count = (iteration_count + 7) & ~7;
  const int64_t group_count = (iteration_count + lane_count - 1) / lane_count;
  return scalar_iteration * static_cast<double>(iteration_count) -
         lane * static_cast<double>(padded_count) - lane_group * static_cast<double>(group_count) -
         entry;
}

double get_scalar_cost(Operation operation) {
  switch (operation) {
    case kConstant:
    case kPhi:
      return 0;
    case kFloatDivide:
    case kSqrt:
    case kQuotient:
    case kRemainder:
    case kModulo:
      return 1.5;
    case kExp:
    case kLog:
    case kRandomWord:
    case kCallFormula:
      return 4;
    case kPow:
    case kCall:
    case kCallCached:
      return 12;
    default:
      return operation >= kSin && operation <= kAtan2 ? 8 : 0.15;
  }
}

double get_vector_cost(Operation operation, int vector_width) {
  switch (operation) {
    case kLoad:
    case kStore:
      return 0.4;
    case kDecodeFloat:
      return 0.1;
    case kStoreOwned:
    case kCallCached:
    case kCallFormula:
      return 1;
    case kMultiply:
    case kFloatToInteger:
      return vector_width == 8 ? 0.1 : 0.5;  // AVX2 has no instruction for these.
    case kQuotient:
    case kRemainder:
    case kModulo:
      return 0.8;
    case kRandomWord:
      return 1 + 10.0 / vector_width;
    case kCall:
      return get_scalar_cost(operation);
    default:
      if (operation < kFloatAdd) return 0.12 / vector_width;
      // A math function also passes its lanes through memory, and reads tables.
      return get_scalar_cost(operation) * (operation >= kExp ? 2 : 1.2) / vector_width;
  }
}

double estimate_scalar_iteration(const Profile& profile) {
  constexpr double kInstructionCost = 0.1;
  constexpr uint64_t kInstructionsPerEntry = 8;
  uint64_t instruction_count = 0;
  for (const Profile::Scope& scope : profile.scopes) {
    for (const Profile::Site& site : scope.sites)
      instruction_count += site.count + kInstructionsPerEntry * site.searched_entry_count;
  }
  return kInstructionCost * static_cast<double>(instruction_count) /
         static_cast<double>(profile.iteration_count);
}

}  // namespace alate::loops
