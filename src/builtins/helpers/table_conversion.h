#pragma once

#include "heap/heap.h"
#include "helper/sql/table_format.h"

// Conversion between a list of (symbol . vector) and helper/sql/table_format.h, on up to
// `thread_count` threads. Both functions throw a SchemeError that names a column whose values the
// other side cannot represent.

namespace alate {

/// Less work does not pay for the start of a thread.
constexpr size_t limit_thread_count(size_t thread_count, size_t value_count) {
  constexpr size_t kMinValuesPerThread = 100'000;
  return std::min(thread_count, 1 + value_count / kMinValuesPerThread);
}

void encode_table(Heap& heap, Value columns, HelperChannel& channel, size_t thread_count);
/// Rows with the same dictionary entry get the same object. Also throws DecodeError.
Value decode_table(Heap& heap, const TableView& table, size_t thread_count);

}  // namespace alate
