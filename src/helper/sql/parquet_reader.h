#pragma once

#include "helper/memory_file.h"
#include "helper/sql/database.h"

namespace alate {

/// Runs `query`, which names `file` by its descriptor's path. An error does not show that path.
QueryResult run_file_query(Database& database, const std::string& query,
                           const FileDescriptor& file);

/// Writes the table that the rest of `request` selects to `channel`. Throws HelperError.
void answer_parquet_read(Database& database, ByteReader& request, HelperChannel& channel);

}  // namespace alate
