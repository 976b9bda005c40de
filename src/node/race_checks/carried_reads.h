#pragma once

#include "node/race_checks/task_reads.h"
#include "process/carrier.h"
#include "vm/call_context.h"

// A message, a reply or a job's result carries the reads of shared cells that it may depend on, so
// that they count as reads of its receiver; see node/race_checks/cell_access_log.h. For those of
// the procedure of a new process, see %attach-captured-reads in lib/boxes.scm.

namespace alate {

/// Returns a bytevector for parse_read_trailer, or #f if `reads` is empty.
Value encode_reads(Heap& heap, const TaskReads& reads);
/// Merges `encoded_reads`, a bytevector or a vector of them, into `reads`. Ignores other values.
TaskReads decode_reads(Value encoded_reads, CellFilter filter = {}, TaskReads reads = {});

/// Returns `value` itself if `reads` is empty.
Value attach_reads(Heap& heap, Value value, const TaskReads& reads);

/// Returns `value` with the reads of `carrier`, which satisfies is_carrier.
Value replace_carried_value(Heap& heap, Value carrier, Value value);
/// Returns `reply` in up to three nested carriers: its own, whose reads stay as they are, and one
/// for each result of CellAccessLog::export_reply_reads.
Value attach_reply_reads(CallContext& call, Value reply);

/// Imports the reads of a result of attach_reads, and returns its value. It throws no request to
/// retry after CellAccessLog::prepare_import.
Value detach_reads(CallContext& call, Value carrier);

}  // namespace alate
