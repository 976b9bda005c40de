#pragma once

#include "base/time.h"
#include "objects/shared_cell.h"
#include "vm/call_context.h"

// A procedure in a shared cell is a read-only copy, which a `define` cannot update, and which the
// processes that are running must keep. It is *outdated* once the process that compiled it has
// redefined a variable that it uses. That process can then neither read nor send the cell.

namespace alate {

/// Call it before the running process redefines a variable as `value`.
void record_redefinition(CallContext& call, size_t binding_index, Value value);

/// Returns the argument of record_detached_data, which is #f unless the process can migrate.
Value find_detached_data_table(CallContext& call);
/// Keeps DetachPlan::detached_data in a form that a migration preserves.
void record_detached_data(Heap& heap, Value table, std::span<const std::pair<Value, Value>> data);

/// Returns the content that was read from `cell`. Throws SchemeError if it has an outdated
/// procedure.
Value require_current_procedures(CallContext& call, BoundObject& cell, CellState cell_state);

/// Throws SchemeError if `value` reaches a cell of this node that has an outdated procedure, or
/// one of another node in which the running process has stored one.
void check_sent_cells(CallContext& call, Value value);
/// As check_sent_cells, and also applies await_box_checks. Returns false if the caller must
/// suspend. Call it before anything else that may suspend.
[[nodiscard]] bool await_sent_cells(CallContext& call, Value value,
                                    std::optional<Duration> timeout = std::nullopt);
/// Likewise for the `start` of a new process. Returns nothing if the caller must suspend, and
/// otherwise the list for the `%install-cell-checks!` of that process.
std::optional<Value> await_spawn_checks(CallContext& call, Value start);
/// For a `value` that goes to a task, which checks the cells of other nodes when it reads them.
/// Returns the argument of its install_task_checks.
Value check_task_cells(CallContext& call, Value value);

}  // namespace alate
