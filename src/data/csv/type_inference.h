#pragma once

#include "data/csv/table_view.h"

namespace alate {

/// Replaces the types kInferred and kNumber of each column, from the cells that it has observed,
/// and sets the decimal separator of each numeric one, to `decimal_separator` if that is given.
/// Throws SchemeError if the cells are ambiguous or contradict each other.
void resolve_column_types(const CsvTableView& table, std::optional<char> decimal_separator);

}  // namespace alate
