#pragma once

#include "simd/ir.h"

namespace alate::simd {

/// Replaces a uniform mask with a constant wherever a check, a kIf or the repetition of a loop
/// implies its value, and folds the instructions that use it. No varying value becomes uniform.
/// Appends the two constant masks, so the result is valid except that they follow their uses.
Program propagate_conditions(Program program);

}  // namespace alate::simd
