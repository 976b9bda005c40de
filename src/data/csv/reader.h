#pragma once

#include "data/csv/layout.h"
#include "heap/heap.h"

// Reads CSV with column types that depend on every row. It assumes that a sample at the start gives
// those types, and scans the whole file first only if a later row contradicts them.
//
// The work is split into short steps, and all state between steps is in the heap, so the reading
// process can be preempted, killed or migrated.
//
// Both functions throw SchemeError with the row, the column and the cause.

namespace alate {

/// Returns the state for continue_csv_read. `text` is UTF-8. `column_types` is a list whose
/// elements are types by position, `(name . type)` or `(name type)`.
VectorRef start_csv_read(Heap& heap, BytevectorRef text, Value column_types,
                         const CsvOptions& options);

/// Does one step. Returns an association list of names and vectors after the last one, else #f.
Value continue_csv_read(Heap& heap, VectorRef state);

}  // namespace alate
