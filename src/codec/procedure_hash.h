#pragma once

#include "base/content_hash.h"
#include "bytecode/closure.h"

namespace alate {

/// Hashes the bytecode and literals of `closure`, and of every procedure that it reaches through
/// constant top-level or captured variables. Data, assigned variables, procedure names, files and
/// lines have no effect. The result is the same for a copy on any node.
ContentHash compute_procedure_hash(ClosureRef closure);

}  // namespace alate
