#pragma once

#include "bytecode/code.h"
#include "objects/shared_cell.h"
#include "vm/call_context.h"

// Extends outdated_procedures.h to the cells that the defining process did not share. A task gets
// the fingerprints of the replaced definitions, and checks its own reads. Any other send is checked
// against what the defining process last stored or read, and by remote_box_checks.h. Each function
// may throw a request to retry.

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
/// Returns all such boxes, and such variables if `includes_variables`, by a search of the heap.
std::vector<BoundObject*> list_top_level_boxes(CallContext& call, bool includes_variables = false);
/// Whether is_top_level_box, or the running process has stored a procedure in `cell`.
bool is_watched_cell(CallContext& call, BoundObject& cell);

/// Call it before `operation`, which is no read.
void record_remote_store(CallContext& call, BoundObject& cell, const Operation& operation);
/// Call it after a read of `cell` has found no outdated procedure.
void record_current_content(CallContext& call, BoundObject& cell);
/// Throws SchemeError if a recorded store in one of `proxies` has become outdated.
void check_remote_stores(CallContext& call, std::span<BoundObject* const> proxies);

/// Returns a list of the fingerprints that a content must not have, and the exemptions from them.
/// Unless `binding_indexes` is #f, it covers only the variables that are keys of that hash table.
Value list_checked_keys(CallContext& call, Value binding_indexes = kFalse);
struct OutdatedUse {
  Value name;  ///< Of a top-level variable that `code` refers to.
  const Code* code;
};
/// Returns one entry for each code in `content` with a definition that `checked_keys` rejects.
std::vector<OutdatedUse> list_outdated_uses(Value content, Value checked_keys);

/// Returns #f, or a list of (key of a cell . list_checked_keys). A first content, and a cell that
/// is not watched, is checked only for the variables in `stored_indexes`, a hash table or #f.
Value make_task_checks(CallContext& call, std::span<BoundObject* const> proxies,
                       Value stored_indexes);
/// Returns `checks` together with those that the running process has installed.
Value add_inherited_checks(CallContext& call, Value checks);
/// Likewise for a result of await_outdated_versions. A process inherits only checks of that kind.
Value add_inherited_versions(CallContext& call, Value checks);
void install_task_checks(CallContext& call, Value checks);
/// Throws SchemeError if `cell_state`, which was read from `cell`, fails an installed check.
void apply_task_checks(CallContext& call, BoundObject& cell, CellState cell_state);

}  // namespace alate
