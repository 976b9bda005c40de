#pragma once

#include "helper/sql/duckdb_api.h"
#include "helper/sql/table_format.h"

namespace alate {

/// A scan has a further thread for each multiple of this, which is the size of a row group.
inline constexpr size_t kRowsPerThread = 60 * kVectorRowCount;

struct NamedTable {
  std::string name;
  TableView view;
};

/// Makes the queries of `database` read an unknown table from `tables`, which must outlive it.
void register_table_scan(duckdb::Handle database, duckdb::Handle connection,
                         std::vector<NamedTable>& tables);

}  // namespace alate
