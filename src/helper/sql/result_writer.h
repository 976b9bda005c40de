#pragma once

#include "helper/sql/database.h"

namespace alate {

/// Appends `result` as a table. For a column of an unsupported type, it throws a HelperError that
/// ends with `advice`. `names`, unless it is empty, replaces those of the columns.
void write_query_result(const QueryResult& result, HelperChannel& channel, size_t thread_count,
                        std::string_view advice, std::span<const std::string> names = {});

}  // namespace alate
