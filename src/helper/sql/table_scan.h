#pragma once

#include "helper/sql/duckdb_api.h"
#include "helper/sql/table_format.h"

namespace alate {

/// An unordered scan has a further thread for each multiple of this, which is the size of a row
/// group.
inline constexpr size_t kRowsPerThread = 60 * kVectorRowCount;

struct NamedTable {
  std::string name;
  TableView view;
  /// Whether several threads may scan it, which makes the order of its rows arbitrary.
  bool is_unordered = false;
};

/// What the table function reads.
struct ScanInput {
  std::vector<NamedTable> tables;
  uint8_t min_decimal_scale = 0;  ///< See select_decimal_scale().
};

/// The table function, whose argument is an index in ScanInput::tables.
inline constexpr const char* kScanFunctionName = "alate_table";

/// `input` must outlive the database.
void register_table_scan(duckdb::Handle connection, ScanInput& input);

}  // namespace alate
