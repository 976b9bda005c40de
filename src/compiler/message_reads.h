#pragma once

#include "compiler/read_dependence.h"

namespace alate {

/// Makes each message carry the sender's last read of the cells that its expression reads by name,
/// directly or through local variables; see node/carried_reads.h. `cells` are the local variables
/// that need cells.
void attach_message_reads(Arena& arena, Expression& root, const VariableSet& cells);

}  // namespace alate
