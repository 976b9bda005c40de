#pragma once

#include "simd/plan.h"

namespace alate::simd {

constexpr bool is_math_function(Opcode opcode) {
  return opcode >= Opcode::kExp && opcode <= Opcode::kAtan2;
}

/// The primitive of a varying step for which is_math_function holds. If the step has a mask, its
/// result in the other lanes is unspecified.
Primitive select_math_primitive(Opcode opcode);

}  // namespace alate::simd
