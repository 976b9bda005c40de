#pragma once

#include "data/dates.h"
#include "heap/heap.h"

namespace alate {

/// Replaces each of `cells` with a YYYY-MM-DD string, or #f if it is missing. Throws if a cell is
/// not a date, if neither `declared_order` nor a cell determines the order of day and month, or if
/// the strings might not sort by time.
void normalize_dates(Heap& heap, std::span<Value> cells, std::optional<DateOrder> declared_order);

}  // namespace alate
