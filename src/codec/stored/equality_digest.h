#pragma once

#include "base/content_hash.h"
#include "value/value.h"

namespace alate {

/// A hash that is the same on every node for values that are `equal?`, whatever structure they
/// share, and otherwise differs. `value` must not reach a node-bound value.
///
/// Two cyclic values may be `equal?` and still differ here: if they need thousands of steps to tell
/// their objects apart, or insert the cyclic keys of a hash table in different orders.
ContentHash compute_equality_digest(Value value);

}  // namespace alate
