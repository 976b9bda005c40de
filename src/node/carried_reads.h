#pragma once

#include "node/task_reads.h"
#include "vm/call_context.h"

// A reply or a job's result carries the reads of shared cells that preceded it, so that they count
// as reads of its receiver; see node/cell_access_log.h.

namespace alate {

/// Returns `value` itself if `reads` is empty.
Value attach_reads(Heap& heap, Value value, const TaskReads& reads);

/// Imports the reads of a result of attach_reads, and returns its value. It throws no request to
/// retry after CellAccessLog::prepare_import.
Value detach_reads(CallContext& call, Value carrier);

}  // namespace alate
