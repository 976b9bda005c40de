#pragma once

#include "compiler/top_level/binding_table.h"
#include "vm/call_context.h"

// A procedure follows the definitions of its top-level variables, so a redefinition modifies each
// stored argument of `memoize` that reaches the variable. A fingerprint counts an environment by
// identity, so the process numbers its redefinitions to detect this.

namespace alate {

/// Returns the number of the latest redefinition, and makes the process record the later ones.
int64_t obtain_redefinition_count(CallContext& call);

/// Whether the running process has called obtain_redefinition_count.
bool records_memo_redefinitions(CallContext& call);
/// Requires records_memo_redefinitions. Without a `binding`, it affects only stubs.
void record_memo_redefinition(CallContext& call, std::optional<BindingRef> binding);

/// Returns the number of the latest redefinition of a variable that `object` reaches, or 0.
/// A stub counts as reaching every variable.
/// Requires records_memo_redefinitions.
int64_t find_latest_redefinition(CallContext& call, Value object);

}  // namespace alate
