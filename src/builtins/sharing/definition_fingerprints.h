#pragma once

#include "bytecode/closure.h"

namespace alate {

/// The same for a copy on any node. It does not cover the top-level variables that `value` uses.
Value compute_fingerprint(Value name, Value value);

/// Returns the key that states that `fingerprint` is not outdated in the code of `environment`.
Value make_exemption(Value fingerprint, EnvironmentRef environment);

}  // namespace alate
