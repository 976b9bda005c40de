#pragma once

#include "heap/heap.h"
#include "helper/sql/table_format.h"

// Conversion between a list of (symbol . vector) and helper/sql/table_format.h. Both functions
// throw a SchemeError that names a column whose values the other side cannot represent.

namespace alate {

void encode_table(Heap& heap, Value columns, HelperChannel& channel);
/// Also throws DecodeError.
Value decode_table(Heap& heap, const TableView& table);

}  // namespace alate
