#pragma once

#include "simd/plan.h"

namespace alate::simd {

/// The primitive of a varying kQuotient, kRemainder or kModulo. x86 has no vector instruction for
/// integer division.
Primitive select_division_primitive(const Step& step);

}  // namespace alate::simd
