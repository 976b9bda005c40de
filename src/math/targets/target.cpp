#include "math/targets/target.h"

namespace alate::math {
namespace {

constexpr Target kBaselineTarget = Target::instantiate<InstructionSet::kBaseline>();

const Target& get_target(InstructionSet instruction_set) {
  static constexpr const Target* kTargets[] = {&kBaselineTarget, &kAvx2Target, &kAvx512Target};
  return *kTargets[static_cast<size_t>(instruction_set)];
}

}  // namespace

const ArrayFunctions& get_array_functions(InstructionSet instruction_set) {
  return get_target(instruction_set).array_functions;
}

const MatrixFunctions& get_matrix_functions(InstructionSet instruction_set) {
  return get_target(instruction_set).matrix_functions;
}

const OrthogonalFunctions& get_orthogonal_functions(InstructionSet instruction_set) {
  return get_target(instruction_set).orthogonal_functions;
}

const SortFunctions& get_sort_functions(InstructionSet instruction_set) {
  return get_target(instruction_set).sort_functions;
}

}  // namespace alate::math
