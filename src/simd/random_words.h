#pragma once

#include "simd/plan.h"

namespace alate::simd {

/// The primitive of a varying kRandomWord. It avoids generating a Philox block for each word.
Primitive select_random_primitive(math::InstructionSet instruction_set);

}  // namespace alate::simd
