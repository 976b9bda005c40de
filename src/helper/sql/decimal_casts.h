#pragma once

#include <atomic>

#include "helper/sql/duckdb_api.h"
#include "helper/sql/table_format.h"

// If the common type of two decimals needs over 38 digits, DuckDB casts both to 38 digits with the
// smaller scale, which rounds. See journal/exact-table-conversions.md.

namespace alate {

/// Makes each cast from a decimal to one of 38 digits fail if it would round. It then raises
/// `required_scale`, which must outlive the database, to the scale of its input.
void register_exact_decimal_casts(duckdb::Handle connection, std::atomic<uint8_t>& required_scale);

/// The scale of the decimal column `column_index` of `table`, raised toward `min_scale` as far as
/// its values still fit.
uint8_t select_decimal_scale(const TableView& table, size_t column_index, uint8_t min_scale);

}  // namespace alate
