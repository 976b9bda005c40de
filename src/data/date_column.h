#pragma once

#include "data/dates.h"
#include "heap/heap.h"

namespace alate {

/// Replaces each of `cells` with a YYYY-MM-DD string, or #f if it is missing. Throws if a cell is
/// not a date, or if neither `declared_order` nor a cell determines the order of day and month.
void normalize_dates(Heap& heap, std::span<Value> cells, std::optional<DateOrder> declared_order);

}  // namespace alate
