#pragma once

#include "objects/bound_object.h"
#include "vm/call_context.h"

// Extends outdated_procedures.h to the cells that the defining process did not share. A send must
// not wait for another node, so it cannot read such a cell. A task gets the fingerprints of the
// replaced definitions, and checks its own reads. Any other send is checked against what the
// defining process last stored or read. Each function may throw a request to retry.

namespace alate {

/// Call it before the running process redefines a variable as `value`. `was_sent` applies to any
/// earlier value, because the current one may be equal to that.
void record_replaced_definition(CallContext& call, size_t binding_index, Value value,
                                bool was_sent);
/// Whether `copy` has the fingerprint of a replaced value of the variable `name`.
bool is_replaced_definition(CallContext& call, Value name, Value copy);

/// Whether `cell` is a box that a top-level variable reaches, other than as the state of a closure
/// from another process. The first call after a redefinition searches the heap.
bool is_top_level_box(CallContext& call, BoundObject& cell);
/// Whether is_top_level_box, or the running process has stored a procedure in `cell`.
bool is_watched_cell(CallContext& call, BoundObject& cell);

/// Call it before `operation`, which is no read.
void record_remote_store(CallContext& call, BoundObject& cell, const Operation& operation);
/// Call it after a read of `cell` has found no outdated procedure.
void record_current_content(CallContext& call, BoundObject& cell);
/// Throws SchemeError if a recorded store in one of `proxies` has become outdated.
void check_remote_stores(CallContext& call, std::span<BoundObject* const> proxies);

/// Returns #f, or a list of (key of a cell . fingerprints that its content must not have, and the
/// exemptions from them).
Value make_task_checks(CallContext& call, std::span<BoundObject* const> proxies);
/// Returns `checks` together with those that the running process has installed.
Value add_inherited_checks(CallContext& call, Value checks);
void install_task_checks(CallContext& call, Value checks);
/// Throws SchemeError if `content`, which was read from `cell`, fails an installed check.
void apply_task_checks(CallContext& call, BoundObject& cell, Value content);

}  // namespace alate
