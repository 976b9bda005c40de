#pragma once

#include "simd/ir.h"

namespace alate::simd {

/// Caches the results of *searches* for the duration of a batch. A search is a run of instructions
/// in an inner loop that has varying branches, and whose inputs are all defined before that loop,
/// except for one uniform *key*. An example is the lookup of a position's expiry in the curve of
/// each scenario. A pass that repeats a key skips the search, and with it checks that have passed.
///
/// The result has stores in regions, so it is only for lower_program and sink_comparisons.
Program cache_searches(Program program);

}  // namespace alate::simd
