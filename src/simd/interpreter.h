#pragma once

#include "simd/plan.h"

namespace alate::simd {

/// Runs `plan` on Frame::invocation, with one call of a primitive for each step and batch.
Outcome interpret_plan(const Plan& plan, Frame& frame);

}  // namespace alate::simd
