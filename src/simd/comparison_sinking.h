#pragma once

#include "simd/ir.h"

namespace alate::simd {

/// Repeats each uniform comparison, or its negation, directly before each uniform instruction that
/// branches on it. Machine code then uses the flags, and the original is usually dead.
Program sink_comparisons(Program program);

}  // namespace alate::simd
