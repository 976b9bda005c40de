#pragma once

#include "simd/plan.h"

namespace alate::simd {

/// The precompiled code that runs `step` with its instruction set. For kIf, that is the code for a
/// skipped region. The interpreter calls a primitive for each step, and machine code calls one for
/// each step that it has no instructions for.
Primitive select_primitive(const Step& step);

}  // namespace alate::simd
