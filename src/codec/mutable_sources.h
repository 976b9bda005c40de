#pragma once

#include <optional>
#include <vector>

#include "value/value.h"

// The *sources* of a value are the mutable state that a procedure can read through it, and that its
// mutation fingerprint does not cover: boxes, assigned variables, parameters, and the data in the
// top-level variables of its procedures.

namespace alate {

class SegmentInstance;

/// Returns the sources that `value` reaches, other than through a source. A shared one may be
/// listed more than once. Returns nothing if it reaches a weak table, or a port other than console
/// output, whose state cannot be compared.
std::optional<std::vector<Value>> list_mutable_sources(Value value);

/// Whether a value may have a source if its fingerprint counts `object` by identity.
bool may_reach_source(Value object);

/// Whether `value` reaches a differentiated number or vector, also through top-level variables.
bool reaches_differentiated_value(Value value);

/// Returns the node-bound values, parameters and active stubs that `root`, an object of the
/// read-only `segment`, reaches. It enters none of them.
std::vector<Value> list_segment_sources(const SegmentInstance& segment, Value root);

}  // namespace alate
