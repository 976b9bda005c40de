#pragma once

#include "math/array_kernels.h"
#include "math/matrix_kernels.h"
#include "math/orthogonal_kernels.h"
#include "math/sort_kernels.h"

namespace alate::math {

/// The code for one InstructionSet. Each is defined in a file with its own compiler options.
struct Target {
  template <InstructionSet kSet>
  static consteval Target instantiate() {
    return {ArrayKernels<kSet>::kFunctions, MatrixKernels<kSet>::kFunctions,
            OrthogonalKernels<kSet>::kFunctions, SortKernels<kSet>::kFunctions};
  }

  ArrayFunctions array_functions;
  MatrixFunctions matrix_functions;
  OrthogonalFunctions orthogonal_functions;
  SortFunctions sort_functions;
};

extern const Target kAvx2Target;
extern const Target kAvx512Target;

}  // namespace alate::math
